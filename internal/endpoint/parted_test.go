package endpoint_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// failOverPastAChain has m and y sit at the standby, y in b's slot. They name each other, and m names a. Then the pair's relay dies.
func failOverPastAChain(w *world, a, b *device, m *intruder) {
	y := w.intruder(w.token("y", time.Hour), b.slot())
	var join wire.Join
	join.Hears[m.grant.Slot], join.Hears[b.slot()] = uint64(m.holder()), uint64(y.holder())
	named := join
	named.Hears[a.slot()] = uint64(meet.HolderOf(a.who.Party, a.Hello().Device))
	home, since := map[bool]netip.AddrPort{true: relayAddr, false: spareAddr}[w.busiest(a)], w.Now()
	for step := range 60 {
		w.dead = home // they leave the pair's own relay alone
		w.join(m, named)
		if w.join(y, join); step < 10 {
			w.dead = netip.AddrPort{}
		}
		w.run(100 * time.Millisecond)
	}
	w.keptWithin(1500*time.Millisecond, since, a, b)
}

// m leaves a note, and so is awaited, but never shows itself.
func TestOneWhoIsOnlyAwaitedKeepsNoPairApartAtARelay(t *testing.T) {
	need.Time(t)
	for seed := range uint64(4) {
		w := newWorld(t, seed)
		w.standby = w.newRelay("b", spareAddr)
		in := w.gather(two...)
		m := w.intruder(w.token("m", time.Hour), 3)
		m.hello.InTouch = false
		for range 20 {
			w.say(m.oldPlace)
			w.run(100 * time.Millisecond)
		}
		failOverPastAChain(w, in[0], in[1], m)
	}
}

// The device's first stay had its place while the date was a minute ahead, and crashed. The desk that it asked is out of reach as it dials again.
func TestAStayThatCrashedDoesNotReplaceItsSuccessor(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	first := w.dialAhead()
	first.off = true
	a, b := w.dial("a", "a's"), w.dial("b", "b's")
	a.cut[0], b.cut[0] = true, true
	w.run(5 * time.Second)
	since := w.Now()
	w.heal()
	w.run(10 * time.Second)
	w.talk(since, a, b)
}

// The same, but nobody else has come yet.
func TestAStayThatCrashedDoesNotReplaceASuccessorThatWaitsAlone(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	first := w.dialAhead()
	first.off = true
	a := w.dial("a", "a's")
	a.cut[0] = true
	w.run(5 * time.Second)
	w.heal()
	w.run(10 * time.Second)
	b := w.gather("b")[0]
	w.talk(w.Now()-time.Second, a, b)
}

// The same, in the ways in which a desk cannot tell that the first has crashed.
func TestAStayThatCrashedReplacesNoSuccessorThatItsDeviceDialledLater(t *testing.T) {
	need.Time(t)
	succeedACrashedStay(t, 0)
}

func TestAStayThatCrashedReplacesNoSuccessorThoughTheDevicesClockWasSetBackToo(t *testing.T) {
	need.Time(t)
	succeedACrashedStay(t, time.Hour)
}

func succeedACrashedStay(t *testing.T, setBack time.Duration) {
	for name, meanwhile := range map[string]func(w *world, first, a *device) (b *device){
		"it has slept": func(w *world, _, a *device) *device {
			a.off = true
			w.run(6 * time.Second)
			a.off = false
			return nil
		},
		"it has only just met its peer": func(w *world, _, _ *device) *device {
			b := w.dial("b", "b's")
			w.run(300 * time.Millisecond)
			return b
		},
		"it talks, and a desk that was paused reads the first one's last Hello": func(w *world, first, _ *device) *device {
			b := w.gather("b")[0]
			w.hello(1, first.who, first.Hello())
			return b
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			first := w.dialAhead()
			first.off, w.behind = true, setBack
			a := w.dial("a", "a's")
			a.cut[0], w.behind = true, 0
			w.run(5 * time.Second)
			b := meanwhile(w, first, a)
			w.heal()
			w.run(time.Second)
			since := w.Now()
			if w.run(10 * time.Second); b == nil {
				b = w.gather("b")[0]
				since = w.Now() - time.Second
			}
			w.talk(since, a, b)
		})
	}
}

// The device's clock is set back between two dials, and both stays run.
func TestAStayIsReplacedByASuccessorWhoseClockWasSetBack(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	w.behind = time.Hour
	a := w.dial("a", "a's")
	w.run(3 * time.Second)
	if in[0].Err() != meet.Replaced {
		t.Errorf("the first stay got %v", in[0].Err())
	}
	w.run(7 * time.Second)
	w.talk(w.Now()-7*time.Second, a, in[1])
}

// Only its peer can speak for the later stay, which reaches no desk.
func TestAStayThatComesBackIsReplacedByASuccessorThatAnswersNoRoll(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	first := w.gather("a")[0]
	first.cut = [3]bool{true, true, true}
	w.drops = func(to netip.AddrPort, _ int) bool { return to == first.addr }
	first.mute = true
	in := w.gather(two...)
	w.run(7 * time.Second)
	first.cut, first.mute, w.drops, in[0].cut = in[0].cut, false, nil, first.cut
	since := w.Now()
	w.run(9 * time.Second)
	if w.keptWithin(500*time.Millisecond, since, in...); first.Err() != meet.Replaced {
		t.Errorf("the first stay got %v", first.Err())
	}
}

// As in TestOneWhoIsOnlyAwaitedKeepsNoPairApartAtARelay, but m is in the call, and a hears it.
func TestAMemberWithASecondTokenKeepsNoPairApartAtARelay(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.standby = w.newRelay("b", spareAddr)
	in := w.gather(four[:3]...)
	w.run(2 * time.Second)
	h := in[2].Hello()
	m := &intruder{oldPlace: &oldPlace{in[2].who, h}, grant: w.blindGrant(in[2].who, meet.Hello{Key: h.Key, Device: h.Device, Stay: h.Stay}, in[2].slot())}
	in[2].off = true
	failOverPastAChain(w, in[0], in[1], m)
}

func (w *world) dialAhead() *device {
	first := w.dial("a", "a's")
	first.cut, w.group.Skew = [3]bool{false, true, true}, time.Minute
	w.run(3 * time.Second)
	w.group.Skew = 0
	return first
}
