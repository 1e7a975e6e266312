package endpoint_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// a has slept, so b must ask where its ledger starts. Their path lasts only until b has met a, and their notes may be too slow to say.
func TestALedgerStartsWhereTheSecondDialledThoughTheirPathDidNotLast(t *testing.T) {
	need.Time(t)
	for _, registrarLag := range []time.Duration{0, time.Second} {
		w := newWorld(t, 1)
		w.unrelayed = true
		a := w.gather("a")[0]
		a.off = true
		w.run(4 * time.Second)
		a.off = false
		w.run(3 * time.Second)
		start, b := len(a.captured), w.gather("b")[0]
		for w.unrelayed = false; len(eventsOf[event.Peer](b)) == 0; {
			w.run(time.Millisecond)
		}
		w.loss, w.registrarLag = 1, registrarLag
		w.run(3 * time.Second)
		a.Hangup(a.now())
		b.Hangup(b.now())
		for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
			if l.From == "a" && l.Confirmed && (l.First > start+1 || l.First < start-80) || registrarLag == 0 && l.State != report.Agreed {
				t.Errorf("%v: frames from %d were owed to b: %+v", registrarLag, start, l)
			}
		}
	}
}

// The page's clock leapt before the other dialled, and that one waits 3 s to be let in.
func TestALedgerHasTheFramesOfASlowSetUpThoughItsReceiverHasLeapt(t *testing.T) {
	w := newWorld(t, 1)
	a := w.gather("a")[0]
	a.ahead = time.Minute
	a.Leap(a.now())
	w.run(time.Second)
	b := w.dial("b", "b's")
	b.cut = [3]bool{true, true, true}
	w.run(3 * time.Second)
	b.cut = [3]bool{}
	w.run(3 * time.Second)
	a.Hangup(a.now())
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(3*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.From == "b" && l.First != 0 {
			t.Errorf("all of b's frames were owed: %+v", l)
		}
	}
}

// They find a path only after a while. The ledgers start where the second dialled, however unevenly the first had captured.
func TestALedgerStartsWhereTheSecondDialledThoughTheyMeetLate(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := range uint64(30) {
		w, dice := newWorld(t, seed), rand.New(rand.NewPCG(seed, 4))
		w.unrelayed = true
		in := w.gather("a")
		before, _ := w.befall(dice, in...)
		w.run(5 * time.Second)
		from := w.Now()
		in = append(in, w.dial("b", "b's"))
		w.run(time.Second)
		after, leapt := w.befall(dice, in...)
		w.unrelayed = false
		w.run(8 * time.Second)
		until := w.Now()
		for _, d := range in {
			d.Hangup(d.now())
		}
		for _, l := range report.Reconcile("c", w.filed(2*time.Second, in...)).Accounts {
			d := map[string]*device{"a": in[0], "b": in[1]}[l.From]
			if start := d.ticksBy(from); l.State != report.Agreed || l.Played == 0 || !brackets(l, start, d.ticksBy(until), 80) || !leapt && l.Unheard > 0 {
				t.Errorf("seed %d: %sb dials; %sframes from %d were owed: %+v", seed, before, after, start, l)
			}
		}
	}
}

// a hears of b only after b's date has stepped.
func TestALedgerHasTheFramesFromBeforeAStepThatNoNotePreceded(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	a := w.gather("a")[0]
	w.isolate(a)
	start, b := len(a.captured), w.gather("b")[0]
	b.ahead = time.Minute
	b.Leap(b.now())
	w.loss, a.cut = 0, [3]bool{}
	w.run(8 * time.Second)
	a.Hangup(a.now())
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(5*time.Second, a, b)).Accounts {
		if l.From == "a" && l.First > start+15 {
			t.Errorf("frames from %d were owed: %+v", start, l)
		}
	}
}

// The same, but either clock may leap, by a sleep or a step, and b may be a rejoin. Frames that may be from before b dialled are unheard.
func TestFramesAreUnheardWhereALeapHasHiddenALedgersStart(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for c := range 8 {
		senders, sleeps, rejoins := c&1 != 0, c&2 != 0, c&4 != 0
		w := newWorld(t, 1)
		a := w.gather("a")[0]
		if rejoins {
			w.gather("b")[0].off = true
		}
		w.isolate(a)
		start, b := len(a.captured), w.gather("b")[0]
		page := b
		if senders {
			page = a
		}
		if page.off = sleeps; sleeps {
			w.run(5 * time.Second)
		} else {
			page.ahead = time.Minute
		}
		page.off = false
		page.Leap(page.now())
		w.loss, a.cut = 0, [3]bool{}
		w.run(8 * time.Second)
		a.Hangup(a.now())
		b.Hangup(b.now())
		reports := w.filed(2*time.Second, a, b)
		for _, l := range report.Reconcile("c", reports).Accounts {
			if l.From != "a" || l.Meeting != reports[1].Ledgers[0].Meeting {
				continue
			}
			// Only after a sender's sleep or a receiver's step were all the frames that were owed surely so.
			counted := l.First <= start+15
			if l.State != report.Agreed || l.Played == 0 || !brackets(l, start, l.First+l.Captured, 75) || counted != (senders == sleeps) {
				t.Errorf("case %d: frames from %d were owed: %+v", c, start, l)
			}
			for _, own := range slices.Concat(reports[0].Ledgers, reports[1].Ledgers) {
				if own.From == "a" && own.Meeting == l.Meeting && own.Confirmed != l.Confirmed {
					t.Errorf("case %d: an end has %+v, and the store %+v", c, own, l)
				}
			}
		}
	}
}

