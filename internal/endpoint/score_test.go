package endpoint_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestACallWithNoPathIsToldAndScoredAsSuch(t *testing.T) {
	for _, pathFrom := range []time.Duration{10 * time.Second, time.Hour} {
		w := newWorld(t, 1)
		w.unrelayed = true
		w.After(pathFrom, func() { w.unrelayed = false })
		in := w.gather("a", "b")
		w.run(17 * time.Second)
		want := []event.Reach{{Party: "b", Unmet: true}, {Party: "b", Reachable: true}}
		if pathFrom == time.Hour {
			want = want[:1]
		}
		if !slices.Equal(in[0].reach, want) {
			t.Errorf("with a path from %v it was told %+v", pathFrom, in[0].reach)
		}
		dark := 18
		if heard := in[0].heard[in[1].label]; len(heard) > 0 {
			dark = int(heard[0]/time.Second) - 1
		}
		for _, d := range in {
			d.Hangup(w.now())
		}
		r := w.filed(30*time.Second, in...)[0]
		if len(r.Streams) != 1 || r.Streams[0].Seconds < 17 || r.Streams[0].FrozenSeconds < dark-1 || r.Streams[0].BadSeconds > dark+1 {
			t.Errorf("nothing played for %d of 18 s, and the report has %+v", dark, r.Streams)
		}
	}
}

func TestAPartyThatIsMetIsNeverSaidToBeUnreachable(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b", "c")
	in[2].Hangup(w.now())
	w.run(20 * time.Second)
	in = append(in, w.gather("d")...)
	w.run(20 * time.Second)
	for _, d := range in {
		if len(d.reach) > 0 {
			t.Errorf("%s was told %+v", d.label, d.reach)
		}
	}
}

// The application says nothing of it, and goes on writing ticks.
func TestAnUnpluggedCameraDoesNotCountAgainstTheNetwork(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	w.run(2 * time.Second)
	in[1].size = func(frame.Order) int { return 0 }
	w.run(10 * time.Second)
	in[1].size = nil
	w.run(5 * time.Second)
	for _, d := range in {
		d.Hangup(w.now())
	}
	if s := w.filed(5*time.Second, in...)[0].Streams[0]; s.BadSeconds > 0 || s.CameraOffSeconds < 10 || s.CameraOffSeconds > 12 {
		t.Errorf("%+v", s)
	}
}

func TestAnApplicationWithNoCameraIsNotFrozenForSayingThatItIsMuted(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	in[1].size = func(frame.Order) int { return 0 }
	w.run(3 * time.Second)
	in[1].SetState(w.now(), event.State{Muted: true})
	w.run(10 * time.Second)
	for _, d := range in {
		d.Hangup(w.now())
	}
	if s := report.Resolve(w.filed(5*time.Second, in...))[0].Streams[0]; s.FrozenSeconds > 1 {
		t.Errorf("%+v", s)
	}
}

// The application goes on asking how to encode its pictures, and writes none for ten seconds.
func TestAnEncoderThatGivesNothingIsNoCameraThatIsOff(t *testing.T) {
	for name, c := range map[string]struct {
		// It sets each of those states for a second, before the failure and after it.
		before, after []event.State
		// off is how many seconds the camera's being off may touch, with the time that it is given to start again.
		off  int
		open bool
	}{
		"in mid-call":               {before: []event.State{{}, {}}},
		"and the camera is toggled": {before: []event.State{{}}, after: []event.State{{CameraOff: true}, {}}, off: 3, open: true},
		"before it sets any state":  {after: []event.State{{}}, open: true},
		"of a screen":               {before: []event.State{{Screen: true}}, open: true},
	} {
		t.Run(name, func(t *testing.T) {
			if c.open {
				need.Fix(t, "K26")
			}
			w := newWorld(t, 1)
			in := w.gather("a", "b")
			set := func(states []event.State) {
				for _, s := range states {
					in[1].SetState(w.now(), s)
					w.run(time.Second)
				}
			}
			w.run(2 * time.Second)
			set(c.before)
			in[1].size = func(frame.Order) int { return 0 }
			set(c.after)
			w.run(10 * time.Second)
			in[1].size = nil
			w.run(5 * time.Second)
			for _, d := range in {
				d.Hangup(w.now())
			}
			s := report.Resolve(w.filed(5*time.Second, in...))[0].Streams[0]
			if s.CameraOffSeconds > c.off || s.FrozenSeconds < 10 || s.FrozenSeconds > 12 || s.Spells[0].Cause != report.Processor {
				t.Errorf("%+v", s)
			}
		})
	}
}

