package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/internal/endpoint/hindsight"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sweep"
	"github.com/harborline/harborline/internal/proving/teach"
)

func init() {
	var course teach.Course
	var out, from string
	cmd := &cobra.Command{
		Use:   "teach [RECORDINGS_DIR]",
		Short: "Train the net of --controller learned, on generated links or on a folder of traces",
		Example: `  harborline teach --out internal/endpoint/hindsight/taught.net
  harborline teach my-traces --out out/mine.net
  harborline sweep --population 1000 --jitter 2ms --net out/mine.net`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			for _, dir := range args {
				if course.Recordings, err = loadTraces(dir); err != nil {
					return err
				}
			}
			if err := os.MkdirAll(filepath.Dir(out), 0o755); err != nil {
				return err
			}
			if from != "" {
				if course.From, err = loadNet(from); err != nil {
					return err
				}
			}
			course.Progress = func(round int, badPct float64, lessons int) {
				fmt.Fprintf(cmd.OutOrStdout(), "round %d of %d: %.2f%% bad seconds, %d lessons\n", round, course.Rounds, badPct, lessons)
			}
			sweep.TuneHeap(course.Workers)
			net, err := course.Teach(cmd.Context())
			if err != nil {
				return err
			}
			return os.WriteFile(out, net.Bytes(), 0o644)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", filepath.Join("out", "taught.net"), "the `FILE` to write")
	flags.StringVar(&from, "from", "", "go on from the net in this `FILE`")
	flags.IntVar(&course.Rounds, "rounds", 20, "how many times to play calls and learn from them")
	flags.IntVar(&course.Calls, "calls", 300, "how many calls a round has")
	flags.Uint64Var(&course.Seed, "seed", 1_000_000, "the first call's, which is far from those that are judged on")
	flags.IntVar(&course.Workers, "jobs", runtime.GOMAXPROCS(0), "how many calls to simulate at once")
	root.AddCommand(cmd)
}

func loadTraces(dir string) (traces []*scenario.Trace, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".csv" {
			continue
		}
		trace, err := scenario.LoadTrace(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		traces = append(traces, trace)
	}
	if len(traces) == 0 {
		return nil, fmt.Errorf("%s holds no .csv trace", dir)
	}
	return traces, nil
}

func loadNet(file string) (*hindsight.Net, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	net, err := hindsight.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return net, nil
}
