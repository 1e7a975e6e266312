package cell

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/roster"
)

func TestWhatOnlyOneDiskHadOutlivesARestartUntilItIsHandedIn(t *testing.T) {
	const founded, left, refounded = time.Hour, 2 * time.Hour, 3 * time.Hour
	old, next := roster.New(), roster.New()
	for _, s := range []*roster.State{old, next} {
		s.Found(founded)
		s.Apply(founded, roster.Entry{Settled: &roster.Settled{History: founded, First: true}})
	}
	old.Apply(left, roster.Entry{Leave: &roster.Leave{Call: "c1", Stay: roster.Stay{Number: 1}, Why: roster.HungUp, Lost: &roster.Lost{Party: "tech"}}})
	next.Found(refounded)

	path := filepath.Join(t.TempDir(), salvageFile)
	boot := func(disk *roster.State) *Cell {
		m := new(Cell)
		m.salvaged.open(path, slog.Default())
		m.keep(roster.New(), disk)
		return m
	}
	boot(old).keep(old, next)
	boot(next)
	m := boot(next)
	found := m.salvaged.pending()
	if !reflect.DeepEqual(found.Handed, roster.Handed{History: refounded, Held: founded, Before: []time.Duration{}, More: true}) || len(found.Events) != 1 || found.Events[0] != old.Events(0, 1)[0] {
		t.Fatalf("after two restarts it would hand in %+v", found)
	}
	m.salvaged.handedIn(found)
	if found := boot(next).salvaged.pending(); len(found.Events) != 0 {
		t.Errorf("it would hand in again %+v", found)
	}
}

// The backend has had the leave, so it is in no outbox.
func TestADiskSaysThatItHadMoreThanTheFounderThoughItHasNoEventLeft(t *testing.T) {
	for _, more := range []bool{false, true} {
		old, next := roster.New(), roster.New()
		for _, s := range []*roster.State{old, next} {
			s.Found(time.Hour)
			s.Apply(time.Hour, roster.Entry{Settled: &roster.Settled{History: time.Hour, First: true}})
			s.Apply(2*time.Hour, roster.Entry{Counted: "c1"})
		}
		if more {
			old.Apply(3*time.Hour, roster.Entry{Delivered: &roster.Delivered{UpTo: 1}})
		}
		next.FoundAfter(4*time.Hour, roster.Gap{From: time.Hour, Until: 4 * time.Hour}, 0)
		m := &Cell{salvaged: salvaged{path: filepath.Join(t.TempDir(), salvageFile)}}
		m.keep(old, next)
		if m.keep(roster.New(), next); m.salvaged.pending().More != more { // it has restarted
			t.Errorf("it had more: %v, and hands in %+v", more, m.salvaged.pending())
		}
	}
}

// A busy leader's log always ends in entries that no other has.
func TestOnlyTheStaysThatADisksLastEntriesEndedAreInDoubt(t *testing.T) {
	leave := func(stay uint64) roster.Entry {
		return roster.Entry{Leave: &roster.Leave{Call: fmt.Sprint(stay), Stay: roster.Stay{Number: stay}, Why: roster.HungUp}}
	}
	old, next := roster.New(), roster.New()
	for _, s := range []*roster.State{old, next} {
		s.Found(time.Hour)
		s.Reach(roster.Point{Term: 1, Index: 1})
		s.Apply(time.Hour, roster.Entry{Settled: &roster.Settled{History: time.Hour, First: true}})
		s.Apply(time.Hour, roster.Entry{Seeded: time.Hour})
		for stay := range uint64(3) {
			s.Apply(2*time.Hour, roster.Entry{Join: &roster.Join{Call: fmt.Sprint(stay), Number: stay, Idle: true}})
		}
	}
	m := &Cell{salvaged: salvaged{path: filepath.Join(t.TempDir(), salvageFile)}}
	for stay := range uint64(2) {
		m.unapplied = append(m.unapplied, consensus.Entry{Term: 1, Index: 2 + stay, Date: dateOf(3*time.Hour + time.Duration(stay)), Data: roster.Encode(leave(stay))})
	}
	next.Reach(roster.Point{Term: 1, Index: 2})
	next.Apply(3*time.Hour, leave(0))
	next.FoundAfter(4*time.Hour, roster.Gap{From: 2 * time.Hour, Until: 4 * time.Hour}, 0)
	next.Apply(4*time.Hour, leave(1))
	next.Apply(4*time.Hour, leave(2))
	before := next.Findings()
	m.keep(old, next)
	found := m.salvaged.pending()
	next.Apply(4*time.Hour, roster.Entry{Handed: &found.Handed})
	next.Apply(4*time.Hour, roster.Entry{Settled: &roster.Settled{History: 4 * time.Hour}})
	if len(found.Events) != 1 || next.LastEvent() != 6 {
		t.Errorf("it hands in %+v, to %d events", found.Events, next.LastEvent())
	}
	for _, e := range next.Events(3, 3) {
		_, waited := before.Review(e)
		if e, waits := next.Findings().Review(e); !waited || waits || e.Unsure != (e.Stay == 1) {
			t.Errorf("%+v waited: %v, and waits: %v", e, waited, waits)
		}
	}
}

