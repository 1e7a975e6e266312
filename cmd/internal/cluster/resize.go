package cluster

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/internal/coordinator"
	"github.com/harborline/harborline/internal/coordinator/reports"
)

func resizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resize",
		Short: "Change the number of coordinators, from the one that was stopped last",
		Args:  cobra.NoArgs,
	}
	dir := cmd.Flags().String("data", "", "that coordinator's data `folder` (required)")
	size := cmd.Flags().Int("coordinators", 0, "how many the cluster will have (required)")
	cmd.MarkFlagRequired("data")
	cmd.MarkFlagRequired("coordinators")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := coordinator.KeepWhole(*dir); err != nil {
			return err
		}
		kept, err := reports.AcceptLoss(*dir, *size)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Kept all %d reports. Move the other coordinators' folders aside, and start them all.\n", kept.Reports)
		}
		return err
	}
	return cmd
}
