package sounding

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/mirror"
	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/timeline"
	"github.com/harborline/harborline/internal/ticket"
	"github.com/harborline/harborline/internal/wire"
)

const ms = time.Millisecond

// A way is the links that a packet crosses in turn.
type way []*link.Link

func (w way) send(line *timeline.Timeline, packet []byte, arrive func([]byte)) {
	if len(w) == 0 {
		arrive(packet)
	} else if at, fate := w[0].Send(line.Now(), len(packet)+wire.IPOverhead); fate == link.Delivered {
		packet = slices.Clone(packet)
		line.At(at, func() { w[1:].send(line, packet, arrive) })
	}
}

// passes sounds an access link from a time on, up to so many times, and reports whether it gave the proof that is wanted.
// A busy host is up to late with each echo.
func passes(r *rand.Rand, upLink, downLink link.Spec, from, late time.Duration, tries int, wanted func(*Proof) bool) bool {
	var line timeline.Timeline
	core := link.Spec{Kbps: 100_000, Delay: 10 * ms, QueueBytes: 75_000}
	out, back := way{link.New(upLink, r), link.New(core, r)}, way{link.New(core, r), link.New(downLink, r)}
	m, addr := mirror.New(ticket.NewFleetKey(nil)), netip.MustParseAddrPort("192.0.2.1:1")
	var s *Sounding
	var cookie wire.Cookie
	drift := (2*r.Float64() - 1) * 900e-6
	m.Answer(0, addr, wire.AppendControl(nil, wire.Header{}, wire.Knock{}), func(reply []byte) {
		_, welcome, _ := wire.ParseControl(reply)
		cookie = welcome.(wire.KnockReply).Cookie
	})
	hear := func(reply []byte) {
		h, echo, _ := wire.ParseControl(reply)
		s.Echoed(line.Now()+time.Duration(r.Float64()*r.Float64()*float64(late)), h.Counter, echo.(wire.Echo))
	}
	answer := func(packet []byte) {
		m.Answer(line.Now()+time.Duration(drift*float64(line.Now())), addr, packet, func(reply []byte) { back.send(&line, reply, hear) })
	}
	for line.Run(from); tries > 0; tries-- {
		s = New(line.Now(), cookie, r.Uint32(), s)
		for next, over := line.Now(), false; !over; {
			line.Run(next)
			next, over = s.Poll(next, func(packet []byte) { out.send(&line, packet, answer) })
		}
		if s.Floor() < 100*ms {
			return false // the queue has gone
		}
		if wanted(s.Proof(line.Now())) {
			return true
		}
	}
	return false
}

func spread(r *rand.Rand, least, most float64) float64 {
	return least * math.Pow(most/least, r.Float64())
}

func TestALinkThatIsReallyLongNearlyAlwaysPassesAtOnce(t *testing.T) {
	for _, c := range []struct {
		upKbps, downKbps, lossPct float64
		late                      time.Duration
	}{
		{1500, 6000, 1, 0}, {1500, 6000, 1, 4 * ms}, {400, 400, 1, 0}, {400, 20_000, 1, 0}, {3000, 10_000, 5, 0}, {100_000, 100_000, 1, ms / 2},
	} {
		r, passed := rand.New(rand.NewPCG(1, 1)), 0
		for range 100 {
			up := link.Spec{Kbps: c.upKbps, LossPct: c.lossPct, Delay: 280 * ms, QueueBytes: 75_000}
			down := up
			if down.Kbps = c.downKbps; passes(r, up, down, 0, c.late, 1, func(p *Proof) bool { return p.Long(0) }) {
				passed++
			}
		}
		if t.Logf("%+v: %d", c, passed); passed < 90 {
			t.Errorf("%+v: %d of 100 passed, want 90", c, passed)
		}
	}
}

// Each queue is filled a little over or under its rate, which is when it is stillest and drops least.
func TestNoStandingQueuePasses(t *testing.T) {
	queues := uint64(1000)
	if need.Long() {
		queues *= 10
	}
	for part := range uint64(4) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			for seed := part; seed < queues; seed += 4 {
				r := rand.New(rand.NewPCG(seed, 2))
				kbps, held := min(spread(r, 500, 200_000), 100_000), time.Duration(spread(r, 300, 800))*ms
				jam := link.Spec{
					Delay: 10 * ms, QueueBytes: int(kbps * 125 * held.Seconds()), CrossKbps: kbps * (1 + spread(r, 0.0002, 0.5)),
					Trace: link.Trace{{}, {At: held, Kbps: kbps}, {At: time.Hour}},
				}
				if r.IntN(3) == 0 { // an outage left it, and it drains about as fast as we fill it
					jam.QueueBytes, jam.CrossKbps = 4*jam.QueueBytes, kbps-min(spread(r, 10, 3000), kbps/4)
				}
				up, down := jam, link.Spec{Kbps: spread(r, 400, 100_000), Delay: 10 * ms, QueueBytes: 75_000}
				jammed := Direction(r.IntN(2))
				if jammed == Down {
					up, down = down, up
				}
				if passes(r, up, down, held+200*ms, time.Duration(r.IntN(2))*ms, 2, func(p *Proof) bool { return p.Clear(jammed) }) {
					t.Errorf("seed %d: a jam passed: up %+v, down %+v", seed, up, down)
				}
			}
		})
	}
}
