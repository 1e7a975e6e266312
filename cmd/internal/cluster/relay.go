package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/server"
	"github.com/harborline/harborline/internal/sys/ports"
)

const defaultCapacity = 500

type relayFlags struct {
	server.Config
	keys, url, metrics string
	mbps               float64
	grace              time.Duration
}

func relayCommand(adapt RelayHook) *cobra.Command {
	var f relayFlags
	cmd := &cobra.Command{
		Use:   "relay",
		Short: "Run one relay",
		Long:  "Run one relay. SIGUSR1 drains it, and so does SIGTERM, for --grace, before it exits.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags, r := cmd.Flags(), &f.Relay
	flags.StringVar(&r.ID, "id", "", "the relay's `name`, unique in the fleet (required)")
	flags.StringVar(&r.Region, "region", "", "the region's `name`")
	flags.TextVar(&f.Listen, "listen", netip.MustParseAddrPort("127.0.0.1:7500"), "`ip:port` for UDP and TLS")
	flags.TextVar(&r.Addr, "advertise", netip.AddrPort{}, "`ip:port` that parties use, if not --listen")
	// This lets parties with only IPv6 call those with only IPv4, and others change family when one fails: see journal/address-families.md. It is
	// off because only the operator knows the address. Give it wherever the machine has one.
	flags.TextVar(&r.Addr6, "advertise6", netip.Addr{}, "an IPv6 `address` that parties may use too, at --advertise's port; needs --listen [::]:PORT")
	flags.StringVar(&f.url, "url", "", "the coordinators' `URLs`, separated by commas")
	cli.KeysFlag(flags, &f.keys)
	flags.IntVar(&r.Capacity, "capacity", defaultCapacity, "the most `calls`, which harborline bench relay measures; unless it is given, fewer on a small machine")
	// This kept a seat for every call of a simulated fleet that lost two regions. It is off until a real fleet of full size has run with it, and
	// since an identity must allow for it. Then make it 1.5 times a --capacity that is not given. See journal/giving-way.md.
	flags.IntVar(&r.Squeezed, "squeezed", 0, "past --capacity, hold up to this many `calls` with less sharp pictures; 1.5 times as many cost little")
	flags.IntVar(&r.Reserve, "reserve", 0, "`seats` that only failover may take (default a twentieth, and one at least of five)")
	flags.Float64Var(&r.AddressShare, "address-share", relay.DefaultAddressShare, "the `part` of the seats, and of the reserve, that one address may open; 1 for a load test")
	flags.Float64Var(&r.Budget.Cores, "capacity-cores", 0, "admit no call past this many `cores`' worth of work (default three quarters of the machine, or what --capacity takes)")
	// These two refuse calls before they fill the network. They are off because a relay cannot measure what its card or its cloud allows: give
	// them in production. See journal/admit-by-cost.md.
	flags.Float64Var(&r.Budget.Packets, "capacity-pps", 0, "admit no call past this many `packets` sent a second")
	flags.Float64Var(&f.mbps, "capacity-mbps", 0, "admit no call past this many `Mbit/s` sent")
	// This lets pages use the relay. It is off because they need another port, and cost up to twice what native parties do
	// (docs/results.md). Give it wherever people call from browsers. See journal/browser.md.
	flags.IntVar(&r.Web.Seats, "browsers", 0, "the most `parties` in browsers, which cost more than others")
	flags.Uint16Var(&r.Web.Port, "web-port", 7501, "the `port` for browsers, UDP and TCP, at --listen's address")
	flags.StringVar(&r.Web.Host, "web-host", "", "the `name` on the public certificate")
	publicFlags(flags, &f.Public)
	flags.StringVar((*string)(&f.Path), "path", "", "the `way` to forward: kernel, portable or plain (default kernel where it is allowed)")
	// This is off because it opens a port with no TLS. Give it a private address wherever the relay is monitored or drained. There is no gain to
	// measure. See journal/operations.md.
	flags.StringVar(&f.metrics, "metrics", "", "`host:port` for /metrics, /healthz, /readyz and harborline drain")
	// Where no relay vouched, calls had 8.17% bad seconds for 7.50%, and some across an ocean played nothing. It is off because a false word makes
	// frames play late. Give it only where something else than chronyd or ntpd keeps the date. See journal/bugs/relays-clocks.md.
	flags.DurationVar(&f.ClockWithin, "clock-within", 0, "vouch that this machine's date is never further off, in place of chronyd or ntpd; if it is, frames can play late")
	// This lets calls open their next path before the relay goes. It is off so that SIGTERM ends a relay at once, as a terminal expects; give it
	// under a service manager, as deploy/ does. The gain over a failover was not measured. journal/paths.md has a drain's figures.
	flags.DurationVar(&f.grace, "grace", 0, "how long to wait for the calls to leave after SIGTERM")
	if adapt != nil {
		adapt(cmd, &f.Config)
	}
	return cmd
}

// resolve checks the flags, and loads what they name.
func (f *relayFlags) resolve(cmd *cobra.Command) (err error) {
	r := &f.Relay
	if !cmd.Flags().Changed("reserve") {
		r.Reserve = relay.DefaultReserve(r.Capacity)
	}
	if r.Features |= feature.Default | feature.Calm | feature.Legs; r.Squeezed != 0 {
		r.Features |= feature.Ceilings | feature.SoundMark
	}
	r.Budget.Bits, f.Undeclared = f.mbps*1e6, !cmd.Flags().Changed("capacity")
	switch {
	case r.ID == "" || len(r.ID) > wire.MaxName || len(r.Region) > wire.MaxName:
		return fmt.Errorf("--id is required, and it and --region may have at most %d bytes", wire.MaxName)
	case r.Capacity < 0 || r.Capacity > wire.MaxCapacity:
		return fmt.Errorf("--capacity must be from 0 to %d", wire.MaxCapacity)
	case r.Squeezed != 0 && f.Undeclared:
		return errors.New("--squeezed needs --capacity")
	case r.Squeezed != 0 && (r.Squeezed < r.Capacity || r.Squeezed > wire.MaxCapacity):
		return fmt.Errorf("--squeezed must be from --capacity to %d", wire.MaxCapacity)
	case r.Reserve < 0 || r.Reserve > r.Capacity:
		return errors.New("--reserve must be from 0 to --capacity")
	case f.ClockWithin < 0:
		return errors.New("--clock-within cannot be negative")
	case r.Web.Seats < 0:
		return errors.New("--browsers cannot be negative")
	case (r.Web.Host == "") != (f.Public.Cert == ""):
		return errors.New("--web-host and --web-cert go together")
	case !(0 < r.AddressShare && r.AddressShare <= 1):
		return errors.New("--address-share must be above 0, and at most 1")
	case !(min(r.Budget.Cores, r.Budget.Packets, r.Budget.Bits) >= 0):
		return errors.New("--capacity-cores, --capacity-pps and --capacity-mbps cannot be negative")
	case f.Path != "" && f.Path != server.Kernel && f.Path != server.Portable && f.Path != server.Plain:
		return errors.New("--path must be kernel, portable or plain")
	case !f.Listen.IsValid():
		return errors.New("--listen needs an ip:port")
	case f.Listen.Addr().IsUnspecified() && !r.Addr.IsValid():
		return fmt.Errorf("parties cannot send to %s: give their address for it with --advertise", f.Listen)
	case r.Addr6.IsValid() && f.Listen.Addr() != netip.IPv6Unspecified():
		return fmt.Errorf("--advertise6 needs --listen [::]:%d, which takes both families", f.Listen.Port())
	}
	if err := table.CheckAddr6(r.Addr, r.Addr6); err != nil {
		return fmt.Errorf("--advertise6: %w", err)
	}
	if f.url != "" {
		if f.Coordinators, err = client.ParseURL(f.url); err != nil {
			return fmt.Errorf("--url: %w", err)
		}
	}
	f.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	f.Keys, err = auth.Load(f.keys, auth.Relay)
	return err
}

func (f *relayFlags) run(cmd *cobra.Command) error {
	drain := make(chan os.Signal, 1)
	signal.Notify(drain, syscall.SIGUSR1)
	if err := f.resolve(cmd); err != nil {
		return err
	}
	// Each core may have a worker for either port, and a busy one keeps its place in Go's scheduler. The third is for handshakes and TLS lanes.
	f.Cores = runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(3 * f.Cores)
	f.OwnsProcess = true
	s, err := server.Listen(f.Config)
	if err != nil {
		return err
	}
	var routes atomic.Value
	routes.Store(s.Admin())
	if f.metrics != "" {
		listener, err := net.Listen("tcp", f.metrics)
		if err != nil {
			return fmt.Errorf("%w: choose another address with --metrics", err)
		}
		serve := func(w http.ResponseWriter, r *http.Request) { routes.Load().(http.Handler).ServeHTTP(w, r) }
		admin := &http.Server{Handler: http.HandlerFunc(serve), ReadTimeout: 5 * time.Second, WriteTimeout: 30 * time.Second}
		defer admin.Close()
		go admin.Serve(ports.ForOperators(listener))
	}
	for f.serve(cmd.Context(), s, drain); cmd.Context().Err() == nil; f.serve(cmd.Context(), s, drain) {
		if s, err = s.Again(); err != nil {
			return err
		}
		routes.Store(s.Admin())
	}
	return nil
}

// serve runs a relay until ctx has ended and its calls have had their grace, or until it must start again.
func (f *relayFlags) serve(ctx context.Context, s *server.Server, drain <-chan os.Signal) {
	running, stop := context.WithCancel(context.Background())
	go func() {
		for {
			select {
			case <-drain:
				s.Drain(true)
			case <-running.Done():
				return
			}
		}
	}()
	go func() {
		defer stop()
		if s.AwaitStep(ctx) {
			return
		}
		s.Drain(true)
		grace, cancel := context.WithTimeout(context.Background(), f.grace)
		defer cancel()
		s.WaitEmpty(grace)
	}()
	s.Run(running)
}
