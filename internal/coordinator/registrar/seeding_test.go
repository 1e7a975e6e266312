package registrar_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// restored returns a registrar whose roster has yet to be given the store's removals.
func restored() *registrar.Registrar {
	all := roster.New()
	all.Found(noon)
	return newRegistrar(registrar.Config{Roster: all, Started: noon}, noon)
}

// seed gives it thousands of endings from the morning.
func seed(d *registrar.Registrar, thousands int) {
	for page := range thousands {
		var e roster.Entry
		for i := range 1000 {
			e.Remove = append(e.Remove, meet.Removal{Call: fmt.Sprint("old-", page, "-", i), At: int64(page + i)})
		}
		d.Apply(noon, noon, e)
	}
}

func TestANewRosterTakesAMonthsEndingsAndNotificationFew(t *testing.T) {
	d := restored()
	if seed(d, 201); len(d.Notified(noon)) > 1024 {
		t.Errorf("each relay is sent %d summonses", len(d.Notified(noon)))
	}
	for _, call := range []string{"old-0-0", "old-199-5", "old-200-999"} {
		if d.Removed(registrar.Caller{Call: call}) != meet.CallEnded {
			t.Errorf("%s is not ended", call)
		}
	}
}

func TestOldEndingsCrowdOutNoRemovalFromACallThatMayBeUnderWay(t *testing.T) {
	d := restored()
	heard, direct := d.Seat("heard"), d.Seat("direct")
	d.Seats(noon, "eu-0", []uint32{heard})
	at := int64(noon / time.Second)
	d.Apply(noon, noon, roster.Entry{Remove: []meet.Removal{{Call: "heard", Party: "eve", At: at}, {Call: "heard", Party: "mal", At: at}}})
	seed(d, 3)
	d.Apply(noon, noon, roster.Entry{Remove: []meet.Removal{{Call: "direct", At: at}}})
	all := d.Notified(noon)
	if i := slices.IndexFunc(all, func(s meet.Notification) bool { return s.Seat == heard }); i < 0 || len(slices.Compact(all[i].Void)) != 2 {
		t.Error("the call that a relay hears is not told of both removals")
	}
	if !slices.ContainsFunc(all, func(s meet.Notification) bool { return s.Seat == direct }) {
		t.Error("the call that was ended last is not summoned")
	}
}

// Memory stands in for time, which a busy machine would stretch.
func TestARoomsRemovalsAreNotCopiedForEachOne(t *testing.T) {
	const removals = 3000
	var before, after runtime.MemStats
	all := roster.New()
	runtime.ReadMemStats(&before)
	for at := range int64(removals) {
		all.Apply(noon, roster.Entry{Remove: []meet.Removal{{Call: "room", At: at, Until: 1 + at}}})
	}
	all.Apply(noon, roster.Entry{Sweep: &roster.Sweep{Earliest: removals / 2 * time.Second}})
	runtime.ReadMemStats(&after)
	if each, kept := (after.TotalAlloc-before.TotalAlloc)/removals, len(all.Removals("room")); each > 10_000 || kept != removals/2+1 {
		t.Errorf("each took %d bytes, and %d are kept", each, kept)
	}
}
