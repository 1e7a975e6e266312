package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// ticksBy counts the frames of each kind that a device had captured by a time.
func (d *device) ticksBy(t time.Duration) int {
	n, _ := slices.BinarySearch(d.captured, t+1)
	return n
}

func (w *world) isolate(d *device) { w.loss, d.cut = 1, [3]bool{true, true, true} }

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

// A phone goes into a pocket before its peer has answered, and can reach it as soon as it wakes.
func TestAPartyThatSleepsInItsHangUpStillSettles(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.isolate(a)
	a.Hangup(w.now())
	w.run(time.Second)
	a.off = true
	w.run(30 * time.Second)
	a.off, a.cut, w.loss = false, [3]bool{}, 0
	a.poll()
	w.run(5 * time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(2*time.Second, a, b)).Accounts {
		if l.State != report.Agreed {
			t.Errorf("%+v", l)
		}
	}
}

// They share 10 s and find no path. The one that hangs up first reaches no coordinator for 10 s.
func TestPartiesThatNeverMeetCountNothingForTheTimeThatANoteWaitedWithItsWriter(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.unrelayed = true
	a := w.dial("a", "a's")
	w.run(20 * time.Second)
	b := w.dial("b", "b's")
	w.run(10 * time.Second)
	a.cut = [3]bool{true, true, true}
	a.Hangup(w.now())
	w.run(10 * time.Second)
	w.heal()
	w.run(time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(5*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.Lost < int(10*time.Second/tick) || l.Lost > int(12*time.Second/tick) {
			t.Errorf("%d were captured while both were there: %+v", 10*time.Second/tick, l)
		}
	}
}

// a crashes and dials again. It has its place at once, but finds no path to b for 4 s.
func TestFramesBetweenARejoinAndTheMeetingHaveVerdicts(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	b := in[1]
	in[0].off = true
	w.run(time.Second)
	w.loss = 1
	dialled, a := w.Now(), w.dial("a", "a's")
	w.run(4 * time.Second)
	w.loss = 0
	w.run(4 * time.Second)
	a.Hangup(w.now())
	b.Hangup(w.now())
	ledgers := w.filed(2*time.Second, a)[0].Ledgers
	for _, l := range ledgers {
		from := map[string]*device{"a": a, "b": b}[l.From]
		if !l.Confirmed || l.Unheard > 0 || l.First < from.ticksBy(dialled-4*hop) || l.First > from.ticksBy(dialled) {
			t.Errorf("%d had been captured when a dialled again: %+v", from.ticksBy(dialled), l)
		}
	}
	if len(ledgers) != 4 {
		t.Errorf("the ledgers are %+v", ledgers)
	}
}

// b's packets keep coming, but they say that it hears nothing. Neither reaches a coordinator.
func TestAHangUpDoesNotWaitLongForAPeerThatCannotHearIt(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a := in[0]
	a.cut, a.mute = [3]bool{true, true, true}, true
	a.Hangup(w.now())
	if r := w.filed(20*time.Second, a)[0]; len(r.Ledgers) != 4 {
		t.Errorf("after 20 s its report has %+v", r.Ledgers)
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

// Each of b's stays is met, and crashes before it has answered. The next comes before a has given up on it.
func TestAPeerThatKeepsRejoiningHoldsNoHangUpForOverAMinute(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	b.off = true
	a.Hangup(w.now())
	for end := w.Now() + time.Minute + 200*time.Millisecond; w.Now() < end; w.run(10 * time.Millisecond) {
		if met := len(eventsOf[event.Peer](b)) > 0; met && !b.off {
			w.run(100 * time.Millisecond)
			b.off = true
		} else if b.off && w.Now()%(10*time.Second) < 10*time.Millisecond {
			b = w.dial("b", "b's")
		}
	}
	if _, filed := a.Report(); !filed {
		t.Error("a has no report a minute after it hung up")
	}
}

// The path is lost for the last 5 s, and the coordinators say that a hung up long before.
func TestACoordinatorThatAgesANoteTakesNoLostFrameOutOfALedger(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.loss, w.aged = 1, time.Minute
	w.run(5 * time.Second)
	a.Hangup(w.now())
	owed := len(b.captured)
	w.run(5 * time.Second)
	b.Hangup(w.now())
	for _, l := range report.Reconcile("c", w.filed(5*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.To == "a" && (l.Captured < owed || l.Captured > owed+5) {
			t.Errorf("%d were owed to a: %+v", owed, l)
		}
	}
}

// a crashes and dials again. Both reach the coordinators, and hang up together.
func TestARejoinThatFindsNoPathSettles(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	b := in[1]
	in[0].off, w.loss = true, 1
	w.run(time.Second)
	a := w.dial("a", "a's")
	w.run(8 * time.Second)
	a.Hangup(w.now())
	b.Hangup(w.now())
	reports := w.filed(25*time.Second, a, b)
	for _, l := range reports[0].Ledgers {
		if l.Lost < 390 || l.Lost > 460 || !l.Confirmed || !slices.Contains(reports[1].Ledgers, l) {
			t.Errorf("400 were captured while both were there: %+v", l)
		}
	}
	if len(reports[0].Ledgers) != 4 {
		t.Errorf("the ledgers are %+v", reports[0].Ledgers)
	}
}

// b crashes and dials again, finds no path, and goes on capturing after a has hung up.
func TestARejoinThatFindsNoPathIsOwedNothingFromAfterTheHangUp(t *testing.T) {
	need.Time(t)
	for _, later := range []time.Duration{time.Second, 5 * time.Second, 12 * time.Second} {
		w := newWorld(t, 1)
		in := w.gather(two...)
		a := in[0]
		in[1].off, w.loss = true, 1
		w.run(20 * time.Second)
		b := w.dial("b", "b's")
		w.run(10 * time.Second)
		a.Hangup(w.now())
		owed := len(b.captured)
		w.run(later)
		b.Hangup(w.now())
		agreed := 0
		for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
			if l.Confirmed && l.To == "a" && (l.Lost < owed || l.Lost > owed+10) {
				t.Errorf("%v later: %d were owed to a: %+v", later, owed, l)
			} else if l.State == report.Agreed {
				agreed++
			}
		}
		if agreed != 4 {
			t.Errorf("%v later: %d of the new stay's 4 ledgers agree", later, agreed)
		}
	}
}

// They share 10 s and find no path. Before b dials, a has been there for 20 s.
func TestPartiesThatNeverMeetConfirmOnlyTheTimeThatTheyShared(t *testing.T) {
	need.Time(t)
	for name, befall := range map[string]func(w *world, a *device){
		"the control": nil,
		"a sleep":     func(w *world, a *device) { a.off = true; w.run(time.Minute); a.off = false; a.poll() },
		"a step":      func(_ *world, a *device) { a.ahead += time.Minute; a.Leap(a.now()) },
		"a false age": func(w *world, _ *device) { w.aged = time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.unrelayed = true
			a := w.dial("a", "a's")
			if w.run(10 * time.Second); befall != nil {
				befall(w, a)
			}
			w.run(10 * time.Second)
			b := w.dial("b", "b's")
			w.run(10 * time.Second)
			a.Hangup(a.now())
			w.run(5 * time.Second)
			b.Hangup(w.now())
			for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
				if shared := int(10 * time.Second / tick); l.Confirmed && (l.Lost < shared || l.Lost > shared*12/10) || !l.Confirmed {
					t.Errorf("%d were captured while both were there: %+v", shared, l)
				}
			}
		})
	}
}

// b crashes and dials again. It finds a path after 4 s, which lasts only a moment, and after that no note is quick or none passes.
func TestARejoinWhoseQuestionIsNeverAnsweredIsNotSettledFromTheMeeting(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for _, slowNotes := range []bool{false, true} {
		for lasts := time.Duration(0); lasts <= 160*time.Millisecond; lasts += 20 * time.Millisecond {
			w := newWorld(t, 1)
			in := w.gather(two...)
			a := in[0]
			in[1].off, w.loss = true, 1
			w.run(time.Second)
			dialled, b := w.Now(), w.dial("b", "b's")
			w.run(4 * time.Second)
			for w.loss = 0; len(eventsOf[event.Peer](b)) == 0; {
				w.run(time.Millisecond)
			}
			w.run(lasts)
			if w.loss, w.deskLag = 1, time.Second; !slowNotes {
				w.isolate(a)
			}
			w.run(2 * time.Second)
			a.Hangup(a.now())
			b.Hangup(b.now())
			for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
				owed := map[string]*device{"a": a, "b": b}[l.From].ticksBy(dialled)
				if l.Confirmed && l.First > owed+15 {
					t.Errorf("slow notes: %v; a path for %v; frames from %d were owed: %+v", slowNotes, lasts, owed, l)
				}
			}
		}
	}
}

