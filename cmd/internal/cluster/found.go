package cluster

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/coordinator"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
)

// A founding is what each command takes that makes a folder the first of a new cluster.
type founding struct {
	dir  string
	size int
}

// newFounding adds the flags. With no size to begin from, one must be given.
func newFounding(cmd *cobra.Command, dirHelp string, size int, sizeHelp string) *founding {
	f := new(founding)
	cmd.Flags().StringVar(&f.dir, "data", "", dirHelp+" (required)")
	cmd.Flags().IntVar(&f.size, "coordinators", size, sizeHelp)
	if cmd.MarkFlagRequired("data"); size == 0 {
		cmd.MarkFlagRequired("coordinators")
	}
	return f
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:    "restore FILE",
		Short:  "Make the first coordinator of a new cluster from a backup",
		Args:   cobra.ExactArgs(1),
		PreRun: cli.DieOnSignal,
	}
	first := newFounding(cmd, "that coordinator's empty data `folder`", 3, "how many the new cluster has")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		n, err := reports.Restore(first.dir, first.size, f)
		if err != nil {
			return fmt.Errorf("restoring %s: %w", args[0], err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Restored %d reports, counting any that are sealed. Start this coordinator, and the others with empty folders.\n", n)
		return nil
	}
	return cmd
}

func acceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss",
		Short: "Reopen a store that lost most of its disks, from the stopped coordinator that it names",
		Args:  cobra.NoArgs,
	}
	first := newFounding(cmd, "that coordinator's data `folder`", 3, "how many the cluster has")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := upgrade.Alone(cmd.Context(), first.dir, first.size); err != nil {
			return err
		}
		kept, err := reports.AcceptLoss(first.dir, first.size)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Kept %d reports, counting any that are sealed. Reports acknowledged %s may be gone. "+
			"Move the other coordinators' folders aside, and start them all. Delete nothing until all are ready.\n",
			kept.Reports, reports.After(kept.Until))
		return nil
	}
	return cmd
}

func resizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resize",
		Short: "Change the number of coordinators, from the one that was stopped last",
		Args:  cobra.NoArgs,
	}
	first := newFounding(cmd, "that coordinator's data `folder`", 0, "how many the cluster will have (required)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := coordinator.KeepWhole(first.dir); err != nil {
			return err
		}
		kept, err := reports.AcceptLoss(first.dir, first.size)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Kept all %d reports. Move the other coordinators' folders aside, and start them all.\n", kept.Reports)
		}
		return err
	}
	return cmd
}
