package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// A phone goes into a pocket, or a page's clock leaps, while the last frames play out.
func TestNoSecondAfterAHangUpIsBadForAPartyThatSlept(t *testing.T) {
	for _, page := range []bool{false, true} {
		w := newWorld(t, 1)
		in := w.gather(two...)
		a := in[0]
		a.Hangup(w.now())
		w.run(100 * time.Millisecond)
		a.off = true
		w.run(10 * time.Second)
		if a.off = false; page {
			a.Leap(a.now())
		}
		a.poll()
		if r := w.filed(2*time.Second, a)[0]; len(r.Streams) != 1 || r.Streams[0].BadSeconds > r.Seconds {
			t.Errorf("page: %v; a call of %d s has the streams %+v", page, r.Seconds, r.Streams)
		}
	}
}

// They share 10 s and find no path. The one that stays reaches no coordinator for 10 s after the other has hung up.
func TestPartiesThatNeverMeetCountNothingForTheTimeThatANoteTook(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.unrelayed = true
	a := w.dial("a", "a's")
	w.run(time.Minute)
	b := w.dial("b", "b's")
	w.run(10 * time.Second)
	b.cut = [3]bool{true, true, true}
	a.Hangup(w.now())
	w.run(10 * time.Second)
	w.heal()
	w.run(time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
		if l.Confirmed && l.Lost > int(12*time.Second/tick) {
			t.Errorf("%s to %s, %s: %d frames lost, where %d were captured", l.From, l.To, l.Kind, l.Lost, 10*time.Second/tick)
		}
	}
}

// The page's date steps forward after it has hung up, while its peer misses its first tallies.
func TestAStepInTheDateSpoilsNoCountThatIsStillOnItsWay(t *testing.T) {
	for _, step := range []time.Duration{30 * time.Second, time.Hour} {
		w := newWorld(t, 1)
		in := w.gather(two...)
		a, b := in[0], in[1]
		a.Hangup(w.now())
		b.off = true
		w.run(600 * time.Millisecond)
		a.ahead += step
		a.Leap(a.now())
		w.run(time.Second)
		b.off = false
		w.run(3 * time.Second)
		b.Hangup(w.now())
		for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
			if l.State != report.Agreed {
				t.Errorf("after a step of %v: %+v", step, l)
			}
		}
	}
}

// The peer learns of the first step, and gets no tally that it can place until after the second.
func TestTwoStepsInTheDateSpoilNoCountThatIsStillOnItsWay(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	step := func() {
		a.ahead += 10 * time.Minute
		a.Leap(a.now())
	}
	a.Hangup(w.now())
	w.run(400 * time.Millisecond)
	step()
	b.off = true
	w.run(2400 * time.Millisecond)
	b.off = false
	w.run(100 * time.Millisecond)
	step()
	w.run(3 * time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
		if l.State != report.Agreed {
			t.Errorf("%+v", l)
		}
	}
}

// The peer is away from before the first step until after the second, so it never has a bound for the time of the hang-up.
func TestAHangUpBetweenTwoStepsInTheDateIsOwedNothingFromAfterTheSecond(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	step := func() {
		a.ahead += 10 * time.Minute
		a.Leap(a.now())
	}
	b.off = true
	step()
	a.Hangup(a.now())
	w.run(500 * time.Millisecond)
	step()
	owed := len(b.captured)
	b.off, w.loss = false, 1
	w.desks[0].down, w.desks[1].down, w.desks[2].down = true, true, true
	w.run(4 * time.Second)
	w.loss = 0
	w.run(3 * time.Second)
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.From == "b" && l.Captured > owed+15 {
			t.Errorf("%d frames were owed: %+v", owed, l)
		}
	}
}
