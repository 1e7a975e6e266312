package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/proving/traces"
	"github.com/harborline/harborline/internal/sys/textfile"
)

func init() {
	trace := &cobra.Command{Use: "trace", Short: "Write a link trace to standard output"}
	trace.AddCommand(generateTrace(), importTrace())
	root.AddCommand(trace)
}

func generateTrace() *cobra.Command {
	var seed uint64
	var length time.Duration
	styles := strings.Join(traces.StyleNames(), ", ")
	cmd := &cobra.Command{
		Use:    "generate STYLE",
		Short:  "Make up a trace in the style of a recording: " + styles,
		Args:   cobra.ExactArgs(1),
		PreRun: cli.DieOnSignal,
		RunE: func(cmd *cobra.Command, args []string) error {
			style, ok := traces.Styles[args[0]]
			if !ok {
				return fmt.Errorf("style is %q, want one of %s", args[0], styles)
			}
			if length <= 0 || length > 24*time.Hour {
				return errors.New("--length must be more than 0, and at most 24h")
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "# harborline trace generate %s --seed %d --length %v\n%s",
				args[0], seed, length, style.Generate(seed, length).CSV())
			return err
		},
	}
	cmd.Flags().Uint64Var(&seed, "seed", 1, "the same seed gives the same trace")
	cmd.Flags().DurationVar(&length, "length", time.Minute, "how long the trace lasts")
	return cmd
}

func importTrace() *cobra.Command {
	var delay time.Duration
	cmd := &cobra.Command{
		Use:    "import FILE",
		Short:  "Convert a mahimahi trace",
		Args:   cobra.ExactArgs(1),
		PreRun: cli.DieOnSignal,
		RunE: func(cmd *cobra.Command, args []string) error {
			if delay < 0 {
				return errors.New("--delay cannot be negative")
			}
			text, err := textfile.Read(args[0])
			if err != nil {
				return err
			}
			trace, err := traces.FromMahimahi(args[0], text, delay)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "# imported from the mahimahi trace %q\n%s", filepath.Base(args[0]), trace.CSV())
			return err
		},
	}
	cmd.Flags().DurationVar(&delay, "delay", 25*time.Millisecond, "the one-way delay, which mahimahi does not record")
	return cmd
}
