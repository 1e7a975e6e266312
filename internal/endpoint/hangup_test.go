package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAHangUpDoesNotWaitForAPartyThatWithdrew(t *testing.T) {
	w := newWorld(t, 1)
	a := w.dial("a", "a's")
	w.run(time.Second)
	ghost := w.dial("x", "x's")
	ghost.off = true
	for _, h := range []meet.Hello{ghost.Hello(), ghost.Hello().Withdrawing()} {
		for _, n := range w.registrars {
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

// A phone goes into a pocket, or a page's clock leaps, while the last frames play out.
func TestNoSecondAfterAHangUpIsBadForAPartyThatSlept(t *testing.T) {
	for _, page := range []bool{false, true} {
		w := newWorld(t, 1)
		in := w.gather(two...)
		a := in[0]
		a.Hangup(w.now())
		w.run(100 * time.Millisecond)
		a.off = true
		w.run(10 * time.Second)
		if a.off = false; page {
			a.Leap(a.now())
		}
		a.poll()
		if r := w.filed(2*time.Second, a)[0]; len(r.Streams) != 1 || r.Streams[0].BadSeconds > r.Seconds {
			t.Errorf("page: %v; a call of %d s has the streams %+v", page, r.Seconds, r.Streams)
		}
	}
}

// Hangup "returns when the report is stored", and it also waits for Done.
func TestAPartyThatLeavesALossyCallIsSoonDone(t *testing.T) {
	need.TimeOrCI(t)
	const calls = 100
	slow, slowest := 0, time.Duration(0)
	for seed := range uint64(calls) {
		w := newWorld(t, seed)
		all := w.gather("leaves", "stays")
		w.loss = 0.06
		began := w.Now()
		for all[0].Hangup(w.now()); !all[0].Done() && w.Now()-began < 2*time.Minute; {
			w.run(100 * time.Millisecond)
		}
		if took := w.Now() - began; took > 5*time.Second {
			slow, slowest = slow+1, max(slowest, took)
		}
	}
	if slow > 0 {
		t.Errorf("%d of %d hang-ups took over 5 s, and up to %v", slow, calls, slowest)
	}
}

// Parties that hang up before their handshake is over meet by their notes first, and then again by their keys.
func TestPartiesThatHangUpWhileMeetingWriteEachLedgerOnce(t *testing.T) {
	for seed := range uint64(200) {
		w := newWorld(t, seed)
		w.loss = 0.2
		a, b := w.dial("a", "a's"), w.dial("b", "b's")
		w.run(100 * time.Millisecond)
		a.Hangup(w.now())
		b.Hangup(w.now())
		w.run(90 * time.Second)
		ours, _ := a.Report()
		theirs, _ := b.Report()
		if c := report.Reconcile("c", []report.Report{ours, theirs}); !c.Reconciled {
			t.Errorf("seed %d: both lived, and wrote\n%+v\n%+v", seed, ours.Ledgers, theirs.Ledgers)
		}
	}
}

// No last message can stop one end from confirming as the other is killed. What it confirms must be what the dead one did.
func TestACountThatIsConfirmedAsTheOtherEndIsKilledIsRight(t *testing.T) {
	need.Time(t)
	alone := 0
	for seed := range uint64(100) {
		w := newWorld(t, seed)
		w.loss = 0.15
		all := w.gather("lives", "dies")
		lives, dies := all[0], all[1]
		ticks := map[string]int{}
		hangUp := func(d *device) {
			d.Hangup(w.now())
			ticks[d.who.Party] = int(w.Now()/tick) + 1
		}
		w.run(tick / 2)
		for _, d := range [][]*device{{lives, dies}, {dies, lives}}[seed%2] {
			hangUp(d)
			w.run(tick * time.Duration(w.rand.IntN(4)))
		}
		w.run(350*time.Millisecond + time.Duration(w.rand.Int64N(int64(200*time.Millisecond))))
		dies.off = true
		_, filed := dies.Report()
		w.run(20 * time.Second)
		r, _ := lives.Report()
		for _, l := range r.Ledgers {
			from, to := lives, dies
			if l.From == "dies" {
				from, to = dies, lives
			}
			if !l.Confirmed || l.Kind != "audio" {
				continue
			}
			if played := len(to.heard[from.label]); l.Played != played || l.First+l.Captured != ticks[l.From] || l.Captured != l.Played+l.Lost {
				t.Errorf("seed %d: %d were captured and %d played, and it confirmed %+v", seed, ticks[l.From], played, l)
			}
			if !filed {
				alone++
			}
		}
	}
	if alone < 10 {
		t.Errorf("only %d ledgers were confirmed by one end alone, which shows too little", alone)
	}
}

// Each reaches one coordinator first, so their slots may clash, and some change slots while they settle.
func TestPartiesThatHangUpAsTheyDialTogetherWriteEachLedgerOnce(t *testing.T) {
	seeds := []uint64{17, 61, 131, 166, 419, 450}
	if need.Long() {
		for seed := range uint64(300) {
			seeds = append(seeds, 1000+seed)
		}
	}
	for _, seed := range seeds {
		hangUpAsTheyDial(t, seed, "a", "b", "c")
	}
	hangUpAsTheyDial(t, 5234, "a", "b", "c", "d")
}

func hangUpAsTheyDial(t *testing.T, seed uint64, parties ...string) {
	w := newWorld(t, seed)
	w.registrarLag, w.loss = time.Duration(seed%4)*60*time.Millisecond, float64(seed/4%2)*0.05
	var in []*device
	for _, party := range parties {
		in = append(in, w.dial(party, party+"'s"))
	}
	for _, d := range in {
		d.cut = [3]bool{true, true, true}
		d.cut[w.rand.IntN(3)] = false
		w.After(time.Duration(w.rand.IntN(1+int(seed%5)*400))*time.Millisecond, func() { d.cut = [3]bool{} })
	}
	w.lag = time.Duration(seed%3) * 15 * time.Millisecond
	w.run(time.Duration(w.rand.IntN(300)) * time.Millisecond)
	for _, d := range in {
		d.Hangup(d.now())
	}
	for _, l := range report.Reconcile("c", w.filed(25*time.Second, in...)).Accounts {
		if !l.Confirmed {
			t.Errorf("seed %d: %s>%s is %s", seed, l.From, l.To, l.State)
			return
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
	allAgreed(t, w.filed(2*time.Second, a, b))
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
