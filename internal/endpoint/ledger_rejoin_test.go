package endpoint_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// Three lose their network, two others join, the registrars restart, and the three come back. Some must then change slots.
func TestBothEndsNameAMeetingAlikeAfterAChangeOfSlots(t *testing.T) {
	need.TimeOrCI(t)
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
		for i := range w.registrars {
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
		reports := w.reportsNow()
		for _, a := range report.Reconcile("c", reports).Accounts {
			if a.State == report.Waiting && a.Played > 0 {
				t.Errorf("seed %d: every party filed its report, and yet this waits for ever: %+v", seed, a)
				break
			}
		}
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
	reports := w.reportsNow()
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

// a crashes and dials again as b hangs up. b may play one frame of it, and then gets no packet for a while, so it hears late where its ledgers start.
func TestAPartyMetAfterAHangUpIsOwedNothingMoreOfAKindThatNeverPlayed(t *testing.T) {
	for gap := 120 * time.Millisecond; gap <= 400*time.Millisecond; gap += 40 * time.Millisecond {
		w := newWorld(t, 1)
		w.registrarLag = 150 * time.Millisecond
		in := w.gather(two...)
		in[0].off = true
		b, again := in[1], w.dial("a", "a's")
		again.size = func(frame.Order) int { return 20 }
		for again.Hello().Replaces == 0 { // it first learns which stay to replace
			w.run(time.Millisecond)
		}
		w.run(gap)
		b.Hangup(w.now())
		b.read = func(f frame.Played) {
			if f.Stay > 0 {
				b.read, w.drops = nil, func(to netip.AddrPort, _ int) bool { return to == b.addr }
				w.After(600*time.Millisecond, func() { w.drops = nil })
			}
		}
		w.run(2 * time.Second)
		again.Hangup(w.now())
		reports := w.filed(4*time.Second, b, again)
		if len(reports[1].Ledgers) != 4 {
			t.Fatalf("b hung up %v after a dialled, and a filed %+v", gap, reports[1].Ledgers)
		}
		for _, a := range report.Reconcile("c", reports).Accounts {
			if a.Meeting == reports[1].Ledgers[0].Meeting && a.State != report.Agreed {
				t.Errorf("b hung up %v after a dialled: %+v", gap, a)
			}
		}
	}
}

// No packet passes for 6 s. Meanwhile a and b hang up, c dials, and another device of a's dials. When c meets the first a at last, the second takes its place.
func TestAPartyThatIsReplacedWhileItSettlesWithANewcomerIsReconciled(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed)
		w.lag = 40 * time.Millisecond
		in := w.gather(two...)
		w.loss = 1
		w.After(6100*time.Millisecond, func() { w.loss = 0 })
		w.After(400*time.Millisecond, func() { in[1].Hangup(w.now()) })
		w.After(600*time.Millisecond, func() { in[0].Hangup(w.now()) })
		w.run(1200 * time.Millisecond)
		c := w.dial("c", "c's")
		w.After(4700*time.Millisecond, func() { c.Hangup(w.now()) })
		w.run(800 * time.Millisecond)
		again := w.dial("a", "a's other")
		w.After(1600*time.Millisecond, func() { again.Hangup(w.now()) })
		for _, a := range report.Reconcile("c", w.filed(30*time.Second, in[0], in[1], c, again)).Accounts {
			if !a.Confirmed {
				t.Errorf("seed %d: %s>%s is %s", seed, a.From, a.To, a.State)
			}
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
			if w.loss, w.registrarLag = 1, time.Second; !slowNotes {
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

func TestAPartyThatDiesAndComesBackIsSeenAgainAndBreaksNoPromise(t *testing.T) {
	call := simtest.Start(t, `
name: rejoin
duration: 12s
seed: 1
relays: [{id: a, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, networks: [{name: lte, up: {kbps: 2000, delay: 40ms}, down: {kbps: 4000, delay: 40ms}}]}
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 20000, delay: 5ms}, down: {kbps: 20000, delay: 5ms}}]}
`)
	call.Run(3 * time.Second)
	call.Kill("tech")
	call.Run(2 * time.Second)
	call.Do(scenario.Event{Do: scenario.Restart, Target: "tech"})
	call.Finish()
	for _, stream := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
		if gap := call.Played(stream[0], stream[1]).Between(7*time.Second, 12*time.Second).LongestGap(); gap > 200*time.Millisecond {
			t.Errorf("%v froze for %v after the party was back", stream, gap)
		}
	}
}

func TestAPartyThatRestartsGivesNoFrameTwoVerdictsAndSettlesItsLedgers(t *testing.T) {
	simtest.Start(t, "../../audit/open/party-restarts.yaml").Finish()
}
