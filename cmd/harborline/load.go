package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/load"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// loadFlags are what the command reads into a load.Config.
type loadFlags struct {
	load.Config
	url, keys, out, part string
	startMicros          int64
	seed                 uint64
	scale                float64
	quiet, conclude      bool
}

func init() {
	var f loadFlags
	cmd := &cobra.Command{
		Use:   "load SCENARIO --url URL --out DIR",
		Short: "Play a fleet scenario's calls against a running cluster, and record each one",
		Long: `Play a fleet scenario's calls against a running cluster, and record each one.

To use several machines, give each the same --start-us and its own --region or --part.
Apply the scenario's faults to the cluster yourself, on time. When all have finished,
run once more with --conclude, gather the folders and the relays' records into one,
and run "harborline check" on it.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := f.complete(cmd, args[0]); err != nil {
				return err
			}
			if f.conclude {
				return f.writeConclusion(cmd)
			}
			return f.play(cmd)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.url, "url", "", "the coordinators, separated by commas")
	cli.KeysFlag(flags, &f.keys)
	flags.StringVar(&f.out, "out", "", "the `folder` for the records")
	flags.Int64Var(&f.startMicros, "start-us", 0, "the scenario's 0 s, in Unix microseconds, at least --ramp and 7 s away (default: as soon as that allows)")
	flags.DurationVar(&f.Ramp, "ramp", 10*time.Second, "over how long the calls that are up at 0 s dial")
	flags.StringVar(&f.Region, "region", "", "play only this region's calls")
	flags.StringVar(&f.part, "part", "0/1", "play only share `I/N` of them, from 0")
	flags.IntVar(&f.Whole, "whole", 0, "how many calls, over all regions and parts, are whole endpoints")
	flags.DurationVar(&f.Slack, "slack", 0, "by how much a fault may miss its time; if set, failover counts as the longest gap")
	// This loads the coordinators as real devices do. It is off because it needs more than 20,000 open files at scale; give it where the machine
	// allows. The difference was not measured. See journal/fleet-real.md.
	flags.BoolVar(&f.OwnConnections, "own-connections", false, "give each party its own TLS connections to the coordinators")
	// Without this a thin call noticed a lost relay half a second later than a real one. It is off because it takes more CPU; give it when failovers
	// are timed. See journal/lab-agreement.md.
	flags.BoolVar(&f.FullPace, "full-pace", false, "have the thin calls beat as often as real media, so that they notice as soon")
	// This spares the store a burst that no real fleet makes. It is off so that every report is checked; give it for the largest runs, as
	// journal/fleet-real.md does. The gain was not measured.
	flags.BoolVar(&f.NoFinalReports, "no-final-reports", false, "submit no reports for the calls that are still up at the end")
	flags.StringVar(&f.Prefix, "prefix", "", "start each call's name with this, to run again on the same cluster")
	flags.Uint64Var(&f.seed, "seed", 0, "replaces the scenario's seed")
	flags.Float64Var(&f.scale, "scale", 1, "multiplies the calls and surges")
	controllerFlag(flags, &f.Reactive)
	flags.BoolVarP(&f.quiet, "quiet", "q", false, "print no progress")
	flags.BoolVar(&f.conclude, "conclude", false, "play nothing: write run.jsonl from the scenario, and store.jsonl from the coordinators")
	cmd.MarkFlagRequired("url")
	cmd.MarkFlagRequired("out")
	root.AddCommand(cmd)
}

func (f *loadFlags) complete(cmd *cobra.Command, path string) error {
	s, err := scenario.Load(path)
	if err != nil {
		return err
	}
	if cmd.Flags().Changed("seed") {
		s.Seed = f.seed
	}
	if f.Coordinators, err = client.ParseURL(f.url); err != nil {
		return err
	}
	soonest := time.Now().Add(f.Ramp + load.Settle)
	if f.Start = time.UnixMicro(f.startMicros); f.startMicros == 0 {
		f.Start = soonest.Add(time.Second)
	}
	_, err = fmt.Sscanf(f.part, "%d/%d", &f.Part, &f.Parts)
	switch {
	case s.Fleet == nil:
		return fmt.Errorf("%s has no fleet", path)
	case err != nil || f.Part < 0 || f.Part >= f.Parts:
		return fmt.Errorf("--part is %q: want I/N, with I from 0 to N-1", f.part)
	case f.Region != "" && crowd.RegionIndex(s.Fleet, f.Region) < 0:
		return fmt.Errorf("%s has no region %q", path, f.Region)
	case !(f.scale > 0) || f.Ramp < 0 || f.Slack < 0 || f.Whole < 0:
		return errors.New("--scale must be above 0, and --ramp, --slack and --whole not below")
	case f.conclude && f.startMicros == 0:
		return errors.New("--conclude needs the run's --start-us")
	case !f.conclude && f.Start.Before(soonest):
		return fmt.Errorf("--start-us is %v too soon for a --ramp of %v", soonest.Sub(f.Start).Round(time.Millisecond), f.Ramp)
	}
	f.Scenario = s.Scaled(f.scale)
	f.Keys, err = auth.Load(f.keys, auth.Coordinator)
	return err
}

func (f *loadFlags) play(cmd *cobra.Command) error {
	log, err := record.Append(f.out, fmt.Sprintf("%s-%s-%d", record.CallsFile, cmp.Or(f.Region, "all"), f.Part))
	if err != nil {
		return err
	}
	if out := cmd.OutOrStdout(); !f.quiet {
		fmt.Fprintf(out, "0 s is at --start-us %d\n", f.Start.UnixMicro())
		var last load.Counts
		f.Progress = func(c load.Counts) {
			fmt.Fprintf(out, "%4.0f s: %d calls up; this second %d dialled, %d packets out, %d in, %d hellos, %d failed, %d reports; busiest stretch %d ms\n",
				time.Since(f.Start).Seconds(), c.Up, c.Dialled-last.Dialled, c.Sent-last.Sent, c.Received-last.Received,
				c.Hellos-last.Hellos, c.FailedHellos-last.FailedHellos, c.Acked-last.Acked, c.Behind.Milliseconds())
			last = c
		}
	}
	if err := errors.Join(load.Run(cmd.Context(), f.Config, log), log.Close()); err != nil {
		return cli.Failure(err)
	}
	return nil
}

func (f *loadFlags) writeConclusion(cmd *cobra.Command) error {
	runner, err := record.Append(f.out, record.RunFile)
	if err != nil {
		return err
	}
	store, err := record.Append(f.out, record.StoreFile)
	if err == nil {
		err = load.Conclude(cmd.Context(), f.Config, runner, store)
	}
	return errors.Join(err, runner.Close(), store.Close())
}
