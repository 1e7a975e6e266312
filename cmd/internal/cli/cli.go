// Package cli is what the two programs do alike: settings, help, signals and exit statuses.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/internal/sys/release"
	"github.com/harborline/harborline/internal/sys/settings"
)

const aboutSettings = "Any flag can also be set in the environment, as HARBORLINE_MAX_CONNECTIONS sets --max-connections,\n" +
	"or in the file named by --config. A flag beats the environment, which beats the file."

// The lasting commands print only a log, and so outlive whatever reads it, and never wait for that.
var lasting = []string{"call", "coordinator", "gateway", "record", "relay", "up", "web"}

// stopSignals make a command wind down. The loss of its terminal is one, except under nohup.
func stopSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) {
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}

type failure struct {
	error
	status int
}

// Failure marks an error in the run itself, such as a broken promise, which exits
// with status 1. Any other error means unusable input, and exits with 2.
func Failure(err error) error { return failure{err, 1} }

// Exit is Failure for an outcome that has a status of its own, from 3.
func Exit(status int, err error) error { return failure{err, status} }

// Main runs the command that the arguments name, and exits if it fails.
func Main(root *cobra.Command, chapters ...Chapter) {
	root.Long += "\n\n" + aboutSettings
	root.Version, root.SilenceUsage, root.SilenceErrors = version(), true, true
	arrangeHelp(root, chapters)
	stderr := NewLog(os.Stderr)
	var applied settings.Applied
	root.PersistentFlags().String(settings.FileFlag, "", "a YAML `file` of settings, named as the flags are")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cmd.Parent() == root && slices.Contains(lasting, cmd.Name()) {
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // the write then only fails. Children would inherit an Ignore.
			root.SetErr(stderr)
			log.SetOutput(stderr) // and so slog's default
		}
		applied, err = settings.Apply(cmd)
		settings.Forget(root, "token") // which some commands take in place of an argument
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals()...)
	err := root.ExecuteContext(ctx)
	stop()
	status := 0
	if failed := new(failure); errors.As(err, failed) {
		status = failed.status
	} else if err != nil {
		status, err = 2, applied.Blame(err)
	}
	if status != 0 {
		fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", root.Name(), err)
		defer os.Exit(status)
	}
	stderr.Close()
}

func version() string {
	return fmt.Sprintf("%s, %s %s/%s", release.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

// DieOnSignal is the PreRun of a command that has nothing to wind down, and so does not watch its context.
func DieOnSignal(*cobra.Command, []string) { signal.Reset(stopSignals()...) }
