package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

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
	allAgreed(t, w.filed(25*time.Second, a, b))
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
	w.registrars[0].down, w.registrars[1].down, w.registrars[2].down = true, true, true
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

// The peer has heard nothing of the step when the first tally comes, so its bounds on that clock are of no use.
func TestAnAccountEndsAtTheHangUpOfAPageWhoseDateSteppedUnheard(t *testing.T) {
	need.Time(t)
	for _, byNote := range []bool{false, true} {
		w := newWorld(t, 1)
		in := w.gather(two...)
		a, b := in[0], in[1]
		w.isolate(a)
		a.ahead += time.Minute
		a.Leap(a.now())
		w.run(time.Second)
		a.Hangup(a.now())
		owed := len(b.captured)
		if w.run(5 * time.Second); byNote {
			w.heal()
		} else {
			w.loss = 0
		}
		w.run(6 * time.Second)
		b.Hangup(w.now())
		for _, l := range report.Reconcile("c", w.filed(3*time.Second, a, b)).Accounts {
			if end := l.First + l.Captured; l.State != report.Agreed || l.To == "a" && (end < owed || end > owed+10) {
				t.Errorf("by note: %v; %d were owed to a: %+v", byNote, owed, l)
			}
		}
	}
}

// The page's date steps after its peer has hung up, before its own hang-up or after, and only then do they find a path.
func TestAStepBetweenAHangUpAndTheMeetingAddsNoFrameToALedger(t *testing.T) {
	need.Time(t)
	for _, hangsUpFirst := range []bool{false, true} {
		w := newWorld(t, 1)
		w.unrelayed = true
		in := w.gather(two...)
		a, b := in[0], in[1]
		a.cut = [3]bool{true, true, true}
		b.Hangup(b.now())
		owed := len(a.captured)
		if w.run(4 * time.Second); hangsUpFirst {
			a.Hangup(a.now())
		}
		a.ahead, w.unrelayed = time.Minute, false
		a.Leap(a.now())
		w.run(8 * time.Second)
		a.Hangup(a.now())
		accounts := report.Reconcile("c", w.filed(20*time.Second, a, b)).Accounts
		for _, l := range accounts {
			if end := l.First + l.Captured; len(accounts) != 4 || !l.Confirmed || l.From == "a" && (end > owed+20 || end+l.Unheard < owed) {
				t.Errorf("%v: %d were owed to b: %+v", hangsUpFirst, owed, l)
			}
		}
	}
}

// A page's date steps, it hangs up, and it sleeps. Its peer hears nothing from before the step until it wakes.
func TestAHangUpBetweenAStepInTheDateAndASleepIsOwedNothingLater(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.loss, b.cut = 1, [3]bool{true, true, true}
	a.ahead += 10 * time.Minute
	a.Leap(a.now())
	a.Hangup(a.now())
	owed := len(b.captured)
	w.run(500 * time.Millisecond)
	a.off = true
	w.run(4 * time.Second)
	w.loss, a.off = 0, false
	a.Leap(a.now())
	a.poll()
	w.run(3 * time.Second)
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
		if l.Confirmed && l.From == "b" && l.Captured > owed+50 {
			t.Errorf("%d frames were owed: %+v", owed, l)
		}
	}
}

// leapAround has a's clock leap before it hangs up and after, by a sleep and a step each time, while b hears nothing.
func leapAround(t *testing.T, slept, step [2]time.Duration) (owed int, accounts []report.Account) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.isolate(b)
	for i := range 2 {
		a.off = true
		w.run(slept[i])
		a.off, a.ahead = false, a.ahead+step[i]
		if a.Leap(a.now()); i == 0 {
			a.Hangup(a.now())
			owed = len(b.captured)
		}
		a.poll()
		w.run(500 * time.Millisecond)
	}
	w.loss = 0
	w.run(3 * time.Second)
	b.Hangup(b.now())
	return owed, report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts
}

func TestAHangUpBetweenTwoLeapsOfOneKindIsPlaced(t *testing.T) {
	need.Time(t)
	for _, leaps := range [][2][2]time.Duration{{{4 * time.Second, 4 * time.Second}}, {1: {time.Minute, time.Minute}}} {
		owed, accounts := leapAround(t, leaps[0], leaps[1])
		for _, l := range accounts {
			if l.State != report.Agreed || l.To == "a" && (l.Captured < owed || l.Captured > owed+20) {
				t.Errorf("%v: %d were owed to a: %+v", leaps, owed, l)
			}
		}
	}
}

// In these two calls both ends see the same, but a is owed 4 s more in the second.
func TestAHangUpThatCannotBePlacedConfirmsNoFrameInDoubt(t *testing.T) {
	need.Time(t)
	first, second := [2]time.Duration{4 * time.Second}, [2]time.Duration{1: 4 * time.Second}
	for _, leaps := range [][2][2]time.Duration{{second, first}, {first, second}} {
		owed, accounts := leapAround(t, leaps[0], leaps[1])
		for _, l := range accounts {
			if l.State != report.Agreed || l.To == "a" && (l.Captured > owed || l.Captured+l.Unheard < owed || l.Unheard > int(4200*time.Millisecond/tick)) {
				t.Errorf("%v: %d were owed to a: %+v", leaps, owed, l)
			}
		}
	}
}

func TestLedgersSettleThoughAHangUpLiesBetweenAStepInTheDateAndASleep(t *testing.T) {
	need.Time(t)
	_, accounts := leapAround(t, [2]time.Duration{1: 4 * time.Second}, [2]time.Duration{4 * time.Second})
	for _, l := range accounts {
		if l.State != report.Agreed {
			t.Errorf("%+v", l)
		}
	}
}

// b is away for a moment as a wakes and hangs up. It was a's own sleep that kept it from hearing b for so long.
func TestAPartyThatHangsUpAsItWakesWaitsForItsPeer(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	b.off = true
	w.run(100 * time.Millisecond)
	a.ahead = 10 * time.Minute
	a.Leap(a.now())
	a.Hangup(a.now())
	w.run(2 * time.Second)
	b.off = false
	w.run(3 * time.Second)
	b.Hangup(b.now())
	allAgreed(t, w.filed(25*time.Second, a, b))
}

// The bounds on a's clock cannot say whether it hung up before b fell asleep or after, but its tally can.
func TestASenderThatSleepsAsItsPeerHangsUpOwesNothingFromAfterItWoke(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	a.Hangup(w.now())
	owed := len(b.captured)
	b.off = true
	w.run(2 * time.Second)
	b.off = false
	b.Leap(b.now())
	w.run(300 * time.Millisecond)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(5*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.To == "a" && l.Captured > owed+5 {
			t.Errorf("%d were owed to a: %+v", owed, l)
		}
	}
}

// b's newest bound places the hang-up. The one from before its step, which cannot, must raise no doubt.
func TestAHangUpIsPlacedThoughTheSendersDateSteppedBeforeItAndTheReceiversAfter(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	b.ahead = time.Minute
	b.Leap(b.now())
	w.run(time.Second)
	w.loss = 1
	w.run(time.Second)
	a.Hangup(a.now())
	owed := len(b.captured)
	w.run(200 * time.Millisecond)
	a.ahead, w.loss = time.Minute, 0
	a.Leap(a.now())
	w.run(2 * time.Second)
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(5*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.To == "a" && (l.Captured < owed || l.Captured > owed+5) {
			t.Errorf("%d were owed to a: %+v", owed, l)
		}
	}
}
