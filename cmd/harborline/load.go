package main

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/endpoint/send"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/fleet"
	"github.com/harborline/harborline/internal/proving/load"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// wholeMemory holds two minutes of a whole call's records.
const wholeMemory = 32 << 20

// runFlags are those that all the processes of one run must agree on.
type runFlags struct {
	out         string
	startMicros int64
	seed        uint64
	scale       float64
	until       time.Duration
	quiet       bool
}

func (f *runFlags) addScenario(flags *pflag.FlagSet) {
	flags.Uint64Var(&f.seed, "seed", 0, "replaces the scenario's seed")
	flags.Float64Var(&f.scale, "scale", 1, "multiplies the calls and surges")
	flags.DurationVar(&f.until, "until", 0, "end the scenario early, at this time")
}

func (f *runFlags) addRun(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.out, "out", "", "the `folder` for the records")
	flags.Int64Var(&f.startMicros, "start-us", 0, "the scenario's 0 s, in Unix microseconds")
	flags.BoolVarP(&f.quiet, "quiet", "q", false, "print no progress")
	cmd.MarkFlagRequired("out")
}

func (f *runFlags) scenario(cmd *cobra.Command, path string) (*scenario.Scenario, error) {
	s, err := scenario.Load(path)
	switch {
	case err != nil:
		return nil, err
	case s.Fleet == nil:
		return nil, fmt.Errorf("%s has no fleet", path)
	case !(f.scale > 0):
		return nil, errors.New("--scale must be above 0")
	}
	if cmd.Flags().Changed("seed") {
		s.Seed = f.seed
	}
	if f.until > 0 {
		s.Duration = min(s.Duration, f.until)
		s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.At >= s.Duration })
	}
	return s.Scaled(f.scale), nil
}

func (f *runFlags) progress(cmd *cobra.Command, start time.Time, log *record.Log) func(record.Pulse) {
	return func(p record.Pulse) {
		if log.Write(record.TrueTime(time.Now()), p); !f.quiet {
			fmt.Fprintf(cmd.OutOrStdout(), "%4.0f s: %d calls up; %d dialled, %d hellos, %d reports, %d packets to relays, %d back, %d bundles, %d lost; %.2f cores, machine %d%%; behind %d ms; failed so far %v\n",
				time.Since(start).Seconds(), p.Calls, p.Dialled, p.Hellos, p.Acked, p.ToRelays, p.FromRelays, p.Bundles, p.LostBundles, p.Cores, p.Machine.BusyPct(), p.BehindMs, p.Failures)
		}
	}
}

// loadFlags are what the command reads into a load.Config.
type loadFlags struct {
	load.Config
	runFlags
	url, keys, part string
	conclude        bool
	controller      send.Controller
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
and run "harborline check" on it. scripts/fleet does all that, with the commands below.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if f.Reactive, err = fleetIsReactive(f.controller); err != nil {
				return err
			}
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
	f.addScenario(flags)
	f.addRun(cmd)
	flags.DurationVar(&f.Ramp, "ramp", 10*time.Second, "over how long the calls that are up at 0 s dial; --start-us must be 7 s further away, and by default is")
	flags.StringVar(&f.Region, "region", "", "play only this region's calls")
	flags.StringVar(&f.part, "part", "0/1", "play only share `I/N` of them, from 0")
	flags.IntVar(&f.Whole, "whole", 0, "how many calls, over all regions and parts, are whole endpoints")
	flags.DurationVar(&f.Slack, "slack", 0, "by how much a fault may miss its time; if set, failover counts as the longest gap")
	// This takes most of the packets off the network between machines. It is off because the relays then need --in-scenario; give it when that network is
	// the limit. See journal/bundles.md.
	flags.BoolVar(&f.Bundles, "bundles", false, "send each relay bundles of packets, 1,000 above its port")
	// Without this a thin call noticed a lost relay half a second later than a real one. It is off because it takes more CPU; give it when failovers
	// are timed. See journal/lab-agreement.md.
	flags.Float64Var(&f.Paced, "full-pace", 0, "have this `share` of the thin calls beat as often as real media, so that they notice as soon")
	flags.Lookup("full-pace").NoOptDefVal = "1"
	// This spares the store a burst that no real fleet makes. It is off so that every report is checked; give it for the largest runs, as
	// journal/fleet-real.md does. The gain was not measured.
	flags.BoolVar(&f.NoFinalReports, "no-final-reports", false, "submit no reports for the calls that are still up at the end")
	flags.StringVar(&f.Prefix, "prefix", "", "start each call's name with this, to run again on the same cluster")
	flags.Float64Var(&f.Pages, "pages", 0, "the `share` of parties that call the coordinators as pages do")
	flags.StringSliceVar(&f.Web, "web", nil, "each coordinator's `host:port` for those; its certificate is not checked")
	featuresFlag(flags, &f.Features)
	controllerFlag(flags, &f.controller)
	flags.BoolVar(&f.conclude, "conclude", false, "play nothing: write run.jsonl from the scenario, and store.jsonl from the coordinators")
	cmd.MarkFlagRequired("url")
	cmd.AddCommand(loadWatchCommand(), loadCollectCommand(), loadJudgeCommand())
	root.AddCommand(cmd)
}