// An end can confirm only with the other's count, and any hang-up can be outlasted by a sleep.
func TestAPartyWhosePeerSleepsThroughItsHangUpSaysUnconfirmedAndTheStoreSettles(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	b.off = true
	w.run(time.Second)
	a.Hangup(w.now())
	until := w.Now()
	w.run(25 * time.Second)
	b.off = false
	w.run(5 * time.Second)
	b.Hangup(w.now())
	reports := w.filed(25*time.Second, in...)
	if l := reports[0].Ledgers; len(l) != 4 || slices.ContainsFunc(l, func(l report.Ledger) bool { return l.Confirmed }) {
		t.Errorf("a never had b's counts, and wrote %+v", l)
	}
	c := report.Reconcile("c", reports)
	if !c.Reconciled || len(c.Accounts) != 4 {
		t.Errorf("the accounts are %+v", c.Accounts)
	}
	for _, l := range c.Accounts {
		from, to := a, b
		if l.From == "b" {
			from, to = b, a
		}
		if !brackets(l, 0, from.ticksBy(until), 5) || l.Unheard > 0 || l.Kind == "audio" && l.Played != len(to.heard[from.label]) {
			t.Errorf("%d were owed, and %d sounds played: %+v", from.ticksBy(until), len(to.heard[from.label]), l)
		}
	}
}
