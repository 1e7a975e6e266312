package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// settleUnmet has parties that find no path dial together and hang up together. They may find one after that.
func settleUnmet(t *testing.T, seed uint64, deskLag time.Duration, meetLate bool, parties ...string) {
	t.Helper()
	w := newWorld(t, seed)
	w.unrelayed, w.deskLag, w.lag = true, deskLag, 300*time.Millisecond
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
	for _, deskLag := range []time.Duration{400 * time.Millisecond, time.Second} {
		w := newWorld(t, 1)
		w.unrelayed, w.deskLag, w.aged = true, deskLag, time.Minute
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
			t.Errorf("%v: the accounts are %+v", deskLag, c.Accounts)
		}
		for _, l := range c.Accounts {
			d := map[string]*device{"a": a, "b": b}[l.From]
			start, end := d.ticksBy(from), d.ticksBy(until)
			if l.State != report.Agreed || l.First > start+1 || l.First < start-10 || l.First+l.Lost < end || l.First+l.Lost > end+10 {
				t.Errorf("%v: frames %d to %d were owed: %+v", deskLag, start, end, l)
			}
		}
	}
}

// a has slept, so b must ask where its ledger starts. Their path lasts only until b has met a, and their notes may be too slow to say.
func TestALedgerStartsWhereTheSecondDialledThoughTheirPathDidNotLast(t *testing.T) {
	need.Time(t)
	for _, deskLag := range []time.Duration{0, time.Second} {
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
		w.loss, w.deskLag = 1, deskLag
		w.run(3 * time.Second)
		a.Hangup(a.now())
		b.Hangup(b.now())
		for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
			if l.From == "a" && l.Confirmed && (l.First > start+1 || l.First < start-80) || deskLag == 0 && l.State != report.Agreed {
				t.Errorf("%v: frames from %d were owed to b: %+v", deskLag, start, l)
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

// a sleeps as a page while they have no path, so only its notes say when it hung up.
func TestAFalseAgeTakesNoFrameOutOfALedgerThoughNotesAreSlow(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.loss, w.aged, w.deskLag, a.off = 1, time.Minute, 250*time.Millisecond, true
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
