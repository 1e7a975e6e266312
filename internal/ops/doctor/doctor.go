// Package doctor tests a machine's networks against a cluster, with the sockets
// and the packets that a call uses, and says what the results mean. It takes no
// seat on any relay. Package precall does the measuring.
package doctor

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/endpoint/precall"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

const (
	// helloPatience allows for a satellite's handshake with a packet or two lost.
	helloPatience = 8 * time.Second
	// maxRelays leaves each about 40 of the small packets that are timed.
	maxRelays = 3
)

// Findings are what was measured.
type Findings struct {
	Coordinators []Coordinator `json:"coordinators"`
	// Relays is how many were tried, of those that a call would be offered.
	Relays int `json:"relays"`
	// Full says that none of those has a seat for a new call. Otherwise only relays that have one were tried.
	Full     bool      `json:"full,omitempty"`
	Networks []Network `json:"networks"`
	// Clocks says which of the relays that a call would be offered vouch for no time, if any.
	Clocks string `json:"clocks,omitempty"`
	// Failed has each step towards a server that did not work.
	Failed []string `json:"failed,omitempty"`
	steps  []transport.Step
}

// A Coordinator took Ms to connect and answer, or else gave an Error.
type Coordinator struct {
	Addr  string `json:"addr"`
	Ms    int64  `json:"ms"`
	Error string `json:"error,omitempty"`
	// NoPlace is why it could not start a call, though it answered.
	NoPlace string `json:"no_place,omitempty"`
	// Foreign says that it answered, but is not of the token's cluster.
	Foreign bool `json:"foreign,omitempty"`
}

// A Network is one of this machine's interfaces.
type Network struct {
	Name  string         `json:"name"`
	Local netip.AddrPort `json:"local"`
	Ways  []Way          `json:"ways"`
}

// A Way leads to a relay, or to a coordinator's address mirror.
type Way = precall.Way

// Examine takes a few seconds. It needs a join token, and fails only if that is refused or ctx ends.
func Examine(ctx context.Context, coordinators []string, token, region string) (Findings, error) {
	claims, err := auth.Peek(token)
	if err != nil {
		return Findings{}, err
	}
	var f Findings
	var welcome meet.Welcome
	access := &transport.Access{Networks: transport.AnyOf{}, Coordinators: coordinators}
	defer access.Names.Close()
	if f.Coordinators, welcome, err = greet(ctx, claims.Pin, access, token, region); err != nil {
		return f, err
	}
	f.Clocks = table.ClockAdvice(welcome.Relays)
	welcome.Relays, f.Full = withSeats(welcome.Relays)
	targets, err := targetsOf(access.Mirrors(), welcome)
	if err != nil {
		return f, err
	}
	f.Relays = min(len(welcome.Relays), maxRelays)
	interfaces := access.List()
	f.Networks = make([]Network, len(interfaces))
	var probing sync.WaitGroup
	for i, in := range interfaces {
		probing.Go(func() { f.Networks[i] = probe(ctx, in, claims, targets) })
	}
	probing.Wait()
	f.nameMirrors(access)
	f.steps = access.Tried.Steps()
	for _, step := range f.steps {
		if step.Err != nil {
			f.Failed = append(f.Failed, step.String())
		}
	}
	return f, ctx.Err()
}

// withSeats returns the relays that would seat a new call, or all of them if they are full.
func withSeats(relays []table.Entry) (_ []table.Entry, full bool) {
	open := slices.DeleteFunc(slices.Clone(relays), func(e table.Entry) bool { return e.Admits(table.NewCall) == 0 })
	if len(open) == 0 {
		return relays, len(relays) > 0
	}
	return open, false
}

// nameMirrors puts a real address in the place of each stand-in, so that coordinators on one host count as one.
func (f *Findings) nameMirrors(access *transport.Access) {
	for _, n := range f.Networks {
		for i, w := range n.Ways {
			if real := access.StandsFor(w.Addr); w.Relay == "" && len(real) > 0 {
				n.Ways[i].Addr = netip.AddrPortFrom(real[0], w.Addr.Port())
			}
		}
	}
}

// greet says Hello to every coordinator, and returns the Welcome with the most relays.
func greet(ctx context.Context, pin auth.Pin, access *transport.Access, token, region string) ([]Coordinator, meet.Welcome, error) {
	ctx, cancel := context.WithTimeout(ctx, helloPatience)
	defer cancel()
	c, addrs := client.New(pin, access.Dial), access.Coordinators
	defer c.Close()
	found, welcomes, errs := make([]Coordinator, len(addrs)), make([]meet.Welcome, len(addrs)), make([]error, len(addrs))
	var greeting sync.WaitGroup
	for i, addr := range addrs {
		greeting.Go(func() {
			began := time.Now()
			welcomes[i], errs[i] = c.Hello(ctx, addr, token, meet.Hello{Region: region, Trial: true})
			found[i] = Coordinator{Addr: addr, Ms: time.Since(began).Milliseconds(), NoPlace: welcomes[i].NoPlace, Foreign: errors.Is(errs[i], auth.ErrForeign)}
			if errors.Is(errs[i], context.DeadlineExceeded) {
				found[i].Error = "no answer"
			} else if errs[i] != nil {
				found[i].Error = errs[i].Error()
			}
		})
	}
	greeting.Wait()
	if refused := slices.IndexFunc(errs, client.Final); refused >= 0 && !slices.Contains(errs, nil) {
		return nil, meet.Welcome{}, errs[refused]
	}
	return found, slices.MaxFunc(welcomes, func(a, b meet.Welcome) int { return len(a.Relays) - len(b.Relays) }), nil
}

func targetsOf(mirrors []netip.AddrPort, w meet.Welcome) (targets []precall.Target, err error) {
	for _, e := range w.Relays[:min(len(w.Relays), maxRelays)] {
		bearer, err := ticket.NewBearer(w.Ticket, w.Secret, e.ID, 0)
		if err != nil {
			return nil, err
		}
		for _, tls := range []bool{false, true} {
			targets = append(targets, precall.Target{Way: Way{Relay: e.ID, Addr: e.Addr, Addr6: e.Addr6, TLS: tls}, Bearer: &bearer, Gauges: e.Features.Has(feature.Legs)})
		}
	}
	for _, addr := range mirrors {
		targets = append(targets, precall.Target{Way: Way{Addr: addr}})
	}
	return targets, nil
}
