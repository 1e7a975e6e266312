package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// Hangup "returns when the report is stored", and it also waits for Done.
func TestAPartyThatLeavesALossyCallIsSoonDone(t *testing.T) {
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
