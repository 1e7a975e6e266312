package coordinator

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/admission"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAClientThatHasGoneIsToldFromOneThatWaits(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	party, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	ours, err := l.Accept()
	must(t, err)
	defer ours.Close()
	if hasGone(ours) {
		t.Error("one that waits has gone")
	}
	party.Close()
	if ours.Read(make([]byte, 1)); !hasGone(ours) {
		t.Error("one that has closed is still there")
	}
}

func TestAHerdIsOfferedNoWatches(t *testing.T) {
	d := newListener(100)
	for range 50 {
		d.inside[new(net.TCPConn)] = new(visit)
	}
	if d.roomy() {
		t.Error("a door that is half full of newcomers has room for watches")
	}
}

func idleQueue() *admission.Queue {
	return admission.New(admission.Config{Turns: 1, Round: func(admission.Rank, bool) {}})
}

func TestAHelloDoesNotWaitBehindAHerdsHandshakes(t *testing.T) {
	requests := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "requests"}, []string{"route", "result"})
	s := &server{cell: new(cell.Cell), listener: newListener(64), queue: idleQueue(), metrics: &metrics{requests: requests}}
	ctx := s.listener.enter(t.Context(), &connFrom{})
	must(t, shakeHands(ctx, s, client.HelloProtocol))
	v := visitOf(ctx)
	var got []admission.Rank
	for _, h := range []meet.Hello{{Trial: true, Scout: true}, {}, {}, {Place: []byte("place")}, {Left: true}} {
		got = append(got, rankOf(v, h))
	}
	// A connection that carries many newcomers has had the turn of only one.
	if want := []admission.Rank{admission.Newcomer, admission.UnderWay, admission.Newcomer, admission.UnderWay, admission.UnderWay}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// After an outage, every party that had something to say comes at once. One that is refused closes its connection.
func TestAHerdThatReturnsSpendsNoHandshakeInVain(t *testing.T) {
	for protocol, rank := range map[string]admission.Rank{"placed": admission.UnderWay, "harborline-report": admission.Report} {
		synctest.Test(t, func(t *testing.T) {
			const herd, round = 300, 10 * time.Millisecond
			requests := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "requests"}, []string{"route", "result"})
			s := &server{listener: newListener(4 * herd), metrics: &metrics{requests: requests}}
			s.queue = admission.New(admission.Config{Turns: 1, Round: func(admission.Rank, bool) { time.Sleep(round) }})
			var handshakes atomic.Int64
			try := func(from netip.Addr) (comeBack time.Duration) {
				ctx := context.WithValue(t.Context(), visitKey{}, &visit{from: from})
				if refused, ok := shakeHands(ctx, s, protocol).(admission.Refusal); ok {
					return refused.ComeBack
				}
				handshakes.Add(1)
				time.Sleep(5 * round) // a round trip
				if refused := s.awaitTurn(new(http.Request).WithContext(ctx), rank, 0); refused != nil {
					return time.Duration(refused.ComeBackMs) * time.Millisecond
				}
				return 0
			}
			var parties sync.WaitGroup
			began := time.Now()
			for n := range herd {
				parties.Go(func() {
					from := netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)})
					for wait := time.Duration(1+n) * round / 5; wait > 0; wait = try(from) {
						time.Sleep(wait)
					}
				})
			}
			if parties.Wait(); handshakes.Load() != herd {
				t.Errorf("%d of the rank %v took %d handshakes, and %v", herd, rank, handshakes.Load(), time.Since(began))
			}
		})
	}
}

// shakeHands returns what came of a handshake's wait for its turn. It then finds no certificate.
func shakeHands(ctx context.Context, s *server, protocol string) (err error) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go tls.Client(theirs, &tls.Config{ServerName: "coordinator", NextProtos: []string{protocol}, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	tls.Server(ours, &tls.Config{GetConfigForClient: func(h *tls.ClientHelloInfo) (*tls.Config, error) {
		_, err = s.handshakes(admission.Urgent)(h)
		return nil, err
	}}).HandshakeContext(ctx)
	return err
}

// stalled serves Hellos behind a queue whose one turn lasts until the test ends.
func stalled(t *testing.T) (*server, *site) {
	site := newSite(t, 1, time.Hour)
	c := site.configs[0]
	s := &server{cell: newCell(c), keys: c.Keys, listener: newListener(1000), limits: newLimits(), log: c.Log}
	s.queue = admission.New(admission.Config{Turns: 1, Round: func(rank admission.Rank, _ bool) {
		if rank == admission.Listing {
			<-t.Context().Done()
		}
	}})
	s.metrics = &metrics{requests: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "requests"}, []string{"route", "result"})}
	go s.queue.Pass(t.Context(), admission.Request{Rank: admission.Listing})
	l, err := net.Listen("tcp", site.addr)
	must(t, err)
	api := s.newAPI(http.NotFoundHandler(), c.Keys.ServerTLS(), admission.Urgent)
	t.Cleanup(func() { api.Close() })
	go api.ServeTLS(s.listener.guard(l), "", "")
	return s, site
}

