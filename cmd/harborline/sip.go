package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/spf13/cobra"

	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/telephone"
)

type sipFlags struct {
	telephone.Config
	trunk, ports, cert, key, roots string
	api                            netip.AddrPort
	accept                         []string
}

func init() {
	var f sipFlags
	cmd := &cobra.Command{
		Use:   "sip --trunk URI",
		Short: "Let telephones join calls, through a SIP trunk",
		Long: "Sip dials a number into a call for the backend, and lets a caller dial in with a PIN. See docs/telephone.md.\n" +
			"The backend's key goes in HARBORLINE_SIP_KEY, the trunk's password in HARBORLINE_SIP_PASSWORD, and one for callers\n" +
			"outside --accept in HARBORLINE_SIP_DIAL_IN_PASSWORD. An end-to-end secret goes in HARBORLINE_SECRET.",
		Example: "  harborline sip --trunk 'sip:clinic@trunk.example;transport=tls' --listen 0.0.0.0:5061 --advertise 203.0.113.7",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	cli.URLFlag(flags, &f.URL)
	optionFlags(flags, &f.Options)
	flags.StringVar(&f.trunk, "trunk", "", "the trunk's `URI`, with our user there; with transport=tls, the sound must be SRTP")
	flags.StringVar(&f.From, "from", "", "the `number` that those who are dialled see (default the trunk's user)")
	// This is off because most trunks are given a fixed address, and some refuse a REGISTER. There is no gain to measure. See journal/telephone.md.
	flags.BoolVar(&f.Register, "register", false, "tell the trunk where to send calls")
	flags.StringSliceVar(&f.accept, "accept", nil, "the `addresses` or prefixes that calls may come from, as the trunk publishes them")
	flags.TextVar(&f.Listen, "listen", netip.MustParseAddrPort("127.0.0.1:5060"), "`ip:port` for SIP; media uses the same address")
	flags.TextVar(&f.Advertise, "advertise", netip.Addr{}, "the `address` that the trunk reaches this machine by, if not --listen's")
	flags.StringVar(&f.ports, "media-ports", "20000-21999", "the `range` of UDP ports for sound")
	flags.IntVar(&f.MostCalls, "calls", 100, "the most `telephones` at once")
	flags.TextVar(&f.api, "api", netip.MustParseAddrPort("127.0.0.1:7490"), "`ip:port` for the backend, by HTTPS unless it is loopback")
	flags.StringVar(&f.cert, "cert", "", "the PEM `file` of this machine's certificate, for SIP over TLS and for --api")
	flags.StringVar(&f.key, "key", "", "the PEM `file` of its key")
	flags.StringVar(&f.roots, "trunk-ca", "", "the PEM `file` of the CAs that vouch for the trunk (default the system's)")
	cmd.MarkFlagRequired("trunk")
	root.AddCommand(cmd)
}

func (f *sipFlags) resolve() error {
	f.Key, f.Password, f.DialInPassword = os.Getenv("HARBORLINE_SIP_KEY"), os.Getenv("HARBORLINE_SIP_PASSWORD"), os.Getenv("HARBORLINE_SIP_DIAL_IN_PASSWORD")
	f.Options.Secret = []byte(os.Getenv("HARBORLINE_SECRET"))
	if !f.Advertise.IsValid() {
		f.Advertise = f.Listen.Addr()
	}
	_, badURL := client.ParseURL(f.URL)
	_, badPorts := fmt.Sscanf(f.ports+"\n", "%d-%d\n", &f.FirstPort, &f.LastPort)
	switch {
	case badURL != nil:
		return badURL
	case f.Key == "":
		return errors.New("put a secret of 16 characters or more in HARBORLINE_SIP_KEY, and give the backend the same")
	case !strings.HasPrefix(f.trunk, "sip") || sip.ParseUri(f.trunk, &f.Trunk) != nil:
		return errors.New("--trunk must be a URI, such as sip:user@trunk.example:5060")
	case f.Trunk.Password != "":
		return errors.New("put the trunk's password in HARBORLINE_SIP_PASSWORD, where other users cannot read it")
	case badPorts != nil:
		return fmt.Errorf("--media-ports is %q: give two ports, as in 20000-21999", f.ports)
	case !f.api.Addr().IsLoopback() && f.cert == "":
		return errors.New("--api carries tokens, so beyond loopback it needs --cert and --key")
	}
	for _, text := range f.accept {
		prefix, err := netip.ParsePrefix(text)
		if addr, notOne := netip.ParseAddr(text); notOne == nil {
			prefix, err = addr.Prefix(addr.BitLen())
		}
		if err != nil {
			return fmt.Errorf("--accept has %q: give addresses or prefixes, such as 192.0.2.0/24", text)
		}
		f.Accept = append(f.Accept, prefix)
	}
	return f.loadTLS()
}

func (f *sipFlags) loadTLS() error {
	f.TLS = new(tls.Config)
	if f.cert != "" || f.key != "" {
		pair, err := tls.LoadX509KeyPair(f.cert, f.key)
		if err != nil {
			return fmt.Errorf("--cert and --key: %w", err)
		}
		f.TLS.Certificates = []tls.Certificate{pair}
	}
	if f.roots == "" {
		return nil
	}
	pem, err := os.ReadFile(f.roots)
	if f.TLS.RootCAs = x509.NewCertPool(); err == nil && !f.TLS.RootCAs.AppendCertsFromPEM(pem) {
		err = fmt.Errorf("%s has no certificate in PEM", f.roots)
	}
	return err
}

func (f *sipFlags) run(cmd *cobra.Command) error {
	if err := f.resolve(); err != nil {
		return err
	}
	f.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	listener, err := net.Listen("tcp", f.api.String())
	if err != nil {
		return fmt.Errorf("--api: %w", err)
	}
	defer listener.Close()
	if !f.api.Addr().IsLoopback() {
		listener = tls.NewListener(listener, f.TLS)
	}
	g, err := telephone.Start(f.Config)
	if err != nil {
		return err
	}
	defer g.Close()
	go gateway.Resubmit(cmd.Context(), f.Options.Outbox, 15*time.Second)
	server := &http.Server{Handler: g.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(cmd.Context(), func() { server.Close() })()
	f.Log.Info("the gateway is up", "sip", g.Addr(), "api", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
