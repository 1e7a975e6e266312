package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
	"github.com/harborline/harborline/internal/sys/durable"
)

func (r *reportReader) backup(ctx context.Context, args []string) error {
	path, err := fileBehind(args[0])
	if err != nil {
		return err
	}
	return r.ask(ctx, func(_ context.Context, addr string) error {
		return saveBackup(path, func(to io.Writer) error {
			ctx, cancel := r.progress.within(ctx, stalledAfter)
			defer cancel()
			return r.client.Backup(ctx, addr, r.token, to)
		})
	})
}

// saveBackup replaces a file only with a backup that it has read back whole.
func saveBackup(path string, download func(io.Writer) error) error {
	return durable.Replace(path, func(f *os.File) error {
		if err := download(f); err != nil {
			return err
		} else if _, err := f.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return archive.CheckBackup(bufio.NewReader(f))
	})
}

// fileBehind follows symbolic links to a plain file, or to where one can be made.
func fileBehind(path string) (string, error) {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a plain file", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return filepath.EvalSymlinks(path)
	}
	dir, err := filepath.EvalSymlinks(filepath.Dir(path))
	target, notLink := os.Readlink(path)
	if err != nil || notLink != nil {
		return path, err
	} else if !filepath.IsAbs(target) {
		target = filepath.Join(dir, target)
	}
	return fileBehind(target)
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:    "restore FILE",
		Short:  "Make the first coordinator of a new cluster from a backup",
		Args:   cobra.ExactArgs(1),
		PreRun: cli.DieOnSignal,
	}
	dir := cmd.Flags().String("data", "", "that coordinator's empty data `folder` (required)")
	size := cmd.Flags().Int("coordinators", 3, "how many the new cluster has")
	cmd.MarkFlagRequired("data")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		n, err := reports.Restore(*dir, *size, f)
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
	dir := cmd.Flags().String("data", "", "that coordinator's data `folder` (required)")
	size := cmd.Flags().Int("coordinators", 3, "how many the cluster has")
	cmd.MarkFlagRequired("data")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := upgrade.Alone(cmd.Context(), *dir, *size); err != nil {
			return err
		}
		kept, err := reports.AcceptLoss(*dir, *size)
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
