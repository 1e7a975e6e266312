// Command harborline runs, joins and tests Harborline calls. Each command has its own file.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/internal/settings"
)

// root and bench collect the commands, each of which adds itself in its own file.
var (
	root = &cobra.Command{
		Use:   "harborline",
		Short: "Video calls for bad networks",
		Long: "Video calls for bad networks. To see one, run: harborline demo\n\n" +
			"Any flag can also be set in the environment, as HARBORLINE_MAX_CONNECTIONS sets --max-connections,\n" +
			"or in the file named by --config. A flag beats the environment, which beats the file.",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	bench = &cobra.Command{Use: "bench", Short: "Measure a part of the system on this machine"}
)

// A failure is an error in the run itself, such as a broken promise, and exits
// with status 1. Any other error means unusable input, and exits with 2.
type failure struct{ error }

func main() {
	root.AddCommand(bench)
	arrangeHelp(root)
	var applied settings.Applied
	root.PersistentFlags().String(settings.FileFlag, "", "a YAML `file` of settings, named as the flags are")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		applied, err = settings.Apply(cmd)
		settings.Forget(root, "token") // which some commands take in place of an argument
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	if errors.As(err, new(failure)) {
		fmt.Fprintln(os.Stderr, "harborline:", err)
		os.Exit(1)
	}
	fmt.Fprintln(os.Stderr, "harborline:", applied.Blame(err))
	os.Exit(2)
}

// dieOnSignal is the PreRun of a command that has nothing to wind down, and so does not watch its context.
func dieOnSignal(*cobra.Command, []string) { signal.Reset(os.Interrupt, syscall.SIGTERM) }
