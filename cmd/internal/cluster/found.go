package cluster

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/coordinator"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
)

// A founding is a command that makes a folder the first of a new cluster.
type founding struct {
	use, short        string
	dirHelp, sizeHelp string
	// size is the default. With none, one must be given.
	size int
	// found returns what to tell the operator.
	found func(cmd *cobra.Command, dir string, size int) (string, error)
}

func (f founding) command() *cobra.Command {
	cmd := &cobra.Command{Use: f.use, Short: f.short, Args: cobra.NoArgs}
	dir := cmd.Flags().String("data", "", f.dirHelp+" (required)")
	size := cmd.Flags().Int("coordinators", f.size, f.sizeHelp)
	if cmd.MarkFlagRequired("data"); f.size == 0 {
		cmd.MarkFlagRequired("coordinators")
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		done, err := f.found(cmd, *dir, *size)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), done)
		}
		return err
	}
	return cmd
}

func restoreCommand() *cobra.Command {
	cmd := founding{
		use: "restore FILE", short: "Make the first coordinator of a new cluster from a backup", found: restore,
		dirHelp: "that coordinator's empty data `folder`", size: 3, sizeHelp: "how many the new cluster has",
	}.command()
	cmd.Args, cmd.PreRun = cobra.ExactArgs(1), cli.DieOnSignal
	return cmd
}

func restore(cmd *cobra.Command, dir string, size int) (string, error) {
	f, err := os.Open(cmd.Flags().Arg(0))
	if err != nil {
		return "", err
	}
	defer f.Close()
	n, cell, err := coordinator.Restore(dir, size, f)
	if err != nil {
		return "", fmt.Errorf("restoring %s: %w", f.Name(), err)
	}
	done := fmt.Sprintf("Restored %d reports, counting any that are sealed. Start this coordinator, and the others with empty folders.", n)
	if cell != backend.FirstCell {
		done += fmt.Sprintf(" They are of cell %s: leave the other cells running.", cell)
	}
	return done, nil
}

func acceptLossCommand() *cobra.Command {
	return founding{
		use: "accept-loss", short: "Reopen a store that lost most of its disks, from the stopped coordinator that it names", found: acceptLoss,
		dirHelp: "that coordinator's data `folder`", size: 3, sizeHelp: "how many the cluster has",
	}.command()
}

func acceptLoss(cmd *cobra.Command, dir string, size int) (string, error) {
	if err := upgrade.Alone(cmd.Context(), dir, size); err != nil {
		return "", err
	}
	kept, err := reports.AcceptLoss(dir, size)
	return fmt.Sprintf("Kept %d reports, counting any that are sealed. Reports acknowledged %s may be gone. "+
		"Move the other coordinators' folders aside, and start them all. Delete nothing until all are ready.",
		kept.Reports, reports.After(kept.Until)), err
}

func resizeCommand() *cobra.Command {
	return founding{
		use: "resize", short: "Change the number of coordinators, from the one that was stopped last", found: resize,
		dirHelp: "that coordinator's data `folder`", sizeHelp: "how many the cluster will have (required)",
	}.command()
}

func resize(_ *cobra.Command, dir string, size int) (string, error) {
	if err := coordinator.KeepWhole(dir); err != nil {
		return "", err
	}
	kept, err := reports.AcceptLoss(dir, size)
	return fmt.Sprintf("Kept all %d reports. Move the other coordinators' folders aside, and start them all.", kept.Reports), err
}
