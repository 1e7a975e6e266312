package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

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

// The two never find a path, so they settle by notes. The first has waited a while for the second.
func TestPartiesThatNeverMeetCountOnlyTheTimeThatBothWereThere(t *testing.T) {
	for _, waited := range []time.Duration{time.Minute, 10 * time.Minute} {
		t.Run(fmt.Sprint(waited), func(t *testing.T) {
			w := newWorld(t, 1)
			w.unrelayed = true
			early := w.dial("a", "a's")
			w.run(waited)
			late := w.dial("b", "b's")
			w.run(10 * time.Second)
			early.Hangup(w.now())
			late.Hangup(w.now())
			reports := w.filed(25*time.Second, early, late)
			// They shared 10 s. A ledger may start a little before that, since a note's age is not known.
			for _, a := range report.Reconcile("c", reports).Accounts {
				if a.State != report.Agreed || a.Lost > int(15*time.Second/tick) {
					t.Errorf("%s to %s, %s: %s, with %d frames lost, where %d were captured", a.From, a.To, a.Kind, a.State, a.Lost, 10*time.Second/tick)
				}
			}
		})
	}
}

// Again they share 10 s, but one stays on. The first may also have settled with a third by notes, long before.
func TestPartiesThatNeverMeetCountNothingFromAfterOneHasHungUp(t *testing.T) {
	for _, third := range []bool{false, true} {
		for first := range 2 {
			t.Run(fmt.Sprint(third, first), func(t *testing.T) {
				w := newWorld(t, 1)
				in := []*device{w.dial("a", "a's")}
				if third {
					w.gather("c")[0].Hangup(w.now())
				}
				w.unrelayed = true
				w.run(time.Minute)
				in = append(in, w.dial("b", "b's"))
				w.run(10 * time.Second)
				in[first].Hangup(w.now())
				w.run(15 * time.Second)
				in[1-first].Hangup(w.now())
				accounts := slices.DeleteFunc(report.Reconcile("c", w.filed(5*time.Second, in...)).Accounts, func(a report.Account) bool {
					return a.From == "c" || a.To == "c"
				})
				if len(accounts) != 4 {
					t.Errorf("the accounts are %+v", accounts)
				}
				for _, a := range accounts {
					if a.State != report.Agreed || a.Lost < int(10*time.Second/tick) || a.Lost > int(12*time.Second/tick) {
						t.Errorf("%s to %s, %s: %s, with %d frames lost, where %d were captured", a.From, a.To, a.Kind, a.State, a.Lost, 10*time.Second/tick)
					}
				}
			})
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

// settleUnmet has parties that find no path dial together and hang up together. They may find one after that.
func settleUnmet(t *testing.T, seed uint64, registrarLag time.Duration, meetLate bool, parties ...string) {
	t.Helper()
	w := newWorld(t, seed)
	w.unrelayed, w.registrarLag, w.lag = true, registrarLag, 300*time.Millisecond
	in := w.gather(parties...)
	until := w.Now()
	for _, d := range in {
		d.Hangup(d.now())
	}
	w.run(2 * time.Second)
	w.unrelayed = !meetLate
	accounts := report.Reconcile("c", w.filed(25*time.Second, in...)).Accounts
	if len(accounts) != 2*len(in)*(len(in)-1) {
		t.Errorf("seed %d: the accounts are %+v", seed, accounts)
	}
	for _, l := range accounts {
		if l.State != report.Agreed || l.First != 0 || l.Lost != in[0].ticksBy(until) {
			t.Errorf("seed %d: %d were owed: %+v", seed, in[0].ticksBy(until), l)
		}
	}
}

func TestAGroupThatNeverMeetsSettlesBySatellite(t *testing.T) {
	need.Time(t)
	for seed := range uint64(6) {
		settleUnmet(t, seed, 250*time.Millisecond, false, three...)
	}
}

func TestPartiesThatMeetAfterHangingUpSettleThoughTheirNotesAreSlow(t *testing.T) {
	settleUnmet(t, 1, 400*time.Millisecond, true, two...)
}

func TestPartiesThatNeverMeetSettleThoughTheirNotesAreSlow(t *testing.T) {
	settleUnmet(t, 1, 400*time.Millisecond, false, two...)
}

// Each device is told true time, to within 20 ms, and is wrong by nearly that.
func TestPartiesThatNeverMeetSettleByVouchedClocksThoughTheirNotesAreSlow(t *testing.T) {
	need.Time(t)
	for _, registrarLag := range []time.Duration{400 * time.Millisecond, time.Second} {
		w := newWorld(t, 1)
		w.unrelayed, w.registrarLag, w.aged = true, registrarLag, time.Minute
		a := w.gather("a")[0]
		from, b := w.Now(), w.gather("b")[0]
		a.Vouch(a.now(), 19*time.Millisecond, 20*time.Millisecond)
		b.Vouch(b.now(), -19*time.Millisecond, 20*time.Millisecond)
		until := w.Now()
		a.Hangup(a.now())
		w.run(2 * time.Second)
		b.Hangup(b.now())
		c := report.Reconcile("c", w.filed(25*time.Second, a, b))
		if len(c.Accounts) != 4 {
			t.Errorf("%v: the accounts are %+v", registrarLag, c.Accounts)
		}
		for _, l := range c.Accounts {
			d := map[string]*device{"a": a, "b": b}[l.From]
			start, end := d.ticksBy(from), d.ticksBy(until)
			if l.State != report.Agreed || l.First > start+1 || l.First < start-10 || l.First+l.Lost < end || l.First+l.Lost > end+10 {
				t.Errorf("%v: frames %d to %d were owed: %+v", registrarLag, start, end, l)
			}
		}
	}
}

// a sleeps as a page while they have no path, so only its notes say when it hung up.
func TestAFalseAgeTakesNoFrameOutOfALedgerThoughNotesAreSlow(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.loss, w.aged, w.registrarLag, a.off = 1, time.Minute, 250*time.Millisecond, true
	w.run(4 * time.Second)
	a.off = false
	a.Leap(a.now())
	w.run(3 * time.Second)
	a.Hangup(a.now())
	owed := len(b.captured)
	w.run(5 * time.Second)
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(15*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.To == "a" && (l.Captured < owed || l.Captured > owed+75) {
			t.Errorf("%d were owed to a: %+v", owed, l)
		}
	}
}

// A ledger that is confirmed, by its ends or by the store, has all the frames of the time that the two shared, and few more.
func TestPartiesThatNeverMeetConfirmNoWrongCountWhateverBefallsThem(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := range uint64(30) {
		w, dice := newWorld(t, seed), rand.New(rand.NewPCG(seed, 3))
		in, story, leaps := []*device{}, "", false
		if seed%4 == 0 { // they have met, and b crashes
			in = w.gather(two...)
			in[1].off, in = true, in[:1]
		}
		if w.unrelayed, w.aged = true, time.Duration(dice.IntN(3)-1)*time.Minute; len(in) == 0 {
			in = w.gather("a")
		}
		pass := func() {
			s, leapt := w.befall(dice, in...)
			story, leaps = story+s, leaps || leapt
		}
		pass()
		w.run(5 * time.Second)
		from := w.Now()
		in, story = append(in, w.dial("b", "b's")), story+"b dials; "
		w.run(time.Second)
		pass()
		first, until := dice.IntN(2), w.Now()
		in[first].Hangup(in[first].now())
		story += in[first].who.Party + " hangs up; "
		pass()
		in[1-first].Hangup(in[1-first].now())
		agreed := 0
		for _, l := range report.Reconcile("c", w.filed(20*time.Second, in...)).Accounts {
			d := map[string]*device{"a": in[0], "b": in[1]}[l.From]
			start, end := d.ticksBy(from), d.ticksBy(until)
			if l.Confirmed && (!brackets(l, start, end, 80) || !leaps && l.Unheard > 0) || l.State == report.Disputed {
				t.Errorf("seed %d: %sframes %d to %d were owed: %+v", seed, story, start, end, l)
			} else if l.State == report.Agreed {
				agreed++
			}
		}
		if agreed != 4 {
			t.Errorf("seed %d: %s%d of 4 ledgers agree", seed, story, agreed)
		}
	}
}

// a sleeps as a page with no path to b, and hangs up as it wakes. The coordinators say that it did so before it slept.
func TestACoordinatorThatAgesANoteCannotMoveAHangUpAcrossASleep(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.loss, w.aged, a.off = 1, time.Minute, true
	w.run(10 * time.Second)
	a.off = false
	a.Leap(a.now())
	a.Hangup(a.now())
	owed := len(b.captured)
	w.run(5 * time.Second)
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(5*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.To == "a" && (l.Captured < owed-15 || l.Captured > owed+15) {
			t.Errorf("%d were owed to a: %+v", owed, l)
		}
	}
}

// Had b slept for that minute, it would be owed a minute more.
func TestPartiesThatNeverMeetSettleThoughADateStepsWhileTheyWait(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.unrelayed = true
	a, b := w.gather("a")[0], w.gather("b")[0]
	b.ahead = time.Minute
	b.Leap(b.now())
	w.run(time.Second)
	a.Hangup(a.now())
	b.Hangup(b.now())
	c := report.Reconcile("c", w.filed(5*time.Second, a, b))
	for _, l := range c.Accounts {
		d := map[string]*device{"a": a, "b": b}[l.From]
		if l.State != report.Agreed || !brackets(l, d.ticksBy(3*time.Second), d.ticksBy(7*time.Second), 15) {
			t.Errorf("they shared the time from 3 s to 7 s: %+v", l)
		}
	}
	if !c.Reconciled || len(c.Accounts) != 4 {
		t.Errorf("the accounts are %+v", c.Accounts)
	}
}
