package endpoint_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// A browser files its draft when its tab is closed.
func TestTwoDraftsDoNotReconcile(t *testing.T) {
	w := newWorld(t, 1)
	all := w.gather("a", "b")
	if c := report.Reconcile("c", []report.Report{all[0].Draft(w.now()), all[1].Draft(w.now())}); c.Reconciled {
		t.Errorf("they talked for 3 s, and the call reconciles with %d accounts", len(c.Accounts))
	}
}

// reconcile does as the coordinators do: a call does not reconcile while the roster has given a place to a stay that has no report.
func (w *world) reconcile(reports []report.Report) report.Call {
	c := report.Reconcile("c", reports)
	for _, e := range w.registrars[2].Roster().Events(0, 1000) {
		c.Reconciled = c.Reconciled && slices.ContainsFunc(reports, func(r report.Report) bool { return r.Stay == report.StayName(e.Stay) })
	}
	return c
}

// crashAndRejoin has both come back on other devices, so only the coordinators can tell of the first half.
func crashAndRejoin(t *testing.T, meanwhile func(w *world, registrar int)) {
	t.Helper()
	w := newWorld(t, 1)
	for _, d := range w.gather("a", "b") {
		d.off = true
	}
	for i := range w.registrars {
		meanwhile(w, i)
	}
	a, b := w.dial("a", "a's other"), w.dial("b", "b's other")
	w.run(10 * time.Second)
	a.Hangup(w.now())
	b.Hangup(w.now())
	if c := w.reconcile(w.filed(25*time.Second, a, b)); c.Reconciled || len(c.Accounts) != 4 {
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
		if c := w.reconcile(w.filed(3*time.Second, a, b)); c.Reconciled || len(c.Accounts) != 4 {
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
		for i, n := range w.registrars {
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

// This world has no store, and each registrar in turn loses its disk.
func TestACallDoesNotReconcileThoughNoDiskHasBeenThereSinceTwoStaysCrashed(t *testing.T) {
	crashAndRejoin(t, func(w *world, registrar int) {
		w.restart(registrar)
		w.run(recovers)
	})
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

func TestAPartyThatDialsAsAnotherLeavesConfirmsNothingThatTheOtherDidNotFile(t *testing.T) {
	for after := time.Duration(0); after < 1500*time.Millisecond; after += 100 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			w := newWorld(t, 1)
			in := w.gather(two...)
			in[0].Hangup(w.now())
			var late *device
			w.After(after, func() { late = w.dial("c", "c's") })
			reports := w.filed(5*time.Second, in[0])
			in[1].Hangup(w.now())
			late.Hangup(w.now())
			reports = append(reports, w.filed(25*time.Second, in[1], late)...)
			for _, l := range reports[2].Ledgers {
				if l.Confirmed && (l.From == "a" || l.To == "a") && !slices.Contains(reports[0].Ledgers, l) {
					t.Fatalf("c confirmed %+v, which a's report lacks", l)
				}
			}
		})
	}
}

// b has filed its report when d turns up. Its slot is wanted, so it leaves at once, and d never hears its tally.
func TestANewcomerFilesNoLedgerOfAPartyThatHadFiledAndHadToGo(t *testing.T) {
	hangUpAsTheyDial(t, 5061, "a", "b", "c", "d")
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

// visits has a clinic stay in its room while 43 patients come and go. The first is cut off throughout its hang-up. The clinic's report is the last.
func visits(t *testing.T) []report.Report {
	w := newWorld(t, 1)
	clinic := w.gather("clinic")[0]
	var patients []*device
	for n := range 43 {
		d := w.gather(fmt.Sprint("patient", n))[0]
		if patients = append(patients, d); n == 0 {
			w.isolate(d)
		}
		if d.Hangup(d.now()); n == 0 {
			w.run(25 * time.Second)
			w.loss = 0
		}
		w.run(2 * time.Second)
	}
	clinic.Hangup(clinic.now())
	return w.filed(25*time.Second, append(patients, clinic)...)
}

func TestACallOfManyVisitsReconcilesOnlyWithEveryReport(t *testing.T) {
	need.Time(t)
	t.Parallel()
	reports := visits(t)
	if c := report.Reconcile("c", reports); !c.Reconciled || len(c.Accounts) < 4*43 {
		t.Errorf("of %d accounts these are unconfirmed: %+v", len(c.Accounts), slices.DeleteFunc(c.Accounts, func(a report.Account) bool { return a.Confirmed }))
	}
	for i := range reports {
		// Only the ledgers are to show that the report is missing.
		rest := slices.Delete(slices.Clone(reports), i, i+1)
		for j := range rest {
			rest[j].Others = nil
		}
		if report.Reconcile("c", rest).Reconciled {
			t.Errorf("the call reconciles without %s", reports[i].Party)
		}
	}
}

func TestAReportHasEveryStayThatItsPartyMet(t *testing.T) {
	need.Time(t)
	t.Parallel()
	if r := visits(t)[43]; len(r.Ledgers) != 4*43 || len(r.Streams) != 43 {
		t.Errorf("it has %d ledgers and %d streams of 43 stays", len(r.Ledgers), len(r.Streams))
	}
}

// a never hears of c, and files its report. Only the coordinators can tell c that a has gone, as they do when d dials.
func TestAStrangerThatHasLeftIsNotWaitedForAndIsOwedNothingLater(t *testing.T) {
	w := newWorld(t, 1)
	a := w.gather("a")[0]
	w.isolate(a)
	c := w.dial("c", "c's")
	w.run(time.Second)
	a.GiveUp(a.now())
	shared := len(c.captured)
	w.run(time.Second)
	w.loss, a.cut = 0, [3]bool{}
	a.poll()
	w.run(time.Second)
	d := w.gather("d")[0]
	known := len(c.captured)
	w.run(5 * time.Second)
	c.Hangup(c.now())
	d.Hangup(d.now())
	call := report.Reconcile("c", w.filed(3*time.Second, a, c, d))
	if !call.Reconciled || len(call.Accounts) != 8 {
		t.Errorf("3 s after the last hang-up the accounts are %+v", call.Accounts)
	}
	for _, l := range call.Accounts {
		if l.From == "c" && l.To == "a" && (l.Captured > 0 || l.Unheard < shared || l.Unheard > known) {
			t.Errorf("they shared %d frames, and by frame %d c knew that a had gone: %+v", shared, known, l)
		}
	}
}

func TestADraftFromBeforeAMeetingConfirmsNoCount(t *testing.T) {
	w := newWorld(t, 1)
	anna := w.gather("anna")[0]
	draft := anna.Draft(anna.now())
	ben := w.gather("ben")[0]
	anna.off = true
	ben.GiveUp(ben.now())
	w.run(time.Second)
	his, _ := ben.Report()
	accounts := report.Reconcile("c", []report.Report{draft, his}).Accounts
	if len(accounts) == 0 || slices.ContainsFunc(accounts, func(a report.Account) bool { return a.State != report.Waiting }) {
		t.Errorf("want accounts that wait for her report: %+v", accounts)
	}
}
