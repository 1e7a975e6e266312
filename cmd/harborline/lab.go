package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/proving/lab"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/view"
)

func init() {
	var (
		seed    uint64
		options lab.Options
	)
	cmd := &cobra.Command{
		Use:   "lab SCENARIO --out DIR",
		Short: "Run a scenario with real processes behind kernel shaping, write its records and judge them",
		Long: "Lab runs every coordinator, relay and party as its own process, in its own network namespace.\n" +
			"It needs Linux and root. It changes nothing on the host, and several can run at once.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if which := options.Peer + options.Encoder; which != "" && which != "chromium" {
				return errors.New("give one of --peer chromium and --encoder chromium")
			}
			if !(options.Scale > 0) {
				return errors.New("--scale must be above 0")
			}
			s, err := scenario.Load(args[0])
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("seed") {
				s.Seed = seed
			}
			options.Path, options.Progress = args[0], cmd.ErrOrStderr()
			return runLab(cmd, s.Scaled(options.Scale), options)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Out, "out", "", "the `folder` for the records, in place of any earlier ones (required)")
	flags.Uint64Var(&seed, "seed", 0, "replaces the scenario's seed")
	flags.Float64Var(&options.Scale, "scale", 1, "multiplies a fleet's calls, surges and capacities")
	featuresFlag(flags, &options.Features)
	controllerFlag(flags, &options.Controller)
	flags.StringVar(&options.Peer, "peer", "", "chromium, to score its own WebRTC on the same link")
	flags.DurationSliceVar(&options.PeerDelays, "peer-delay", nil, "have each peer send H.264, hold frames to about this `age`, and be scored as they are shown")
	flags.StringVar(&options.Encoder, "encoder", "", "chromium, to carry its VP8 and Opus in place of synthetic media")
	flags.StringSliceVar(&options.Browsers, "browsers", nil, "where each party runs: chromium, firefox or native; the last `name` serves for the rest")
	flags.StringArrayVar(&options.RelayArgs, "relay-flag", nil, "pass a `flag` on to every relay")
	// This shows that promises hold on busy relays. It is off because it takes about a core for each 100 calls. Give it after a change to
	// forwarding. See journal/relay-under-load.md.
	flags.IntVar(&options.RelayLoad, "relay-load", 0, "keep every relay busy with this many more `calls`, as bench relay makes them; its capacity must allow for them")
	cmd.MarkFlagsMutuallyExclusive("peer", "encoder", "browsers")
	cmd.MarkFlagRequired("out")
	root.AddCommand(cmd)
}

func runLab(cmd *cobra.Command, s *scenario.Scenario, options lab.Options) (err error) {
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	crash := lab.Run(cmd.Context(), s, options)
	if crash != nil && !errors.Is(crash, lab.ErrCrash) {
		return crash
	}
	if err := view.Note(options.Out, options.Path, s, options.Scale); err != nil {
		return err
	}
	run, err := record.Read(options.Out)
	if err == nil {
		err = printVerdict(cmd, s, run)
	}
	if crash != nil {
		return cli.Failure(errors.Join(crash, err))
	}
	return err
}