func TestAPartyWithAnotherSecretIsToldOfAndScored(t *testing.T) {
	w := newWorld(t, 1)
	a := w.dial("a", "a's")
	w.secret = []byte("the other party has none")
	b := w.dial("b", "b's")
	w.run(12 * time.Second)
	b.Hangup(w.now())
	left := w.filed(30*time.Second, b)[0]
	if want := []event.Reach{{Party: "b", Unmet: true}, {Party: "b", Unmet: true, Left: true}}; !slices.Equal(a.reach, want) {
		t.Errorf("it was told %+v", a.reach)
	}
	a.Hangup(w.now())
	for _, r := range append(w.filed(30*time.Second, a), left) {
		if len(r.Streams) != 1 || r.Streams[0].Seconds < 9 || r.Streams[0].BadSeconds != r.Streams[0].Seconds {
			t.Errorf("%s reports %+v", r.Party, r.Streams)
		}
	}
}

func TestAStepInTheDateBeforeAMeetingIsNotScored(t *testing.T) {
	w := newWorld(t, 1)
	b := w.dial("b", "b's")
	w.run(40 * time.Second)
	w.drops = func(to netip.AddrPort, _ int) bool { return to == b.addr }
	a := w.dial("a", "a's")
	w.run(2 * time.Second)
	a.ahead += 30 * time.Second
	a.Leap(a.now())
	a.poll()
	w.run(2 * time.Second)
	w.drops = nil
	w.run(10 * time.Second)
	a.Hangup(a.now())
	if r := w.filed(5*time.Second, a)[0]; r.UnsureSeconds != 0 || r.Streams[0].Seconds > r.Seconds {
		t.Errorf("a call of %d s, with %d unsure, has %+v", r.Seconds, r.UnsureSeconds, r.Streams)
	}
}

const placeless = 35

// allBad allows for the two seconds of setting up, give or take one.
func allBad(seconds int) bool { return placeless-3 <= seconds && seconds <= placeless-1 }

// No coordinator answers for the whole call. Its parties get their places as they hang up.
func TestACallInWhichNothingPlayedScoresBadlyThoughItsPlacesCameLate(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(t, seed)
		in := []*device{w.dial("a", "a's"), w.dial("b", "b's")}
		for _, d := range in {
			d.cut = [3]bool{true, true, true}
		}
		w.run(placeless * time.Second)
		for _, d := range in {
			d.Hangup(w.now())
		}
		w.run(2 * time.Second)
		apart := time.Duration(seed) * 150 * time.Millisecond
		for _, d := range in {
			d.cut = [3]bool{}
			w.run(apart)
		}
		for _, r := range w.filed(30*time.Second, in...) {
			if len(r.Streams) != 1 || r.Streams[0].From == "" || !allBad(r.Streams[0].BadSeconds) {
				t.Errorf("with places %v apart, %s has the streams %+v", apart, r.Party, r.Streams)
			}
		}
	}
}

func TestAPartyThatCouldNotLearnWhoHadDialledSaysSo(t *testing.T) {
	for _, placed := range []string{"at once", "before it hangs up", "as it hangs up", "never"} {
		w := newWorld(t, 1)
		a := w.dial("a", "a's")
		a.cut = [3]bool{true, true, true}
		run := func(when string, d time.Duration) {
			if when == placed {
				a.cut = [3]bool{}
			}
			w.run(d)
		}
		run("at once", placeless*time.Second)
		run("before it hangs up", time.Second)
		a.Hangup(w.now())
		run("as it hangs up", 0)
		switch s := w.filed(30*time.Second, a)[0].Streams; {
		case placed == "at once" && len(s) == 0: // it knows that it was alone
		case placed == "at once", len(s) != 1, s[0].From != "", !allBad(s[0].BadSeconds), s[0].UnsureSeconds != s[0].BadSeconds:
			t.Errorf("placed %s, it has the streams %+v", placed, s)
		}
	}
}

func TestAPartyThatWasNeverReachedAndCrashesIsSaidToHaveLeft(t *testing.T) {
	need.TimeOrCI(t)
	w := newWorld(t, 1)
	w.unrelayed = true
	a, b := w.dial("a", "a's"), w.dial("b", "b's")
	w.run(10 * time.Second)
	b.off = true
	w.run(12 * time.Minute)
	want := []event.Reach{{Party: "b", Unmet: true}, {Party: "b", Unmet: true, Left: true}}
	if got := a.reach; !slices.Equal(got, want) {
		t.Errorf("it is told %+v", got)
	}
}
