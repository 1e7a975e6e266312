// Package telephone brings telephones into calls, through one SIP trunk. Each is a party of its own, with a token that the backend made for it.
//
// The gateway holds no key of the cluster's. It does hear the call, and so does the telephone network.
package telephone

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/netip"
	"sync"

	"github.com/emiago/sipgo/sip"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/telephone/line"
)

// leastSecret is the fewest characters of a secret that somebody could try to guess.
const leastSecret = 16

// Config says which cluster and which trunk a Gateway joins.
type Config struct {
	URL     string
	Options harborline.Options
	// Key is the bearer token of the backend's requests.
	Key string

	// Trunk is where calls are dialled. Its user, or else From, is who we are there, and its transport is the one that we listen by too.
	Trunk    sip.Uri
	Password string
	// From is the number that those who are dialled see.
	From string
	// Register tells the trunk where to send calls, for one that does not know our address.
	Register bool

	// Listen is for SIP, and Advertise the address that the trunk reaches it and the media by.
	Listen    netip.AddrPort
	Advertise netip.Addr
	// FirstPort and LastPort are for media.
	FirstPort, LastPort uint16
	// TLS has our certificate, and the roots that the trunk's is checked by.
	TLS *tls.Config

	// Calls may come from Accept, or from whoever shows DialInPassword by a digest.
	Accept         []netip.Prefix
	DialInPassword string
	// MostCalls is how many telephones may be on the line at once.
	MostCalls int
	Log       *slog.Logger
}

func (c Config) check() error {
	switch {
	case len(c.Key) < leastSecret:
		return errors.New("the backend's key needs 16 characters at least")
	case c.DialInPassword != "" && len(c.DialInPassword) < leastSecret:
		return errors.New("the password for dialling in needs 16 characters at least")
	case c.Trunk.Host == "":
		return errors.New("the trunk has no host")
	case !c.Advertise.IsValid() || c.Advertise.IsUnspecified():
		return errors.New("the trunk cannot send to every address: say which to advertise")
	case c.FirstPort == 0 || (int(c.LastPort)-int(c.FirstPort)+1)/2 < c.MostCalls:
		return errors.New("the range of ports for media needs two for each call")
	case c.MostCalls < 1:
		return errors.New("it must take one call at least")
	}
	return nil
}

func (c Config) takesCalls() bool { return len(c.Accept) > 0 || c.DialInPassword != "" }

// A Gateway is safe for concurrent use.
type Gateway struct {
	config Config
	agent  *agent
	legs   *legs
	// lines has room for MostCalls.
	lines chan struct{}

	ctx  context.Context
	stop context.CancelFunc
	// starting keeps running from growing once Close has begun.
	starting sync.Mutex
	running  sync.WaitGroup
}

// Start listens for SIP. The backend's API is Handler.
func Start(c Config) (g *Gateway, err error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	g = &Gateway{config: c, legs: newLegs(), lines: make(chan struct{}, c.MostCalls)}
	g.ctx, g.stop = context.WithCancel(context.Background())
	if g.agent, err = newAgent(c, g.answer); err != nil {
		g.stop()
		return nil, err
	}
	if c.Register {
		g.running.Go(func() { g.agent.keepRegistered(g.ctx) })
	}
	return g, nil
}

// Addr is where it takes SIP.
func (g *Gateway) Addr() netip.AddrPort { return g.agent.addr }

// Close hangs up every telephone, and waits for their reports.
func (g *Gateway) Close() {
	g.starting.Lock()
	g.stop()
	g.starting.Unlock()
	g.running.Wait()
	g.agent.close()
}

var errNoLine = errors.New("every line is in use")

// openLine takes one of the lines, until release. That frees it, and then waits for what is left to do in the call.
func (g *Gateway) openLine() (_ *line.Line, release func(rest func()), _ error) {
	g.starting.Lock()
	defer g.starting.Unlock()
	if len(g.lines) == cap(g.lines) || g.ctx.Err() != nil {
		return nil, nil, errNoLine
	}
	c := g.config
	l, err := line.Open(line.Config{Listen: c.Listen.Addr(), Advertise: c.Advertise, FirstPort: c.FirstPort, LastPort: c.LastPort, Secure: g.agent.transport == "tls"})
	if err != nil {
		return nil, nil, err
	}
	g.lines <- struct{}{}
	g.running.Add(1)
	return l, func(rest func()) {
		defer g.running.Done()
		l.Close()
		<-g.lines
		rest()
	}, nil
}

// An ending is why a telephone is no longer in its call. why is a word for programs.
type ending struct{ why, detail string }

func (e ending) Error() string { return e.why + ": " + e.detail }

var (
	hungUp    = ending{"hung_up", "the telephone hung up"}
	cancelled = ending{"cancelled", "the backend ended it"}
	stopped   = ending{"stopped", "the gateway was stopped"}
	noAnswer  = ending{"no_answer", "nobody answered"}
	noMedia   = ending{"lost", "no sound has come from the telephone for a minute"}
	leftAlone = ending{"alone", "nobody else is in the call"}
	expired   = ending{"expired", "the PIN has expired"}
)

// endingOf takes the cause of a context, or an error of the SDK's.
func endingOf(err error) ending {
	if e, ok := errors.AsType[ending](err); ok {
		return e
	} else if errors.Is(err, context.Canceled) {
		return stopped
	}
	for why, cause := range map[string]error{
		"removed": harborline.ErrRemoved, "call_ended": harborline.ErrCallEnded, "full": harborline.ErrFull, "in_use": harborline.ErrInUse,
		"replaced": harborline.ErrReplaced, "token_expired": harborline.ErrExpired, "token_refused": harborline.ErrRefused,
	} {
		if errors.Is(err, cause) {
			return ending{why, err.Error()}
		}
	}
	return ending{"failed", err.Error()}
}
