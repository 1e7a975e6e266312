package cluster

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/ops/overview"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show every coordinator and relay",
		Long: "Show every coordinator and relay, and exit with 1 if any is in trouble.\n" +
			"A relay that died without draining is in trouble until it is back, or forgotten.\n" +
			"Each coordinator shows the same, live, at /fleet.",
		Example: "  harborline status\n  harborline status --url c0:7400,c1:7400,c2:7400 --keys keys --json\n  harborline status --forget eu-7",
		Args:    cobra.NoArgs,
	}
	var operator reportReader
	operator.addFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	forget := cmd.Flags().StringSlice("forget", nil, "first have every coordinator forget these relays, which are gone for good")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := operator.connect(cmd.OutOrStdout()); err != nil {
			return err
		}
		if err := overview.Forget(cmd.Context(), operator.client, operator.addrs, operator.token, *forget); err != nil {
			return cli.Failure(err)
		}
		fleet := overview.Gather(cmd.Context(), operator.client, operator.addrs, operator.token)
		if !slices.ContainsFunc(fleet.Coordinators, func(c overview.Coordinator) bool { return c.Refusal == nil }) {
			return fleet.Coordinators[0].Refusal
		}
		if *asJSON {
			json.NewEncoder(operator.out).Encode(fleet)
		} else {
			fleet.Print(operator.out)
		}
		if len(fleet.Troubles) > 0 {
			return cli.Failure(errors.New(strings.Join(fleet.Troubles, "; ")))
		}
		return nil
	}
	return cmd
}
