// Package throng lives the whole life of many parties toward real coordinators, with the SDK's own signalling and client.
//
// A Site has what one process's parties share. Each party has a Line, which carries its Hellos, watches and report, and
// if it is no whole endpoint, a Stay, which writes its Hellos. A Receiver takes the webhooks, and Judge holds them against what happened.
// A Crowd plays calls with those alone: it sends no media, and stands in for the relays.
package throng

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/feature"
)

// tokenLife outlasts any run.
const tokenLife = 12 * time.Hour

// wideLoopback says that all of 127/8 is this machine's.
const wideLoopback = runtime.GOOS == "linux"

// Config says which cluster to call.
type Config struct {
	// Coordinators are those of every cell.
	Coordinators []string
	// AnyCell is the share of parties and DELETEs that go to a cell at random, and not to their call's.
	AnyCell float64
	// Keys are the whole key folder's, which sign tokens.
	Keys *auth.Keys `json:"-"`
	// Browsers is the share of parties that cannot watch by UDP.
	Browsers float64
	// Web, if set, has each coordinator's address for browsers, with TLS. Those parties then call there, as pages do.
	// Otherwise they pass for the SDK until they send a request.
	Web []string
	// Features are those that its parties offer.
	Features feature.Set
}

// A Site is safe for concurrent use.
type Site struct {
	*Backend
	// These count TCP connections, Hellos that were answered, and watches by UDP that were.
	Connections, Hellos, Watches atomic.Int64

	config  Config
	began   time.Time
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	mirrors []netip.AddrPort
	sockets []*socket
	// shared carry the Hellos that set up calls which are to be under way already.
	shared [4]*client.Client

	logbook  logbook
	failures sync.Map // of an *atomic.Int64 for each reason
}

// Open returns a Site, which must be closed.
func Open(c Config) (*Site, error) {
	backend, err := NewBackend(c)
	if err != nil {
		return nil, err
	}
	s := &Site{Backend: backend, config: c, began: time.Now()}
	s.ctx, s.stop = context.WithCancel(context.Background())
	for i := range s.shared {
		s.shared[i] = client.ForHellos(c.Keys.Pin, nil)
	}
	if err := s.listen(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close silences every Line, as a crash would.
func (s *Site) Close() {
	s.stop()
	s.Backend.Close()
	for _, c := range s.shared {
		c.End()
	}
	for _, k := range s.sockets {
		k.conn.Close()
	}
}

func (s *Site) now() time.Duration { return time.Since(s.began) }

// dialer gives a party on loopback an address of its own, since coordinators ration by address.
func (s *Site) dialer() client.Dialer {
	from := [4]byte{127, byte(1 + rand.N(254)), byte(rand.N(256)), byte(1 + rand.N(254))}
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		d := net.Dialer{KeepAlive: -1}
		if to := s.mirrors[0].Addr(); wideLoopback && to.IsLoopback() && to.Is4() {
			d.LocalAddr = &net.TCPAddr{IP: from[:]}
		}
		s.Connections.Add(1)
		return d.DialContext(ctx, network, addr)
	}
}

func (s *Site) failed(err error) {
	why := "connection"
	if e, ok := errors.AsType[*client.Error](err); ok {
		why = cmp.Or(e.Reason, "busy")
	} else if client.Hint(err) > 0 {
		why = "handshake_refused"
	} else if errors.Is(err, syscall.EMFILE) {
		why = "load_out_of_files"
	}
	n, _ := s.failures.LoadOrStore(why, new(atomic.Int64))
	n.(*atomic.Int64).Add(1)
}

// Failures counts the Hellos that had no Welcome, by reason.
func (s *Site) Failures() map[string]int {
	all := map[string]int{}
	for why, n := range s.failures.Range {
		all[why.(string)] = int(n.(*atomic.Int64).Load())
	}
	return all
}
