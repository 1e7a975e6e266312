package telephone

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/emiago/sipgo"
	"github.com/emiago/sipgo/sip"
	"golang.org/x/net/netutil"

	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	sdpType = "application/sdp"
	// mostConnections bounds those by TCP or TLS.
	mostConnections = 1024
	// registerFor is asked of the trunk, and registerAgain is the wait after a failure.
	registerFor, registerAgain = 5 * time.Minute, 10 * time.Second
)

// Anybody can make the library complain, and it would quote what they sent.
func init() { sip.SetDefaultLogger(slog.New(slog.DiscardHandler)) }

// An agent speaks SIP, by the trunk's transport.
type agent struct {
	config    Config
	transport string
	addr      netip.AddrPort
	ua        *sipgo.UserAgent
	dialogs   sipgo.DialogUA
	listener  io.Closer
	guard     *guard
	// byID has each *dialog.
	byID sync.Map
}

// TransportOf returns "udp", "tcp" or "tls".
func TransportOf(trunk sip.Uri) (string, error) {
	transport := strings.ToLower(trunk.UriParams.GetOr("transport", "udp"))
	if trunk.IsEncrypted() {
		transport = "tls"
	}
	if transport != "udp" && transport != "tcp" && transport != "tls" {
		return "", fmt.Errorf("the trunk's transport is %q: it can be udp, tcp or tls", transport)
	}
	return transport, nil
}

// newAgent gives answer each call that may come in.
func newAgent(c Config, answer sipgo.RequestHandler) (a *agent, err error) {
	a = &agent{config: c, guard: newGuard(c)}
	if a.transport, err = TransportOf(c.Trunk); err != nil {
		return nil, err
	}
	a.ua, err = sipgo.NewUA(sipgo.WithUserAgent("harborline"), sipgo.WithUserAgenTLSConfig(c.TLS))
	if err != nil {
		return nil, err
	}
	server, err := sipgo.NewServer(a.ua)
	if err != nil {
		return nil, errors.Join(err, a.ua.Close())
	}
	serve, err := a.listen(server)
	if err != nil {
		return nil, errors.Join(err, a.ua.Close())
	}
	options := []sipgo.ClientOption{sipgo.WithClientHostname(c.Advertise.String()), sipgo.WithClientPort(int(a.addr.Port())), sipgo.WithClientNAT()}
	if a.transport == "udp" {
		options = append(options, sipgo.WithClientConnectionAddr(a.addr.String()))
	}
	if a.dialogs.Client, err = sipgo.NewClient(a.ua, options...); err != nil {
		a.close()
		return nil, err
	}
	a.dialogs.ContactHDR.Address = sip.Uri{Scheme: "sip", User: a.user(), Host: c.Advertise.String(), Port: int(a.addr.Port())}
	a.dialogs.ContactHDR.Address.UriParams.Add("transport", a.transport)
	a.dialogs.RewriteContact = true
	a.route(server, answer)
	go serve()
	for !a.canSend() {
		time.Sleep(time.Millisecond)
	}
	return a, nil
}

// canSend is false at first, since the library sends by UDP only from a socket that it has begun to read.
func (a *agent) canSend() bool {
	_, err := a.ua.TransportLayer().GetConnection("udp", a.addr.String())
	return a.transport != "udp" || err == nil
}

func (a *agent) listen(server *sipgo.Server) (serve func() error, _ error) {
	if a.transport == "udp" {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(a.config.Listen))
		if err != nil {
			return nil, err
		}
		a.listener, a.addr = conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()
		return func() error { return server.ServeUDP(conn) }, nil
	}
	certified := a.config.TLS != nil && len(a.config.TLS.Certificates) > 0
	isCalled := a.config.takesCalls() && !a.config.Register
	if a.transport == "tls" && isCalled && !certified {
		return nil, errors.New("to take calls by TLS, it needs a certificate, or to register")
	}
	tcp, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(a.config.Listen))
	if err != nil {
		return nil, err
	}
	a.listener, a.addr = tcp, tcp.Addr().(*net.TCPAddr).AddrPort()
	limited := netutil.LimitListener(guarded{tcp, a.guard}, mostConnections)
	if a.transport == "tcp" {
		return func() error { return server.ServeTCP(limited) }, nil
	}
	return func() error { return server.ServeTLS(tls.NewListener(limited, cmp.Or(a.config.TLS, new(tls.Config)))) }, nil
}

