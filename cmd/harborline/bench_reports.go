package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/proving/reportlab"
)

func init() {
	bench.AddCommand(benchReportsCommand(), benchHistoryCommand(), &cobra.Command{
		Use: "ferry DISTANCE", Short: "Carry the packets between coordinators at a distance, for bench reports", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return reportlab.Ferry(args[0]) },
	})
}

func benchReportsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "reports", Short: "Measure three coordinators storing reports, with real fsync", Args: cobra.NoArgs}
	var b reportlab.Bench
	cmd.Flags().IntVar(&b.Rate, "rate", 5000, "reports a second")
	cmd.Flags().DurationVar(&b.Steady, "steady", 30*time.Second, "how long to keep that up with no fault")
	cmd.Flags().IntVar(&b.Burst, "burst", 120_000, "reports sent at once")
	cmd.Flags().IntVar(&b.Fill, "fill", 0, "reports to store first")
	cmd.Flags().IntVar(&b.Stays, "stays", 0, "stays to keep open, each of which says Hello before its report")
	// This is how phones report: p99 was 45 to 110 ms for 14 to 18. It is off because its thousands of connections measure TLS and the clients as
	// well as the store. Give it to size a cluster. See journal/report-speed.md.
	cmd.Flags().BoolVar(&b.Strangers, "strangers", false, "give each report its own TLS connection")
	cmd.Flags().DurationVar(&b.Distance.RoundTrip, "round-trip", 0, "between the coordinators; needs root")
	cmd.Flags().Float64Var(&b.Distance.LossPercent, "loss", 0, "`percent` of packets lost each way between them; needs root")
	url := cmd.Flags().String("url", "", "load these running coordinators, separated by commas, instead of starting three")
	keys := cli.KeysFlag(cmd.Flags(), new(string))
	parent := cmd.Flags().String("dir", ".", "a `folder` on the disk to measure")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if b.Rate <= 0 || b.Steady <= 0 || b.Burst < 0 || b.Fill < 0 {
			return errors.New("--rate and --steady must be positive, and --burst and --fill must not be negative")
		}
		if *url != "" {
			target, err := targetAt(*url, *keys)
			if b.Remote = &target; err != nil {
				return err
			}
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		dir, err := os.MkdirTemp(*parent, "harborline-bench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		b.Out = cmd.OutOrStdout()
		go cli.PaceCollector(cmd.Context(), 2<<30) // this one process stands for thousands of phones
		if err := b.Run(cmd.Context(), self, dir); err != nil {
			return cli.Failure(err)
		}
		return nil
	}
	return cmd
}

func targetAt(url, keys string) (t reportlab.Target, err error) {
	if t.Addrs, err = client.ParseURL(url); err == nil {
		t.Keys, err = auth.Load(keys, auth.Coordinator)
	}
	return t, err
}

func benchHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history",
		Short: "Load running coordinators with made-up reports while you harm them, and check every answer",
		Args:  cobra.NoArgs,
	}
	url := cmd.Flags().String("url", "", "all of the coordinators, separated by commas (required)")
	keys := cli.KeysFlag(cmd.Flags(), new(string))
	rate := cmd.Flags().Int("rate", 2000, "requests a second")
	length := cmd.Flags().Duration("for", time.Minute, "how long; the cluster must be whole again within a minute of the end")
	cmd.MarkFlagRequired("url")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *rate <= 0 {
			return errors.New("--rate must be positive")
		}
		target, err := targetAt(*url, *keys)
		if err != nil {
			return err
		}
		stop := make(chan struct{})
		time.AfterFunc(*length, func() { close(stop) })
		history, err := reportlab.Record(cmd.Context(), target, *rate, stop)
		verdict := history.Check()
		fmt.Fprintln(cmd.OutOrStdout(), verdict)
		if len(verdict.Broken) > 0 {
			err = errors.Join(err, errors.New(strings.Join(verdict.Broken, "\n")))
		}
		if err != nil {
			return cli.Failure(err)
		}
		return nil
	}
	return cmd
}