// Its only snapshot is the one that began its history, as it is until the log has grown long. That history may never have been settled.
func TestADiskThatHasAppliedNothingSinceItRestartedCastsNoDoubtOnOtherStays(t *testing.T) {
	for _, shared := range []roster.Entry{{Settled: &roster.Settled{History: time.Hour}}, {Seeded: time.Hour}} {
		old, next := roster.New(), roster.New()
		for _, s := range []*roster.State{old, next} {
			s.Found(time.Minute)
			s.Apply(time.Minute, roster.Entry{Settled: &roster.Settled{History: time.Minute, First: true}})
			s.Found(time.Hour)
		}
		next.Reach(roster.Point{Term: 1, Index: 1})
		next.Apply(2*time.Hour, shared)
		next.Found(4 * time.Hour)
		m := &Cell{salvaged: salvaged{path: filepath.Join(t.TempDir(), salvageFile)}}
		m.Abandon([]consensus.Entry{
			{Term: 1, Index: 1, Date: dateOf(2 * time.Hour), Data: roster.Encode(shared)},
			{Term: 1, Index: 2, Date: dateOf(3 * time.Hour), Data: roster.Encode(roster.Entry{Counted: "c1"})},
		})
		if m.keep(old, next); m.salvaged.pending().More {
			t.Errorf("settled: %v, and every stay from before the founding is in doubt", shared.Settled != nil)
		}
	}
}

// The old leader was committing both as all stopped, and their parties then told the others.
func TestALeaveThatBothHistoriesHaveForOneReasonIsNotInDoubt(t *testing.T) {
	found := Salvage{roster.Handed{Left: []uint64{1, 2}}, []roster.Event{{Stay: 1, Left: roster.HungUp, Unsure: true}, {Stay: 2, Left: roster.HungUp}}}
	found = found.Without([]roster.Event{{Stay: 1, Left: roster.HungUp, At: time.Hour}, {Stay: 2, Left: roster.Filed}})
	if len(found.Left) != 1 || len(found.Events) != 1 || found.Left[0] != 2 || found.Events[0].Stay != 2 {
		t.Errorf("it hands in %+v", found)
	}
}

func TestANoticeOfLossThatWasOwedOutlastsAChangeOfSize(t *testing.T) {
	old, next := roster.New(), roster.New()
	old.Found(time.Hour)
	old.Apply(2*time.Hour, roster.Entry{Delivered: &roster.Delivered{Progress: []byte(`{"lost":{"from":4000,"until":4999,"owed":true}}`)}})
	next.Found(4 * time.Hour)
	m := &Cell{whole: time.Hour, salvaged: salvaged{path: filepath.Join(t.TempDir(), salvageFile)}}
	m.keep(old, next)
	next.Apply(4*time.Hour, roster.Entry{Recovered: m.salvaged.pending().Events})
	if !slices.ContainsFunc(next.Events(0, 9), func(e roster.Event) bool {
		g, ok := e.Gap()
		return ok && g == roster.Gap{From: 4000 * time.Second, Until: 5000 * time.Second}
	}) {
		t.Errorf("the new roster has %+v", next.Events(0, 9))
	}
}
