package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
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
