package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// Three lose their network, two others join, the desks restart, and the three come back. Some must then change slots.
func TestBothEndsNameAMeetingAlikeAfterAChangeOfSlots(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newWorld(t, seed)
		away := w.gather("x", "y", "z")
		for _, d := range away {
			d.off = true
		}
		w.run(7 * time.Second)
		w.gather("a", "b")
		w.run(9 * time.Second)
		for i := range w.desks {
			w.restart(i)
		}
		w.run(2 * time.Second)
		for _, d := range away {
			d.off = false
		}
		w.run(15 * time.Second)
		for _, d := range w.devices {
			d.Hangup(w.now())
		}
		w.run(25 * time.Second)
		var reports []report.Report
		for _, d := range w.devices {
			r, _ := d.Report()
			reports = append(reports, r)
		}
		for _, a := range report.Reconcile("c", reports).Accounts {
			if a.State == report.Waiting && a.Played > 0 {
				t.Errorf("seed %d: every party filed its report, and yet this waits for ever: %+v", seed, a)
				break
			}
		}
	}
}

// A browser files its draft when its tab is closed.
func TestTwoDraftsDoNotReconcile(t *testing.T) {
	w := newWorld(t, 1)
	all := w.gather("a", "b")
	if c := report.Reconcile("c", []report.Report{all[0].Draft(w.now()), all[1].Draft(w.now())}); c.Reconciled {
		t.Errorf("they talked for 3 s, and the call reconciles with %d accounts", len(c.Accounts))
	}
}

// crashAndRejoin has both come back on other devices, so only the coordinators can tell of the first half.
func crashAndRejoin(t *testing.T, meanwhile func(w *world, desk int)) {
	t.Helper()
	w := newWorld(t, 1)
	for _, d := range w.gather("a", "b") {
		d.off = true
	}
	for i := range w.desks {
		meanwhile(w, i)
	}
	a, b := w.dial("a", "a's other"), w.dial("b", "b's other")
	w.run(10 * time.Second)
	a.Hangup(w.now())
	b.Hangup(w.now())
	if c := report.Reconcile("c", w.filed(25*time.Second, a, b)); c.Reconciled || len(c.Accounts) != 4 {
		t.Errorf("reconciled is %v, by %+v", c.Reconciled, c.Accounts)
	}
}

func TestACallDoesNotReconcileWithoutTwoWhoCrashedAndWereReplaced(t *testing.T) {
	crashAndRejoin(t, func(*world, int) {})
	crashAndRejoin(t, (*world).reboot)
}

func TestACallDoesNotReconcileWithoutTwoWhomTheNextMayNotMeet(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *world, first []*device){
		"their tokens expired": func(w *world, _ []*device) { w.run(2 * time.Minute) },
		"the call was ended":   func(w *world, _ []*device) { w.remove(""); w.run(5 * time.Second) },
		"they hung up, and their reports have not come": func(w *world, first []*device) {
			for _, d := range first {
				d.off = false
				d.Hangup(w.now())
			}
			w.run(5 * time.Second)
		},
	} {
		w := newWorld(t, 1)
		w.tokenLife = time.Minute
		first := w.gather("a", "b")
		first[0].off, first[1].off = true, true
		meanwhile(w, first)
		a, b := w.dial("a", "a's other"), w.dial("b", "b's other")
		w.run(8 * time.Second)
		a.Hangup(w.now())
		b.Hangup(w.now())
		if c := report.Reconcile("c", w.filed(3*time.Second, a, b)); c.Reconciled || len(c.Accounts) != 4 {
			t.Errorf("%s: reconciled is %v, by %d accounts", name, c.Reconciled, len(c.Accounts))
		}
	}
}

// No answer reaches it, so it has nothing to report. That is so whether it then gives up or crashes.
func TestACallReconcilesWithoutAPartyThatWasOnlyOfferedAPlace(t *testing.T) {
	for _, meanwhile := range []func(*world, int){func(*world, int) {}, (*world).reboot} {
		w := newWorld(t, 1)
		a := w.dial("a", "a's")
		w.run(time.Second)
		ghost := w.dial("x", "x's")
		ghost.off = true
		for i, n := range w.desks {
			a, _ := n.Hello(w.now(), ghost.who, ghost.Hello())
			n.wake(a.Wake)
			meanwhile(w, i)
		}
		b := w.dial("b", "b's")
		w.run(10 * time.Second)
		a.Hangup(w.now())
		b.Hangup(w.now())
		if reports := w.filed(25*time.Second, a, b); !report.Reconcile("c", reports).Reconciled {
			t.Errorf("the call does not reconcile: %+v", reports)
		}
	}
}

