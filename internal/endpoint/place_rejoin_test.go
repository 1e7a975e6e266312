package endpoint_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The device's first stay had its place while the date was a minute ahead, and crashed. The registrar that it asked is out of reach as it dials again.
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

// The same, in the ways in which a registrar cannot tell that the first has crashed.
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

// Only its peer can speak for the later stay, which reaches no registrar.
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

func (w *world) dialAhead() *device {
	first := w.dial("a", "a's")
	first.cut, w.group.Skew = [3]bool{false, true, true}, time.Minute
	w.run(3 * time.Second)
	w.group.Skew = 0
	return first
}
