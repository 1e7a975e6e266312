package precall_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/precall"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

const ms = time.Millisecond

// A pipe is one direction of a link: a shaper with a bucket, and then a delay.
type pipe struct {
	kbps, loss float64
	delay      time.Duration
	// free is when the shaper has passed all that it was given.
	free time.Duration
	// polices has it drop what a shaper would hold back.
	polices bool
}

// never is when a packet that was dropped arrives.
const never = time.Duration(math.MaxInt64)

func (p *pipe) arrives(now time.Duration, d wire.Datagram) time.Duration {
	const bucket, tlsOverhead = 3000, 100
	takes := func(bytes int) time.Duration {
		return time.Duration(float64(bytes) / 125 / p.kbps * float64(time.Second))
	}
	size := len(d.Data) + wire.IPOverhead
	if d.TLS {
		size += tlsOverhead
	}
	free := max(p.free, now-takes(bucket)) + takes(size)
	if p.polices && free > now {
		return never
	}
	p.free = free
	return max(p.free, now) + p.delay
}

// checked runs a Check against three relays that offer the given features, and returns the best way by UDP.
func checked(t *testing.T, up, down pipe, features feature.Set) precall.Way {
	fleet, random, now := ticket.NewFleetKey([]byte("test")), rand.New(rand.NewPCG(1, 2)), time.Hour
	pass, secret := fleet.Issue(ticket.Ticket{Call: "c", Seat: 1, Expiry: 100 * time.Hour})
	relays := map[netip.AddrPort]*relay.Relay{}
	var targets []precall.Target
	for i := range 3 {
		id, addr := fmt.Sprint("r", i), netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + i)}), 7500)
		relays[addr] = relay.New(0, relay.Config{ID: id, Addr: addr, Capacity: 100, Features: features, Keys: []ticket.RelayKey{fleet.For(id)}})
		bearer, err := ticket.NewBearer(pass, secret, id, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, tls := range []bool{false, true} {
			targets = append(targets, precall.Target{Way: precall.Way{Relay: id, Addr: addr, TLS: tls}, Bearer: &bearer, Gauges: features.Has(feature.Legs)})
		}
	}
	type arrival struct {
		at time.Duration
		do func()
	}
	var due []arrival
	cross := func(p *pipe, d wire.Datagram, do func()) {
		if at := p.arrives(now, d); at != never && (d.TLS || random.Float64() >= p.loss) {
			due = append(due, arrival{at, do})
			slices.SortStableFunc(due, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
		}
	}
	c, began := precall.New(now, targets), now
	send := func(d wire.Datagram) {
		cross(&up, d, func() {
			relays[d.Addr].Receive(now, relay.Peer{Addr: netip.MustParseAddrPort("198.51.100.1:9"), TLS: d.TLS}, d.Data, func(_ relay.Peer, packet []byte) {
				reply := wire.Datagram{Addr: d.Addr, TLS: d.TLS, Data: slices.Clone(packet)}
				cross(&down, reply, func() { c.Take(now, reply) })
			})
		})
	}
	for next, done := c.Step(now, send); !done; next, done = c.Step(now, send) {
		if now = next; len(due) > 0 && due[0].at < next {
			first := due[0]
			now, due = first.at, due[1:]
			first.do()
		}
	}
	if now-began > 15*time.Second {
		t.Errorf("it took %v", now-began)
	}
	for _, y := range relays {
		if y.Load().Calls > 0 {
			t.Error("it took a seat")
		}
	}
	ways := c.Ways()
	return ways[precall.Best(ways, false)]
}

func says(w precall.Way, words string) bool {
	return strings.Contains(strings.Join(w.Advice("wifi"), " "), words)
}

func TestALinksRateIsMeasuredAndItsOwnQueueIsNot(t *testing.T) {
	for kbps, words := range map[float64]string{64: "no picture", 100: "not for a picture", 600: "coarse picture", 3000: "sharp picture"} {
		for _, rates := range [][2]float64{{kbps, kbps}, {kbps, 20000}, {20000, kbps}} {
			w := checked(t, pipe{kbps: rates[0], delay: 5 * ms}, pipe{kbps: rates[1], delay: 5 * ms}, feature.Legs)
			if got := float64(min(w.UpKbps, w.DownKbps)); math.Abs(got/kbps-1) > 0.1 || !says(w, words) {
				t.Errorf("%v kbit/s: %+v, %q", rates, w, w.Advice("wifi"))
			}
			if w.SlowMs > 30 || w.LossPct > 0 {
				t.Errorf("%v kbit/s, 10 ms there and back, and no loss: %+v", rates, w)
			}
		}
	}
}

func TestALongLossyLinkIsMeasured(t *testing.T) {
	way := pipe{kbps: 2000, loss: 0.15, delay: 300 * ms}
	w := checked(t, way, way, feature.Legs)
	if math.Abs(w.LossPct-28) > 15 || math.Abs(w.RTTMs-600) > 5 || !says(w, "satellite") {
		t.Errorf("%+v", w)
	}
	if w.UpKbps < 1200 || w.UpKbps > 2200 {
		t.Errorf("%d kbit/s, want about 2,000 less the loss", w.UpKbps)
	}
}

func TestNothingIsSaidOfBandwidthIfNoRelayCanMeasureIt(t *testing.T) {
	way := pipe{kbps: 100, delay: 5 * ms}
	if w := checked(t, way, way, 0); w.UpKbps != 0 || says(w, "kbit/s") || !says(w, "little delay or loss") {
		t.Errorf("%+v, %q", w, w.Advice("wifi"))
	}
}

// What its bucket holds passes at once, and so comes as it would over the widest link.
func TestAPolicerDoesNotPassForAWideLink(t *testing.T) {
	wide := pipe{kbps: 20000, delay: 5 * ms}
	for _, kbps := range []float64{100, 600} {
		policed := pipe{kbps: kbps, delay: 5 * ms, polices: true}
		for _, w := range []precall.Way{checked(t, policed, wide, feature.Legs), checked(t, wide, policed, feature.Legs)} {
			if says(w, "enough for") || !says(w, "not known") {
				t.Errorf("%v kbit/s: %+v, %q", kbps, w, w.Advice("wifi"))
			}
		}
	}
}