func TestAHangUpDoesNotWaitForAPartyThatWithdrew(t *testing.T) {
	w := newWorld(t, 1)
	a := w.dial("a", "a's")
	w.run(time.Second)
	ghost := w.dial("x", "x's")
	ghost.off = true
	for _, h := range []meet.Hello{ghost.Hello(), ghost.Hello().Withdrawing()} {
		for _, n := range w.desks {
			a, _ := n.Hello(w.now(), ghost.who, h)
			n.wake(a.Wake)
		}
		w.run(time.Second)
	}
	a.Hangup(w.now())
	w.run(2 * time.Second)
	if _, written := a.Report(); !written {
		t.Error("it has written no report 2 s after hanging up")
	}
}

// This world has no store, as if there were no majority, and every desk loses its disk.
func TestACallDoesNotReconcileThoughNobodyRemembersTheStaysThatCrashed(t *testing.T) {
	need.Fix(t, "A5")
	crashAndRejoin(t, (*world).restart)
}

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

// One falls asleep just as the other has accepted it, and hangs up as it wakes.
func TestAPartyThatOnlyOneSideAcceptedLeavesNoLedgerWaiting(t *testing.T) {
	need.Time(t)
	oneSided := 0
	for seed := range uint64(8) {
		w := newWorld(t, seed)
		a, b := w.dial("a", "a's"), w.dial("b", "b's")
		for len(a.Roster())+len(b.Roster()) == 0 {
			w.run(time.Millisecond)
		}
		w.loss = 1
		for _, d := range w.devices {
			d.off = len(d.Roster()) == 0
		}
		w.run(time.Second)
		oneSided += 2 - len(a.Roster()) - len(b.Roster())
		var reports []report.Report
		for _, d := range w.devices {
			d.off = false
			d.GiveUp(w.now())
			d.poll()
			r, _ := d.Report()
			reports = append(reports, r)
		}
		if c := report.Reconcile("c", reports); !c.Reconciled {
			t.Errorf("seed %d: both filed their reports, and these wait for ever: %+v", seed, c.Accounts)
		}
		for _, r := range reports {
			if len(r.Ledgers) > 0 && report.Reconcile("c", []report.Report{r}).Reconciled {
				t.Errorf("seed %d: the call reconciles before the other end has filed", seed)
			}
		}
	}
	if oneSided == 0 {
		t.Error("both always accepted each other")
	}
}

// Its phone sleeps, a laptop takes its name and hangs up, and the phone wakes. Its peer has then met it twice.
func TestAPartyThatComesBackAfterANamesakeLeavesNoLedgerWaiting(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	in[1].off = true
	laptop := w.dial("b", "laptop")
	w.run(9 * time.Second)
	laptop.Hangup(w.now())
	w.run(3 * time.Second)
	in[1].off = false
	w.run(5 * time.Second)
	w.talk(w.Now()-time.Second, in...)
	for _, d := range in {
		d.Hangup(w.now())
	}
	w.run(3 * time.Second)
	var reports []report.Report
	for _, d := range w.devices {
		r, _ := d.Report()
		reports = append(reports, r)
	}
	played, lost := 0, -laptop.ticksBy(in[0].heard[laptop.label][0]) // it captured while it waited for the name
	for _, a := range report.Reconcile("c", reports).Accounts {
		if !a.Confirmed {
			t.Errorf("every party filed its report, and yet: %+v", a)
		}
		if a.From == "b" && a.Kind == "audio" {
			played, lost = played+a.Played, lost+a.Lost
		}
	}
	if want := len(in[0].heard[in[1].label]) + len(in[0].heard[laptop.label]); played != want || lost > 50 {
		t.Errorf("the accounts have %d played and %d lost, and %d were played", played, lost, want)
	}
}
