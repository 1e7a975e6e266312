package coordinator

import (
	"log/slog"
	"path/filepath"
	"reflect"
	"testing"
	"time"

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
	boot := func(disk *roster.State) *machine {
		m := new(machine)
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
		m := &machine{salvaged: salvaged{path: filepath.Join(t.TempDir(), salvageFile)}}
		m.keep(old, next)
		if m.keep(roster.New(), next); m.salvaged.pending().More != more { // it has restarted
			t.Errorf("it had more: %v, and hands in %+v", more, m.salvaged.pending())
		}
	}
}
