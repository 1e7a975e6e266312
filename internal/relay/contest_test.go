package relay

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Twelve devices contest four slots from goroutines of their own: they join, send and leave, while the relay ticks.
func TestASeatIsCountedWhoeverContestsItsSlotsAtOnce(t *testing.T) {
	r := New(epoch, Config{ID: "a", Capacity: 6, Keys: []ticket.RelayKey{fleet.For("a")}})
	var clock atomic.Int64
	now := func() time.Duration { return epoch + time.Duration(clock.Add(int64(5*time.Millisecond))) }
	var seated atomic.Bool
	var all sync.WaitGroup
	for n := range byte(12) {
		c, draw := (&rig{addrs: uint32(n)}).granted(n+1, n+1, wire.Slot(n%4)), rand.New(rand.NewPCG(uint64(n), 1))
		all.Go(func() {
			for range 1000 {
				m := wire.Join{Cookie: r.verifier.Load().Cookie(now(), c.peer.Addr, false), Priority: wire.Failover}
				for _, packet := range [][]byte{c.request(m), c.request(wire.Ping{}), c.sealed(wire.Media, 100, 0xffff), c.request(wire.Leave{})}[:1+draw.IntN(4)] {
					r.Receive(now(), c.peer, packet, func(Peer, []byte) {})
				}
				if r.Load().Calls > 0 {
					seated.Store(true)
				}
				if n == 0 {
					r.Tick(now(), func(Peer, []byte) {})
				}
			}
		})
	}
	all.Wait()
	if r.Tick(now()+time.Minute, func(Peer, []byte) {}); r.Load().Calls != 0 || !seated.Load() {
		t.Errorf("%d seats are left, and one was ever taken: %v", r.Load().Calls, seated.Load())
	}
}

// Ten devices contest four slots, send to every lane, and are removed one by one. All ask for their slots back, and each packet is sent twice.
func TestNothingIsCarriedTwiceOrToOrFromOneThatWasRemoved(t *testing.T) {
	carried := 0
	for seed := range uint64(8) {
		r, draw := newRig(t, Config{Capacity: 40}), rand.New(rand.NewPCG(seed, 2))
		var all [10]*caller
		var removed [10]bool
		for n := range all {
			all[n] = r.granted(byte(n+1), byte(n+1), wire.Slot(n%4))
		}
		for step := range 80 {
			n := draw.IntN(10)
			all[n].join(wire.Failover)
			all[draw.IntN(10)].join(wire.Failover)
			if r.wait(100 * time.Millisecond); step > 30 && step%6 == 0 {
				removed[n] = true
				r.Void(r.now, []meet.Notification{{Seat: 1, Void: []ticket.Token{{Party: uint32(n + 1), Issued: 1}}}})
			}
			for n, a := range all {
				for _, b := range all {
					b.take()
				}
				packet := a.sealed(wire.Media, 100, ^wire.Mask(0))
				r.deliver(a.peer, slices.Clone(packet))
				r.deliver(a.peer, packet)
				for m, b := range all {
					got, most := len(b.take()), 1
					if m == n {
						continue
					} else if removed[n] || removed[m] {
						most = 0
					}
					if carried += got; got > most {
						t.Fatalf("seed %d: %d got %d from %d, and those removed are %v", seed, m+1, got, n+1, removed)
					}
				}
			}
		}
	}
	if carried == 0 {
		t.Error("the test shows nothing")
	}
}
