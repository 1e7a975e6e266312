package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
		fleet := operator.survey(cmd.Context())
		if len(*forget) > 0 {
			if err := overview.Forget(cmd.Context(), operator.client, fleet.Addrs(), operator.token, *forget); err != nil {
				return cli.Failure(err)
			}
			fleet = operator.survey(cmd.Context())
		}
		if !slices.ContainsFunc(fleet.Coordinators, func(c overview.Coordinator) bool { return c.Refusal == nil }) {
			return fleet.Coordinators[0].Refusal
		}
		if *asJSON {
			text, _ := json.Marshal(fleet)
			fmt.Fprintln(operator.out, inert(text))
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

func (r *reportReader) survey(ctx context.Context) overview.Fleet {
	return overview.Survey(ctx, r.client, r.addrs, r.token)
}

// coordinators is `reports status`: the status command without the relays.
func (r *reportReader) coordinators(ctx context.Context, _ []string) error {
	var troubles []string
	fleet := r.survey(ctx)
	if fleet.Unknown != "" {
		troubles = append(troubles, fleet.Unknown)
	}
	for _, c := range fleet.Coordinators {
		state := map[string]string{"leader": "ready, leader", "ready": "ready", "not ready": "not ready: " + c.Why, "unreachable": c.Why}[c.State]
		if c.Ready() && c.Why != "" {
			state += ", but " + c.Why
		}
		fmt.Fprintf(r.out, "%s  %s\n", c.Addr, state)
		troubles = append(troubles, c.Complaints()...)
	}
	if len(troubles) > 0 {
		return errors.New(strings.Join(troubles, "; "))
	}
	return nil
}