func TestAPartyIsToldWhenToComeBackBeforeAnyHandshake(t *testing.T) {
	need.TimeOrCI(t)
	s, site := stalled(t)
	for range 200 { // which books 10 s of newcomers' turns
		s.queue.Refuse(admission.Newcomer)
	}
	say := func(h meet.Hello) <-chan error {
		g, told := client.NewGreeting(t.Context(), new(sync.WaitGroup), site.keys.Pin, site.addr, new(net.Dialer).DialContext), make(chan error, 1)
		t.Cleanup(g.Close)
		g.Hello("", h, false, func(_ meet.Welcome, err error) { told <- err })
		return told
	}
	newcomer, placed := say(meet.Hello{}), say(meet.Hello{Place: []byte("place")})
	if _, err := site.Status(t.Context(), site.addr); !client.Final(err) {
		t.Errorf("an operator got no handshake: %v", err)
	}
	_, earlier := client.ForHellos(site.keys.Pin, nil).Hello(t.Context(), site.addr, "", meet.Hello{})
	if client.Hint(earlier) < time.Second || client.ComeBack(earlier) != 0 {
		t.Errorf("a party of an earlier release got %v", earlier)
	}
	if first, second := client.ComeBack(<-placed), client.ComeBack(<-newcomer); first == 0 || first > time.Second || second < time.Second {
		t.Errorf("a party with a place is to come back in %v, and a newcomer in %v", first, second)
	}
}

func TestACoordinatorWhoseLockIsJammedIsNotReady(t *testing.T) {
	need.TimeOrCI(t)
	s := &server{cell: newCell(newSite(t, 1, time.Hour).configs[0]), queue: idleQueue()}
	must(t, s.jam())
	var party sync.WaitGroup
	s.cell.With(func(*registrar.Registrar, time.Duration) {
		party.Go(func() { s.cell.Trial("c1", time.Hour) })
		for s.cell.Backlog().Oldest <= jammedAfter {
			time.Sleep(jammedAfter / 10)
		}
		if err := s.whyNoCalls(); err == nil || !strings.Contains(err.Error(), "jammed") {
			t.Errorf("it says %v", err)
		}
	})
	party.Wait()
	must(t, s.jam())
}

// None of these ranks needs a token to be claimed.
func TestOneAddressCannotMakeACoordinatorUnreadyThoughManyCan(t *testing.T) {
	for _, rank := range []admission.Rank{admission.Urgent, admission.UnderWay, admission.Returning} {
		for addresses, jammed := range map[int]bool{1: false, 200: true} {
			synctest.Test(t, func(t *testing.T) {
				const round = 10 * time.Millisecond
				s := &server{cell: new(cell.Cell), queue: admission.New(admission.Config{Turns: 1, Round: func(admission.Rank, bool) { time.Sleep(round) }})}
				var flood sync.WaitGroup
				defer flood.Wait()
				for n, began := 0, time.Now(); time.Since(began) < 2*refusingFor; n++ {
					from := netip.AddrFrom4([4]byte{192, 0, 2, byte(n % addresses)})
					flood.Go(func() { s.queue.Pass(t.Context(), admission.Request{Rank: rank, From: from}) })
					time.Sleep(round / 5)
				}
				if err := s.jam(); (err != nil) != jammed {
					t.Errorf("with a flood of the rank %v from %d addresses, it says %v", rank, addresses, err)
				}
			})
		}
	}
}

func TestTheKernelsQueueIsShortWhateverTheSystemAllows(t *testing.T) {
	need.That(t, runtime.GOOS == "linux", "a full queue that drops SYNs")
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer newListener(leastBacklog).guard(l).Close()
	for range leastBacklog + 10 {
		conn, err := net.DialTimeout("tcp", l.Addr().String(), 500*time.Millisecond)
		if err != nil {
			return
		}
		defer conn.Close()
	}
	t.Error("they all wait there")
}
