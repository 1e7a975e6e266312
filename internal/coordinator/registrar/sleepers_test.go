package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestARemovalIsKeptForAPartyThatLostItsPlaceBeforeItWasTold(t *testing.T) {
	c := newCluster(t, 0)
	sleeper := c.dial("a", "a's")
	sleeper.enter()
	c.dial("b", "b's").enter()
	c.run(15 * time.Minute)
	c.group.Remove(c.now(), meet.Removal{Call: "c1", Party: "b", At: 12 * 3600, Until: 13.5 * 3600})
	c.run(2 * time.Hour)
	d := newRegistrar(registrar.Config{Roster: c.nodes[0].registrar.Roster(), TokenLife: 61 * time.Minute}, c.now())
	if w := d.Welcome(c.now(), sleeper.Caller, sleeper.Hello); len(w.Removals) != 1 {
		t.Errorf("it is told of %d removals", len(w.Removals))
	}
}

func TestAPartyThatHasLostItsPlaceIsUntoldOfWhatItMayHaveMissed(t *testing.T) {
	c := newCluster(t, 0)
	d := c.nodes[0].registrar
	wantUntold := func(want ...string) {
		t.Helper()
		var got []string
		for _, z := range d.Roster().Unplaced("c1") {
			if d.Untold("c1", z.Stay()) {
				got = append(got, z.Party)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%q are untold, want %q", got, want)
		}
	}
	told := c.dial("told", "its")
	told.enter()
	c.dial("deaf", "its").enter()
	c.remove("gone", c.now())
	c.run(time.Second)
	_, w := told.say()
	told.Removals = []uint64{w.RemovalsSum}
	told.say()
	c.dial("later", "its").enter()
	c.run(15 * time.Minute)
	wantUntold("deaf")
	c.remove("", c.now())
	c.run(time.Second)
	wantUntold("deaf", "later", "told")
	if d.Roster().Sleeps("c1", roster.Stay{Holder: told.holder(), Number: told.Stay}) {
		t.Error("a party of a call that has ended may come back")
	}
}

// secondDevice is what one is told if only a peer speaks for the first. The registrars cannot see whether that peer lies.
func secondDevice(t *testing.T) meet.Welcome {
	c := newCluster(t, 0)
	first, peer := c.dial("b", "phone"), c.dial("m", "m's")
	slot := first.enter().Slot
	peer.enter()
	peer.Peers[slot] = meet.Silence{Holder: first.holder()}
	c.run(time.Second) // so that its token is newer
	return c.dial("b", "laptop").ask(peer)
}

func TestASecondDevicePutsOutNoPartyThatOnlyItsPeerHears(t *testing.T) {
	if w := secondDevice(t); w.Refused != meet.InUse {
		t.Errorf("it is refused as %q", w.Refused)
	}
}

func TestAPeersFalseWordKeepsNoNewDeviceOfACrashedPartyOut(t *testing.T) {
	need.Fix(t, "CX6")
	if w := secondDevice(t); w.Place == nil {
		t.Errorf("it is refused as %q", w.Refused)
	}
}

func TestAFormerPartyCannotTestAGuessAtARemovedOnesName(t *testing.T) {
	need.Fix(t, "K61")
	c := newCluster(t, 0)
	former := c.dial("a", "a's")
	former.enter()
	c.run(2 * time.Hour)
	c.dial("smith", "its").enter()
	c.remove("smith", c.now())
	c.run(time.Second)
	w, _ := c.nodes[0].registrar.Removals(former.Caller, former.Hello)
	if slices.ContainsFunc(w.Removals, func(r meet.Removal) bool { return r.Voids("smith", 0) && !r.Voids("jones", 0) }) {
		t.Error("with an expired token, it can tell who came and was removed after it had gone")
	}
}

func TestAPartyOfAnEndedCallIsUntoldOnlyUntilItSaysThatItHasLeft(t *testing.T) {
	c := newCluster(t, 0)
	sleeper, told, deaf := c.dial("sleeper", "its"), c.dial("told", "its"), c.dial("deaf", "its")
	for _, g := range []*guest{sleeper, told, deaf} {
		g.enter()
	}
	c.talk(15, told, deaf)
	c.remove("", c.now())
	c.run(time.Second)
	wantUntold := func(want ...string) {
		t.Helper()
		for i, n := range c.nodes {
			var got []string
			for _, m := range n.registrar.Roster().Unaware("c1") {
				got = append(got, m.Party)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("at desk %d, %q are untold, want %q", i, got, want)
			}
		}
	}
	told.say()
	wantUntold("deaf", "sleeper", "told") // the answer may have been lost
	for _, g := range []*guest{sleeper, told} {
		g.Left = true
		g.say()
		if a, _ := g.say(); len(a.Propose) > 0 {
			t.Errorf("%s can write to the log again", g.Party)
		}
	}
	wantUntold("deaf")
	c.wantTold("told", "joined 0", string(roster.CallEnded)+" 0")
}