func (f *loadFlags) complete(cmd *cobra.Command, path string) error {
	s, err := f.scenario(cmd, path)
	if err != nil {
		return err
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
	case err != nil || f.Part < 0 || f.Part >= f.Parts:
		return fmt.Errorf("--part is %q: want I/N, with I from 0 to N-1", f.part)
	case f.Region != "" && crowd.RegionIndex(s.Fleet, f.Region) < 0:
		return fmt.Errorf("%s has no region %q", path, f.Region)
	case f.Ramp < 0 || f.Slack < 0 || f.Whole < 0:
		return errors.New("--ramp, --slack and --whole cannot be negative")
	case f.Pages > 0 && len(f.Web) != len(f.Coordinators):
		return errors.New("--pages needs --web, with one address for each coordinator in --url")
	case f.conclude && f.startMicros == 0:
		return errors.New("--conclude needs the run's --start-us")
	case !f.conclude && f.Start.Before(soonest):
		return fmt.Errorf("--start-us is %v too soon for a --ramp of %v", soonest.Sub(f.Start).Round(time.Millisecond), f.Ramp)
	}
	if f.Scenario = s; slices.ContainsFunc(s.AllRelays(), func(r scenario.Relay) bool { return r.Squeezed > r.Capacity }) {
		f.Features |= feature.Ceilings | feature.SoundMark
	}
	f.Keys, err = auth.Load(f.keys, auth.Coordinator)
	return err
}

func (f *loadFlags) play(cmd *cobra.Command) error {
	name := fmt.Sprintf("%s-%d", cmp.Or(f.Region, "all"), f.Part)
	log, err := record.Append(f.out, record.CallsFile+"-"+name)
	if err != nil {
		return err
	}
	pulses, err := record.Append(f.out, load.PulseFile+name)
	if err != nil {
		return err
	}
	defer pulses.Close()
	if f.Progress = f.progress(cmd, f.Start, pulses); !f.quiet {
		fmt.Fprintf(cmd.OutOrStdout(), "0 s is at --start-us %d\n", f.Start.UnixMicro())
	}
	if calls := f.Scenario.Fleet.Calls / f.Parts; f.Bundles {
		// The ballast keeps collections rare, and the touched pages from being given back. Under a limit, a burst of connections would have it collect for ever.
		heap := 256<<20 + 2*calls*callMemory + f.Whole/f.Parts*wholeMemory
		ballast := make([]byte, heap/2)
		defer runtime.KeepAlive(ballast)
		fleet.HoldHugePages(heap)
	}
	stays, err := load.Run(cmd.Context(), f.Config, log)
	if err := errors.Join(err, log.Close(), stays.Save(f.out, name)); err != nil {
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
