package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/proving/load"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/throng"
)

func loadShimCommand() *cobra.Command {
	var f runFlags
	var listen netip.AddrPort
	var ports map[string]int
	cmd := &cobra.Command{
		Use:   "shim SCENARIO --relays ID=PORT,... --start-us T --out DIR",
		Short: "Take bundles apart for this machine's relays, behind the scenario's distances and faults",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.scenario(cmd, args[0])
			if err != nil {
				return err
			}
			start := time.UnixMicro(f.startMicros)
			shim, err := load.NewShim(s, start, listen, ports)
			if err != nil {
				return err
			}
			log, err := record.Append(f.out, "shim-"+listen.Addr().String())
			if err != nil {
				return err
			}
			load.RunShim(cmd.Context(), shim, f.progress(cmd, start, log))
			return log.Close()
		},
	}
	f.addScenario(cmd.Flags())
	f.addRun(cmd)
	cmd.Flags().TextVar(&listen, "listen", netip.MustParseAddrPort("127.0.0.1:7499"), "the `ip:port` for bundles, at the address that the relays advertise")
	cmd.Flags().StringToIntVar(&ports, "relays", nil, "each relay's id, and its port at 127.0.0.1")
	cmd.MarkFlagRequired("relays")
	cmd.MarkFlagRequired("start-us")
	return cmd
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