func (a *agent) close() {
	a.listener.Close()
	a.ua.Close()
}

// user is who we are to the trunk, and from who to those that we dial.
func (a *agent) user() string { return cmp.Or(a.config.Trunk.User, a.config.From, "harborline") }
func (a *agent) from() string { return cmp.Or(a.config.From, a.user()) }

// request is to a user at the trunk.
func (a *agent) request(method sip.RequestMethod, to, from string) *sip.Request {
	target := *a.config.Trunk.Clone()
	target.User, target.Password = to, ""
	req := sip.NewRequest(method, target)
	sender := &sip.FromHeader{Address: sip.Uri{Scheme: target.Scheme, User: from, Host: target.Host}}
	sender.Params.Add("tag", sip.GenerateTagN(16))
	req.AppendHeader(sender)
	req.SetTransport(strings.ToUpper(a.transport))
	return req
}

func (a *agent) keepRegistered(ctx context.Context) {
	req := a.request(sip.REGISTER, "", a.user())
	req.AppendHeader(&sip.ToHeader{Address: req.From().Address})
	req.AppendHeader(a.dialogs.ContactHDR.Clone())
	req.AppendHeader(sip.NewHeader("Expires", strconv.Itoa(int(registerFor.Seconds()))))
	for next, registered := time.Duration(0), false; wait.For(ctx, next); {
		granted, err := a.register(ctx, req)
		if err != nil && ctx.Err() == nil {
			a.config.Log.Warn("not registered at the trunk, so calls may not come in", "err", err)
		} else if err == nil && !registered {
			a.config.Log.Info("registered at the trunk")
		}
		next, registered = max(granted/2, registerAgain), err == nil
	}
}

// register sends the request again, as the next of its series.
func (a *agent) register(ctx context.Context, req *sip.Request) (granted time.Duration, _ error) {
	for _, header := range []string{"Via", "Authorization", "Proxy-Authorization"} {
		req.RemoveHeader(header)
	}
	if cseq := req.CSeq(); cseq != nil {
		cseq.SeqNo++
	}
	res, err := a.dialogs.Client.Do(ctx, req)
	if err == nil && (res.StatusCode == sip.StatusUnauthorized || res.StatusCode == sip.StatusProxyAuthRequired) {
		res, err = a.dialogs.Client.DoDigestAuth(ctx, req, res, sipgo.DigestAuth{Username: a.user(), Password: a.config.Password})
	}
	if err != nil {
		return 0, err
	} else if !res.IsSuccess() {
		return 0, fmt.Errorf("the trunk said %d %.80s", res.StatusCode, res.Reason)
	}
	var says []string
	if h := res.GetHeader("Expires"); h != nil {
		says = append(says, h.Value())
	}
	if contact := res.Contact(); contact != nil {
		says = append(says, contact.Params.GetOr("expires", ""))
	}
	granted = registerFor
	for _, text := range says {
		if seconds, err := strconv.ParseUint(text, 10, 16); err == nil {
			granted = min(granted, time.Duration(seconds)*time.Second)
		}
	}
	return granted, nil
}

func sourceOf(m sip.Message) netip.Addr {
	addr, _ := netip.ParseAddrPort(m.Source())
	return addr.Addr().Unmap()
}

func respond(req *sip.Request, tx sip.ServerTransaction, status int, reason string, headers ...sip.Header) {
	res := sip.NewResponseFromRequest(req, status, reason, nil)
	for _, h := range headers {
		res.AppendHeader(h)
	}
	_ = tx.Respond(res) // the far end asks again
}
