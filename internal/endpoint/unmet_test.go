package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// befall lets some time pass, in which one of the devices may sleep, step its date or lose the coordinators. It says which, and whether a clock leapt.
func (w *world) befall(dice *rand.Rand, in ...*device) (story string, leapt bool) {
	d, lasts, what := in[dice.IntN(len(in))], time.Duration(dice.Int64N(int64(12*time.Second)))>>dice.IntN(3), dice.IntN(8)
	if d.off = what < 2; what == 3 {
		d.cut = [3]bool{true, true, true}
	}
	if w.run(lasts); what == 2 {
		d.ahead += time.Minute
	}
	if d.off, d.cut, leapt = false, [3]bool{}, what == 1 || what == 2; leapt {
		d.Leap(d.now())
	}
	d.poll()
	w.run(time.Second)
	return fmt.Sprintf("%s %s for %v; ", d.who.Party, []string{"freezes", "sleeps as a page", "waits, and its date steps", "is cut off", "waits"}[min(what, 4)], lasts), leapt
}

// brackets reports whether an account is true to the frames from start until end having been owed. Each is counted or
// unheard, and no more than slack beyond either edge are counted.
func brackets(a report.Account, start, end, slack int) bool {
	mayFirst := a.First - a.UnheardBefore
	counted := a.Captured == 0 || a.First >= start-slack && a.First+a.Captured <= end+slack
	return counted && mayFirst <= start && mayFirst+a.Captured+a.Unheard >= end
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

// dialsAsOthersLeave has c get its place just before a and b hang up. For a while its way to the relay is still opening, and a reaches no coordinator.
func dialsAsOthersLeave(t *testing.T, while time.Duration) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	w.run(8 * time.Second)
	dialled, c := w.Now(), w.dial("c", "c's")
	w.drops, in[0].cut = func(to netip.AddrPort, _ int) bool { return to == c.addr }, [3]bool{true, true, true}
	w.After(while, func() { w.drops, in[0].cut = nil, [3]bool{} })
	if w.run(300 * time.Millisecond); !c.Admitted() {
		t.Fatal("the test shows nothing")
	}
	for _, d := range w.devices {
		d.Hangup(d.now())
	}
	call := report.Reconcile("c", w.filed(40*time.Second, in[0], in[1], c))
	if !call.Reconciled || len(call.Accounts) != 12 {
		t.Errorf("reconciled is %v with %d accounts", call.Reconciled, len(call.Accounts))
	}
	for _, l := range call.Accounts {
		d := map[string]*device{"a": in[0], "b": in[1], "c": c}[l.From]
		if (l.From == "c" || l.To == "c") && !brackets(l, d.ticksBy(dialled), d.ticksBy(dialled+300*time.Millisecond), 15) {
			t.Errorf("c shared 300 ms with each: %+v", l)
		}
	}
}

func TestAPartyThatDialsJustBeforeAnotherHangsUpHasAnAccountWithIt(t *testing.T) {
	dialsAsOthersLeave(t, time.Second)
}

func TestAPartyThatDialsJustBeforeAnotherHangsUpUnheardHasAnAccountWithIt(t *testing.T) {
	need.Time(t)
	dialsAsOthersLeave(t, 3*time.Second)
}

// A stay plays on for 400 ms after it hangs up, so its next may be there for the same frames, as any other receiver might.
func TestAccountsAreByStayAndEachHasItsOwnStaysVerdicts(t *testing.T) {
	need.Time(t)
	for gap := time.Duration(0); gap < 300*time.Millisecond; gap += 20 * time.Millisecond {
		w := newWorld(t, 1)
		a, b := w.gather("a")[0], w.gather("b")[0]
		w.run(3 * time.Second)
		b.Hangup(b.now())
		w.run(gap)
		again := w.dial("b", "b's")
		w.run(5 * time.Second)
		a.Hangup(a.now())
		again.Hangup(again.now())
		c := report.Reconcile("c", w.filed(25*time.Second, a, b, again))
		if !c.Reconciled || len(c.Accounts) != 8 {
			t.Errorf("a redial after %v: the accounts are %+v", gap, c.Accounts)
		}
		for _, l := range c.Accounts {
			to := again
			if l.Meeting == report.TagOf(a.Stay())^report.TagOf(b.Stay()) {
				to = b
			}
			if l.To != "b" || l.Kind != "audio" {
				continue
			}
			if played := len(to.heard[a.label]); l.Played != played || l.Captured != l.Played+l.Lost {
				t.Errorf("a redial after %v: %s played %d: %+v", gap, to.label, played, l)
			}
			for n := l.First; l.State == report.Agreed && n < l.First+l.Captured; n++ {
				if !to.ruled[fmt.Sprint(fmt.Sprint("a", 0, event.Audio), " ", n)] {
					t.Fatalf("a redial after %v: %s gave frame %d no verdict: %+v", gap, to.label, n, l)
				}
			}
		}
	}
}
