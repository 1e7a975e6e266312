package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/view"
)

const jitterUsage = "the mean of a random delay for each packet on a party's own links; real processes have 1ms to 2ms"

func init() {
	var (
		out     string
		scale   float64
		options sim.Options
		fleets  fleetFlags
	)
	cmd := &cobra.Command{
		Use:     "sim SCENARIO --out DIR",
		Short:   "Run a scenario in virtual time, write its records and judge them",
		Example: "  harborline sim scenarios/calls/relay-fails.yaml --out out/run",
		Args:    cobra.ExactArgs(1),
		PreRun:  cli.DieOnSignal,
		RunE: func(cmd *cobra.Command, args []string) error {
			if !(scale > 0) || options.BucketBytes < 0 || options.Jitter < 0 {
				return errors.New("--scale must be above 0, and --bucket-bytes and --jitter not below")
			}
			s, err := scenario.Load(args[0])
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("seed") {
				s.Seed = options.Seed
			}
			s, fleets.Features = s.Scaled(scale), options.Features
			var run record.Run
			if s.Fleet != nil {
				run, err = fleets.run(cmd, s, scale, options.Controller)
			} else {
				run, err = sim.Run(s, options)
			}
			if err != nil {
				return err
			}
			if err := run.Save(out); err != nil {
				return err
			}
			if err := view.Note(out, args[0], s, scale); err != nil {
				return err
			}
			return printVerdict(cmd, s, run)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the `folder` for the records, in place of any earlier ones (required)")
	flags.Uint64Var(&options.Seed, "seed", 0, "replaces the scenario's seed")
	flags.Float64Var(&scale, "scale", 1, "multiplies a fleet's calls, surges and capacities")
	controllerFlag(flags, &options.Controller)
	featuresFlag(flags, &options.Features)
	flags.IntVar(&options.BucketBytes, "bucket-bytes", 0, "lets this much leave an idle link at once, as the lab's shaper does with 1500")
	flags.DurationVar(&options.Jitter, "jitter", 0, jitterUsage)
	fleets.add(flags)
	cmd.MarkFlagRequired("out")
	root.AddCommand(cmd)
}
