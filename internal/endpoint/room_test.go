package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// keptWithin checks that the devices have never lost each other for longer than a limit, and saw nobody leave.
func (w *world) keptWithin(limit, since time.Duration, all ...*device) {
	w.t.Helper()
	for _, d := range all {
		if slices.ContainsFunc(eventsOf[event.Peer](d), func(p event.Peer) bool { return p.Left }) || d.Err() != nil {
			w.t.Errorf("%s saw %v, and got %v", d.label, d.events, d.Err())
		}
		for _, o := range all {
			if gap := d.gap(o, since); o != d && gap > limit {
				w.t.Errorf("%s lost %s for %v", d.label, o.label, gap)
			}
		}
	}
}

// With one relay or two, and with loss. Each party comes within reach of each desk at a time of its own, and some desks restart.
func TestPairsJoinUpAndLoseNoMessageOrVerdict(t *testing.T) {
	need.Time(t)
	eachSeed(t, 40, func(w *world) {
		if w.rand.IntN(2) == 0 {
			w.standby = w.newRelay("b", spareAddr)
		}
		first, second := w.apart(0, two...), w.apart(1, "c", "d")
		w.loss = float64(w.rand.IntN(2)) / 50
		in, since := slices.Concat(first, second), w.Now()
		for k := range w.desks {
			for _, d := range in {
				w.After(time.Duration(w.rand.IntN(3000))*time.Millisecond, func() { d.cut[k] = false })
			}
			w.After(time.Duration(w.rand.IntN(3000))*time.Millisecond, []func(){func() {}, func() { w.reboot(k) }, func() { w.restart(k) }}[w.rand.IntN(3)])
		}
		const last = 150
		for n := range byte(last) {
			for _, d := range in {
				d.Send(w.now(), []byte{n})
			}
			w.run(100 * time.Millisecond)
		}
		w.loss = 0
		w.run(2 * time.Second)
		w.talk(w.Now()-time.Second, in...)
		w.keptWithin(1500*time.Millisecond, since, first...)
		w.keptWithin(1500*time.Millisecond, since, second...)
		for i, d := range in {
			next := map[string]byte{in[i^1].who.Party: 0}
			for _, m := range eventsOf[event.Message](d) {
				if due, met := next[m.From]; met && m.Data[0] != due {
					w.t.Errorf("%s got message %d of %s where %d was due", d.label, m.Data[0], m.From, due)
				}
				next[m.From] = m.Data[0] + 1
			}
			if next[in[i^1].who.Party] != last {
				w.t.Errorf("%s got messages up to %v", d.label, next)
			}
			d.Hangup(w.now())
		}
		for _, r := range w.filed(25*time.Second, in...) {
			if len(r.Ledgers) != 12 {
				w.t.Errorf("%s has %d ledgers", r.Party, len(r.Ledgers))
			}
			for _, l := range r.Ledgers {
				if !l.Confirmed {
					w.t.Errorf("%s has %+v", r.Party, l)
				}
			}
		}
	})
}

// Two good tokens, with later places from a desk that knew nothing, say for a minute that they talk in whichever slots the pair has.
// They hold the other slots at the relay too.
func TestLiarsMoveThoseWhoTalkOnlyThreeTimes(t *testing.T) {
	need.Time(t)
	eachSeed(t, 12, func(w *world) {
		in := w.gather(two...)
		w.run(2 * time.Second)
		since, moves := w.Now(), 0
		for range 8 {
			at := []wire.Slot{in[0].slot(), in[1].slot()}
			x, y := w.intruder(w.token("x", time.Hour), at[0]), w.intruder(w.token("y", time.Hour), at[1])
			x.hello.Peers[at[1]], y.hello.Peers[at[0]] = meet.Silence{Holder: y.holder()}, meet.Silence{Holder: x.holder()}
			u, v := w.intruder(x.who, at[0]^2), w.intruder(y.who, at[1]^2)
			var m wire.Join
			m.Hears[u.grant.Slot], m.Hears[v.grant.Slot] = uint64(u.holder()), uint64(v.holder())
			for i := range w.desks {
				w.restart(i)
			}
			for range 70 {
				w.say(x.oldPlace)
				w.say(y.oldPlace)
				w.join(u, m)
				w.join(v, m)
				w.run(100 * time.Millisecond)
			}
			if in[0].slot() != at[0] {
				moves++
			}
		}
		if w.keptWithin(1500*time.Millisecond, since, in...); moves == 0 || moves > 3 {
			w.t.Errorf("it moved %d times", moves)
		}
	})
}

// Nothing that it says from the new slot gets through. No desk answers again.
func TestAPartyThatMadeRoomInVainGoesBack(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		in := w.gather(two...)
		w.run(2 * time.Second)
		a, had, since := in[0], in[0].slot(), w.Now()
		for _, d := range in {
			d.cut = [3]bool{true, true, true}
		}
		lure := w.blindGrant(a.who, meet.Hello{Key: a.Hello().Key, Device: a.Hello().Device, Stay: a.Hello().Stay}, 3)
		lure.Answers, lure.InTouch, lure.Aside = a.Hello().Note.Version, true, true
		w.tap = func(from *device, d wire.Datagram) {
			if h, _ := wire.ParseHeader(d.Data); from == a && h.Type.Sealed() && h.From.Slot() != had {
				d.Data[len(d.Data)-1]++
			}
		}
		if a.Welcome(w.now(), lure); a.slot() == had {
			w.t.Fatal("it did not move")
		}
		w.run(10 * time.Second)
		if w.keptWithin(1500*time.Millisecond, since, in...); a.slot() != had {
			w.t.Errorf("it is in slot %d", a.slot())
		}
	})
}