func TestACallReconcilesWhoseSecondPartyDialledWhileAPageSlept(t *testing.T) {
	w := newWorld(t, 1)
	a := w.gather("a")[0]
	a.off = true
	w.run(time.Second)
	b := w.gather("b")[0]
	a.off = false
	a.Leap(a.now())
	w.run(4 * time.Second)
	a.Hangup(a.now())
	b.Hangup(b.now())
	if c := report.Reconcile("c", w.filed(2*time.Second, a, b)); !c.Reconciled {
		t.Errorf("the accounts are %+v", c.Accounts)
	}
}

// Both ends see just what they would if b's date had stepped, and it had dialled that much later.
func TestCoordinatorsThatCallASleepAStepCannotMakeALedgerStartLate(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	a := w.gather("a")[0]
	w.isolate(a)
	start, b := len(a.captured), w.gather("b")[0]
	b.off = true
	w.run(5 * time.Second)
	b.off, w.slowed = false, 5*time.Second
	b.Leap(b.now())
	w.loss, a.cut = 0, [3]bool{}
	w.run(8 * time.Second)
	a.Hangup(a.now())
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(2*time.Second, a, b)).Accounts {
		if l.State != report.Agreed || l.From == "a" && l.First-l.UnheardBefore > start {
			t.Errorf("frames from %d were owed: %+v", start, l)
		}
	}
}

// They find a path only after one has hung up, or both. The other has slept before, or is a rejoin, so it is asked where the ledger starts.
func TestPartiesThatMeetOnlyAfterAHangUpCountTheTimeThatTheyShared(t *testing.T) {
	need.Time(t)
	for _, c := range []struct{ rejoins, both bool }{{}, {both: true}, {rejoins: true}, {true, true}} {
		w := newWorld(t, 1)
		w.unrelayed = !c.rejoins
		a := w.gather("a")[0]
		if c.rejoins {
			w.gather("b")[0].off, w.unrelayed = true, true
		}
		a.off = true
		w.run(4 * time.Second)
		a.off = false
		w.run(3 * time.Second)
		from, b := w.Now(), w.gather("b")[0]
		until := w.Now()
		if b.Hangup(b.now()); c.both {
			a.cut = [3]bool{true, true, true}
		}
		if w.run(3 * time.Second); c.both {
			a.Hangup(a.now())
		}
		w.unrelayed = false
		w.run(8 * time.Second)
		a.Hangup(a.now())
		agreed := 0
		for _, l := range report.Reconcile("c", w.filed(20*time.Second, a, b)).Accounts {
			d := map[string]*device{"a": a, "b": b}[l.From]
			start, end := d.ticksBy(from), d.ticksBy(until)
			if l.Confirmed && (l.First > start+15 || l.First < start-80 || l.First+l.Captured < end || l.First+l.Captured > end+20) {
				t.Errorf("%+v: frames %d to %d were owed: %+v", c, start, end, l)
			} else if l.State == report.Agreed {
				agreed++
			}
		}
		if agreed != 4 {
			t.Errorf("%+v: %d of 4 ledgers agree", c, agreed)
		}
	}
}

func TestALedgerStartsNoLaterThanItsReceiverDialledThoughItsSenderPaused(t *testing.T) {
	need.Time(t)
	for _, lag := range []time.Duration{0, 40 * time.Millisecond, 80 * time.Millisecond} {
		for _, pauses := range []bool{false, true} {
			w := newWorld(t, 1)
			w.lag = lag
			a := w.dial("a", "a's")
			w.run(2 * time.Second)
			a.slow = pauses // its camera and microphone stop for a while
			w.run(3 * time.Second)
			a.slow = false
			w.run(2*time.Second + tick/2)
			before := len(a.captured)
			b := w.dial("b", "b's")
			w.run(5 * time.Second)
			a.Hangup(a.now())
			b.Hangup(b.now())
			for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
				if !l.Confirmed || l.From == "a" && (l.First > before || l.First < before-75) {
					t.Errorf("lag %v, pauses %v: %d were captured before b dialled: %+v", lag, pauses, before, l.Ledger)
				}
			}
		}
	}
}

// They meet within 400 ms of dialling, so the sound from before that is still in time.
func TestSoundFromJustBeforeTwoPartiesMeetPlays(t *testing.T) {
	w := newWorld(t, 1)
	a, b := w.dial("a", "a's"), w.dial("b", "b's")
	for len(b.Roster()) == 0 {
		w.run(time.Millisecond)
	}
	before, first := len(a.captured), -1
	b.read = func(f frame.Played) {
		if first < 0 && f.Kind == event.Audio {
			first = int(f.Number)
		}
	}
	if w.run(time.Second); first < 0 || first > before-5 {
		t.Errorf("%d ticks of sound were captured before they met, and the first to play was number %d", before, first)
	}
}
