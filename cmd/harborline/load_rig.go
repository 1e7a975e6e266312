package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/proving/load"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/throng"
	"github.com/harborline/harborline/internal/relay/server"
)

// inScenario gives the relay the flags by which it plays its part in a fleet scenario.
func inScenario(cmd *cobra.Command, config *server.Config) {
	var f runFlags
	flags := cmd.Flags()
	path := flags.String("in-scenario", "", "be the relay --id of this fleet scenario's `file`, and take bundles behind its distances and faults; needs --records")
	flags.Int64Var(&f.startMicros, "start-us", 0, "the scenario's 0 s, in Unix microseconds")
	f.addScenario(flags)
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *path == "" {
			return run(cmd, args)
		}
		s, err := f.scenario(cmd, *path)
		if f.out, _ = flags.GetString("records"); err != nil || f.out == "" || f.startMicros == 0 {
			return cmp.Or(err, errors.New("--in-scenario needs --records and --start-us"))
		}
		pulses, err := record.Append(f.out, load.PulseFile+config.Relay.ID)
		if err != nil {
			return err
		}
		defer pulses.Close()
		start := time.UnixMicro(f.startMicros)
		card, err := load.NewCard(s, start, config.Relay.ID, config.Listen, f.progress(cmd, start, pulses))
		if err != nil {
			return err
		}
		config.Path, config.Beside, config.Relay.Region, config.Relay.Squeezed = server.Plain, card.Beside, card.Region, card.Squeezed
		return cmp.Or(flags.Set("capacity", strconv.Itoa(card.Capacity)), run(cmd, args))
	}
}

func loadWatchCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "watch PID NAME DIR",
		Short: "Record each second where the time of a coordinator and its machine goes",
		Args:  cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			pid, err := strconv.Atoi(args[0])
			if err != nil {
				return fmt.Errorf("%q is not a process's id", args[0])
			}
			pulses, err := record.Append(args[2], load.PulseFile+args[1])
			if err != nil {
				return err
			}
			load.Watch(cmd.Context(), pid, record.Coordinator, func(p record.Pulse) { pulses.Write(record.TrueTime(time.Now()), p) })
			return pulses.Close()
		},
	}
}

func loadCollectCommand() *cobra.Command {
	var listen, keys string
	var takes time.Duration
	cmd := &cobra.Command{
		Use:   "collect DIR",
		Short: "Receive a run's webhooks and records, from anyone who can reach this machine",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			k, err := auth.Load(keys, auth.Coordinator)
			if err = errors.Join(err, os.MkdirAll(args[0], 0o755)); err != nil {
				return err
			}
			server := &http.Server{Addr: listen, Handler: load.Collector(args[0], throng.NewReceiver(k.WebhookSecret, takes)), ReadHeaderTimeout: time.Minute}
			context.AfterFunc(cmd.Context(), func() { server.Close() })
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:7498", "the `host:port` to serve on")
	cmd.Flags().DurationVar(&takes, "takes", 50*time.Millisecond, "how long to take over each request for a webhook")
	cli.KeysFlag(cmd.Flags(), &keys)
	return cmd
}

func loadJudgeCommand() *cobra.Command {
	var f runFlags
	var parts, step int
	cmd := &cobra.Command{
		Use:    "judge SCENARIO DIR",
		Short:  "Hold a collected run against each goal of a large fleet",
		Args:   cobra.ExactArgs(2),
		PreRun: cli.DieOnSignal,
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.scenario(cmd, args[0])
			if err != nil {
				return err
			}
			missed, err := load.Judge(cmd.OutOrStdout(), s, args[1], parts, time.Duration(max(step, 1))*time.Second)
			if missed != nil {
				return cli.Failure(fmt.Errorf("missed: %q", missed))
			}
			return err
		},
	}
	f.addScenario(cmd.Flags())
	cmd.Flags().IntVar(&parts, "parts", 1, "how many generators there were")
	cmd.Flags().IntVar(&step, "step", 5, "the `seconds` in each row of the run's course")
	return cmd
}
