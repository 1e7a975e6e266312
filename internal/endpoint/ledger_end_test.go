package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestOnlyFramesCapturedBeforeAReceiverLeftUnheardAreLost(t *testing.T) {
	w := newWorld(t, 1)
	early := w.dial("a", "a's") // so that their clocks differ
	w.run(7 * time.Second)
	late := w.dial("b", "b's")
	w.run(3 * time.Second)
	w.loss, early.cut, late.cut = 1, [3]bool{true, true, true}, [3]bool{true, true, true}
	w.run(2 * time.Second)
	early.GiveUp(w.now())
	w.run(5 * time.Second)
	late.GiveUp(w.now())
	c, second := report.Reconcile("c", w.filed(time.Second, early, late)), int(time.Second/tick)
	for _, a := range c.Accounts {
		missed := a.Lost
		if a.To == "a" {
			missed += a.Unheard - 5*second
		}
		// Video is also lost while a call starts.
		if !c.Reconciled || a.Kind == "audio" && (a.Lost > 3*second || missed < 2*second-5 || missed > 3*second) {
			t.Errorf("b missed 2 s of frames, and a missed 2 s and had left for 5: %+v", a)
		}
	}
}

// The link and the coordinators come back while the one that left first is still waiting to be heard.
func TestNoFrameFromAfterAReceiverLeftIsAgreedToBeLost(t *testing.T) {
	for _, bothLeave := range []bool{false, true} {
		w := newWorld(t, 1)
		a := w.dial("a", "a's")
		w.run(7 * time.Second)
		b := w.dial("b", "b's")
		w.run(3 * time.Second)
		w.loss, a.cut, b.cut = 1, [3]bool{true, true, true}, [3]bool{true, true, true}
		w.run(2 * time.Second)
		a.Hangup(w.now())
		if w.run(6 * time.Second); bothLeave {
			b.Hangup(w.now())
		}
		w.run(2 * time.Second)
		w.loss, a.cut, b.cut = 0, [3]bool{}, [3]bool{}
		w.run(5 * time.Second)
		b.Hangup(w.now())
		second := int(time.Second / tick)
		for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
			if l.State != report.Agreed || l.To == "a" && l.Kind == "audio" && (l.Lost < 2*second || l.Lost > 3*second) {
				t.Errorf("both leave: %v; a missed 2 s of frames before it left: %+v", bothLeave, l)
			}
		}
	}
}

// A phone hangs up and goes into a pocket. It wakes to a packet or to its timer, and to a network or none.
func TestNoFrameIsLostToAPartyThatFrozeAsItHungUp(t *testing.T) {
	need.Time(t)
	for _, packetFirst := range []bool{false, true} {
		for _, loss := range []float64{0, 1} {
			w := newWorld(t, 1)
			in := w.gather("a", "b")
			a, b := in[0], in[1]
			a.Hangup(w.now())
			w.run(100 * time.Millisecond)
			a.off = true
			w.run(20*time.Second + tick/4)
			if a.off = false; packetFirst {
				w.run(tick / 2)
			}
			if w.loss = loss; loss > 0 {
				a.cut = [3]bool{true, true, true}
			}
			a.poll()
			w.run(2 * time.Second)
			b.Hangup(w.now())
			for _, l := range report.Reconcile("c", w.filed(20*time.Second, a, b)).Accounts {
				if !l.Confirmed || loss == 0 && l.State != report.Agreed || l.To == "a" && l.Kind == "audio" && l.Lost > int(time.Second/tick) {
					t.Errorf("packet first: %v, loss %v: %+v", packetFirst, loss, l)
				}
			}
		}
	}
}

// sleepOnLeaving has a party hang up and sleep at once. As in any call, a second of sound may be counted after it left.
func sleepOnLeaving(t *testing.T, sleep time.Duration, wake func(*device)) {
	t.Helper()
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	a, b := in[0], in[1]
	a.Hangup(w.now())
	w.run(100 * time.Millisecond)
	a.off = true
	w.run(sleep)
	a.off = false
	wake(a)
	w.run(2 * time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(3*time.Second, a, b)).Accounts {
		if l.To == "a" && l.Kind == "audio" && l.Lost > int(time.Second/tick) {
			t.Errorf("a missed nothing before it left: %+v", l)
		}
	}
}

