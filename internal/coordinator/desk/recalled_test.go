package desk

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// One party crashes, and the other says so as it hangs up four minutes later. The desk is stopped before it drops the first, or after.
func TestARestartDoesNotListAgainAPartyThatCrashed(t *testing.T) {
	for _, stopped := range []time.Duration{5 * time.Minute, 11 * time.Minute} {
		before, kept := newDesk(0), Kept{}
		before.config.Keep = func(k Kept) { kept = k }
		a, b := dial("a", "a's"), dial("b", "b's")
		a.enter(t, before, 0)
		b.enter(t, before, 0)
		b.Peers[0], b.Left = meet.Silence{Holder: meet.HolderOf(a.Party, a.Device), Ms: (4 * time.Minute).Milliseconds()}, true
		b.say(t, before, 4*time.Minute)
		before.Summoned(noon + stopped)
		if held := kept.Slots[0].Badge.Party == "a"; held != (stopped < missingAfter) {
			t.Errorf("stopped at %v: its place is kept: %v", stopped, held)
		}
		for _, at := range []time.Duration{stopped + time.Second, 12 * time.Minute} {
			after := New(Config{Secret: before.config.Secret, Started: noon + at})
			after.Recall(noon+at, kept)
			listed := false
			for _, p := range after.LiveCall(noon+at, a.Call).Parties {
				listed = listed || !p.Left
			}
			if listed != (at < missingAfter) {
				t.Errorf("stopped at %v, and started at %v: it is listed: %v", stopped, at, listed)
			}
		}
	}
}

// It sleeps for longer than it is listed, wakes, and hangs up after the desk has restarted.
func TestAStayThatComesBackIsToldOfAgain(t *testing.T) {
	var told []string
	d, kept := newDesk(0), Kept{}
	d.config.Keep = func(k Kept) { kept = k }
	d.config.Events = func(_, party string, _ uint64, returns int, joined bool) {
		if e := fmt.Sprint(joined, returns); party == "a" && !slices.Contains(told, e) {
			told = append(told, e)
		}
	}
	a, b := dial("a", "a's"), dial("b", "b's")
	a.enter(t, d, 0)
	b.enter(t, d, 0)
	b.Peers[0] = meet.Silence{Holder: meet.HolderOf(a.Party, a.Device), Ms: time.Minute.Milliseconds()}
	b.say(t, d, time.Minute)
	d.Summoned(noon + 11*time.Minute)
	a.say(t, d, 12*time.Minute)
	d = New(d.config)
	d.Recall(noon+13*time.Minute, kept)
	a.Left = true
	a.say(t, d, 13*time.Minute)
	if want := []string{"true 0", "false 0", "true 1", "false 1"}; !slices.Equal(told, want) {
		t.Errorf("told %q, want %q", told, want)
	}
}

// One party is silent for a moment, and the desk is then cut off for ten minutes. A relay reaches it again before the party's Hello does.
func TestADeskThatWasCutOffTellsNoLeaveOfAPartyThatCameBackMeanwhile(t *testing.T) {
	for _, crashed := range []bool{true, false} {
		d, left := newDesk(0), false
		d.config.Events = func(_, party string, _ uint64, _ int, joined bool) { left = left || party == "a" && !joined }
		a, b := dial("a", "a's"), dial("b", "b's")
		a.enter(t, d, 0)
		b.enter(t, d, 0)
		b.Peers[0] = meet.Silence{Holder: meet.HolderOf(a.Party, a.Device), Ms: 20_000}
		b.say(t, d, time.Minute)
		d.Summoned(noon + time.Minute)
		for at := 12 * time.Minute; at < 14*time.Minute; at += time.Second {
			if d.Summoned(noon + at); !crashed && at == 12*time.Minute+30*time.Second {
				a.say(t, d, at)
			}
		}
		if left != crashed {
			t.Errorf("crashed: %v; told that it left: %v", crashed, left)
		}
	}
}

// The party is back at once, and says so to another desk. Neither party reaches this one again.
func TestADeskThatOnlyRelaysReachTellsNoLeaveOfAPartyThatTalks(t *testing.T) {
	need.Fix(t, "G12b")
	d, other, left := newDesk(0), newDesk(0), false
	d.config.Events = func(_, party string, _ uint64, _ int, joined bool) { left = left || party == "a" && !joined }
	a, b := dial("a", "a's"), dial("b", "b's")
	a.enter(t, d, 0)
	b.enter(t, d, 0)
	b.Peers[0] = meet.Silence{Holder: meet.HolderOf(a.Party, a.Device), Ms: 20_000}
	b.say(t, d, time.Minute)
	for at := time.Minute; at < 14*time.Minute; at += time.Second {
		if d.Summoned(noon + at); at%time.Minute == 0 {
			a.say(t, other, at)
		}
	}
	if left {
		t.Error("it is told to have left")
	}
}

// The ending is from before the tokens of the two who talk, and no coordinator had it until now.
func TestAnEndingThatComesLateDoesNotSplitTheNextVisit(t *testing.T) {
	need.Fix(t, "G4b")
	d, a, b := newDesk(0), dial("a", "a's"), dial("b", "b's")
	seat := a.enter(t, d, 0).Seat
	b.enter(t, d, 0)
	a.InTouch, b.InTouch = true, true
	a.say(t, d, time.Second)
	b.say(t, d, time.Second)
	d.Remove(noon+2*time.Second, meet.Removal{Call: a.Call, At: seconds(a.Issued) - 1})
	if dial("c", "c's").enter(t, d, 3*time.Second).Seat != seat {
		t.Error("a third is sent to another seat")
	}
}

// Its place is given up while it sleeps, and the desk then restarts. The other party may have gone as well.
func TestASleepersReturnIsToldThoughTheDeskRestartedMeanwhile(t *testing.T) {
	for _, alone := range []bool{false, true} {
		var told []string
		var disk []byte
		d := newDesk(0)
		d.config.Keep = func(k Kept) { disk, _ = json.Marshal(k) }
		d.config.Events = func(_, party string, _ uint64, returns int, joined bool) {
			if e := fmt.Sprint(joined, returns); party == "a" && !slices.Contains(told, e) {
				told = append(told, e)
			}
		}
		restart := func(at time.Duration) {
			var kept Kept
			if err := json.Unmarshal(disk, &kept); err != nil {
				t.Fatal(err)
			}
			d = New(d.config)
			d.Recall(noon+at, kept)
		}
		a, b := dial("a", "a's"), dial("b", "b's")
		a.enter(t, d, 0)
		b.enter(t, d, 0)
		b.Peers[0] = meet.Silence{Holder: meet.HolderOf(a.Party, a.Device), Ms: time.Minute.Milliseconds()}
		b.say(t, d, time.Minute)
		if d.Summoned(noon + 11*time.Minute); alone {
			d.Remove(noon+11*time.Minute, meet.Removal{Call: b.Call, Party: b.Party, At: seconds(noon)})
			b = dial("c", "c's")
			b.Left = true
			b.say(t, d, 11*time.Minute)
		}
		restart(12 * time.Minute)
		a.say(t, d, 13*time.Minute)
		restart(14 * time.Minute)
		a.Left = true
		a.say(t, d, 15*time.Minute)
		if want := []string{"true 0", "false 0", "true 1", "false 1"}; !slices.Equal(told, want) {
			t.Errorf("alone: %v; told %q, want %q", alone, told, want)
		}
	}
}
