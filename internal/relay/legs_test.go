package relay

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// gauge sends a Gauge, and returns the size of each reply.
func (c *caller) gauge(m wire.Gauge) (sizes []int, why Drop) {
	c.take()
	why = c.deliver(c.peer, c.request(m))
	for _, packet := range c.take() {
		if _, reply, err := c.bearer.Reply(packet); err != nil || reply.Type() != wire.TypeGaugeReply {
			c.t.Fatalf("a Gauge got %#v (%v)", reply, err)
		}
		sizes = append(sizes, len(packet))
	}
	return sizes, why
}

func TestAGaugeNeedsNoSeatAndGetsNoMoreThanItSent(t *testing.T) {
	const ipv6Headers = 48
	r := newRig(t, Config{Capacity: 100, Features: feature.Legs})
	c := r.caller(1, 0)
	cookie := c.ping().Cookie
	for size := 0; size <= wire.MaxDatagram; size += 7 {
		r.wait(100 * time.Millisecond)
		m := wire.Gauge{Cookie: cookie, Size: size, Echo: true}
		sizes, _ := c.gauge(m)
		sent, got := len(c.request(m))+ipv6Headers, 0
		for _, n := range sizes {
			got += n + ipv6Headers
		}
		if got == 0 || got > sent || size > 200 && got < sent {
			t.Fatalf("%d bytes got %v", sent, sizes)
		}
	}
	if sizes, _ := c.gauge(wire.Gauge{Cookie: cookie, Size: 1000}); len(sizes) != 1 || sizes[0] != wire.LeastGaugeReply {
		t.Errorf("one that asked for no echo got %v", sizes)
	}
	if calls := r.Load().Calls; calls != 0 {
		t.Errorf("%d seats were taken", calls)
	}
}

func TestAGaugeIsAnsweredOnlyAtAProvenAddressAndWithATicket(t *testing.T) {
	r := newRig(t, Config{Capacity: 100, Features: feature.Legs})
	c := r.caller(1, 0)
	m := wire.Gauge{Cookie: c.ping().Cookie, Size: 1000, Echo: true}
	forged := c.request(m)
	forged[len(forged)/2] ^= 1
	if why := c.deliver(c.peer, forged); why != Forged || len(c.take()) > 0 {
		t.Errorf("one with a wrong MAC: %v", why)
	}
	c.peer = r.newPeer()
	if sizes, why := c.gauge(m); why != Unproven || sizes != nil {
		t.Errorf("one from another address: %v, and replies of %v", why, sizes)
	}
	c = newRig(t, Config{Capacity: 100}).caller(1, 0)
	if sizes, _ := c.gauge(wire.Gauge{Cookie: c.ping().Cookie}); sizes != nil {
		t.Errorf("a relay that does not offer them replied with %v", sizes)
	}
}

func TestACallThatSendsTooManyGaugesUsesUpOnlyItsOwnPart(t *testing.T) {
	r := newRig(t, Config{Capacity: 100, Features: feature.Legs})
	greedy, modest := r.caller(1, 0), r.caller(2, 0)
	m, bytes := wire.Gauge{Cookie: greedy.ping().Cookie, Size: wire.BaseDatagram, Echo: true}, 0
	for range 10_000 {
		r.now += time.Millisecond
		sizes, _ := greedy.gauge(m)
		for _, n := range sizes {
			bytes += n
		}
	}
	if most := echoRate * 15; bytes > most || bytes < most/2 {
		t.Errorf("it was sent %d bytes in 11 s, want up to %d", bytes, most)
	}
	if sizes, why := modest.gauge(wire.Gauge{Cookie: modest.ping().Cookie, Size: 1000}); sizes == nil {
		t.Errorf("another call's was dropped: %v", why)
	}
}

func TestARelayThatHasBegunToLoseMediaShedsGauges(t *testing.T) {
	r := newRig(t, Config{Capacity: 100, Features: feature.Legs})
	c := r.seated(1, 0)
	r.wait(2*time.Second, func() { r.Observe(r.now, 0.01, 0) }, func() { c.ping() })
	if sizes, why := c.gauge(wire.Gauge{Cookie: c.ping().Cookie, Size: 1000}); why != OverRate || sizes != nil {
		t.Errorf("%v, and replies of %v", why, sizes)
	}
	if m := c.ask(wire.Probe{}); m == nil {
		t.Error("a Probe was shed too")
	}
}