func TestNoFrameIsLostToAPartyThatFrozeForASecondAsItHungUp(t *testing.T) {
	sleepOnLeaving(t, 1200*time.Millisecond, (*device).poll)
}

// A page cannot tell a sleep from a step in its date.
func TestNoFrameIsLostToAPageThatSleptAsItLeft(t *testing.T) {
	sleepOnLeaving(t, 10*time.Second, func(d *device) { d.Leap(d.now()) })
}

// The sender is frozen while its receiver leaves. It wakes, hears of that, and only then gets its microphone's backlog.
func TestFramesThatAreWrittenLateAreOwedIfCapturedBeforeTheReceiverLeft(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	a, b := in[0], in[1]
	b.off = true
	frozenAt, owed := w.now(), len(b.captured)+int(4*time.Second/tick)
	w.run(4 * time.Second)
	a.Hangup(w.now())
	w.run(4 * time.Second)
	b.off = false
	wokeAt := w.now()
	b.slow = true
	w.run(400 * time.Millisecond)
	for at := frozenAt; at < wokeAt; at += tick {
		b.WriteAudio(w.now(), at, nil)
	}
	b.slow = false
	w.run(2 * time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(3*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.To == "a" && l.Kind == "audio" && (l.Captured < owed || l.Captured > owed+int(time.Second/tick)) {
			t.Errorf("%d ticks of sound were captured before a left: %+v", owed, l)
		}
	}
}

func TestAHangUpOnACleanLinkLosesNoSound(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	before := len(b.captured) - len(a.heard[b.label])
	a.Hangup(w.now())
	w.run(2 * time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.To == "a" && l.Kind == "audio" && l.Lost > before {
			t.Errorf("a had missed at most %d when it hung up: %+v", before, l)
		}
	}
}

// Whatever befalls either of them after a has hung up, a is owed what b had captured by then, and what it still played.
func TestAnAccountEndsWhereItsReceiverHungUp(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := range uint64(40) {
		w, dice := newWorld(t, seed), rand.New(rand.NewPCG(seed, 2))
		upTo := func(d time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(d))) >> dice.IntN(6) }
		in := w.gather(two...)
		a, b := in[0], in[1]
		a.Hangup(w.now())
		owed, story := len(b.captured), ""
		for range 1 + dice.IntN(2) {
			w.run(upTo(600 * time.Millisecond))
			d, lasts, what := in[dice.IntN(2)], upTo(8*time.Second), dice.IntN(4)
			story += fmt.Sprintf("%s %s for %v; ", d.who.Party, []string{"freezes", "sleeps as a page", "is cut off", "is cut off, and its date steps"}[what], lasts)
			if d.off = what < 2; !d.off {
				w.isolate(d)
			}
			if w.run(lasts); what == 3 {
				d.ahead += time.Minute
			}
			if d.off = false; what%2 == 1 {
				d.Leap(d.now())
			}
			w.loss, d.cut = 0, [3]bool{}
			d.poll()
		}
		w.run(3 * time.Second)
		b.Hangup(w.now())
		for _, l := range report.Reconcile("c", w.filed(2*time.Second, a, b)).Accounts {
			end := l.First + l.Captured
			if l.State != report.Agreed || l.To == "a" && (end < owed || end > owed+int(400*time.Millisecond/tick)) {
				t.Errorf("seed %d: %s%d were owed: %+v", seed, story, owed, l)
			}
		}
	}
}

// a gives up on b and files its report. b learns from a's note when a left, however much later.
func TestAnAccountIsExactThoughItsSenderWasAwayThroughoutTheHangUp(t *testing.T) {
	need.Time(t)
	t.Parallel()
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.isolate(b)
	w.run(2 * time.Second)
	a.Hangup(w.now())
	owed := len(b.captured)
	w.run(100 * time.Second)
	w.loss, b.cut = 0, [3]bool{}
	w.run(5 * time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(20*time.Second, a, b)).Accounts {
		if end := l.First + l.Captured; !l.Confirmed || l.Unheard > 0 || l.To == "a" && (end < owed || end > owed+5) {
			t.Errorf("%d were owed to a: %+v", owed, l)
		}
	}
}
