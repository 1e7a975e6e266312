package registrar_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestARemovalThatIsKeptForAShortLifeOfTokensStillLetsNobodyBack(t *testing.T) {
	const life, later = 61 * time.Minute, noon + 2*time.Hour
	c := newCluster(t, 0)
	talker, removed, unused := c.dial("a", "a's"), c.dial("b", "b's"), c.dial("b", "another")
	talker.enter()
	removed.enter()
	all := c.nodes[0].registrar.Roster()
	all.Apply(noon, roster.Entry{Remove: []meet.Removal{{Call: "c1", Party: "b", At: 12 * 3600, Until: 13.5 * 3600}}})
	all.Apply(noon, roster.Entry{Leave: &roster.Leave{Call: "c1", Stay: roster.Stay{Holder: talker.holder(), Number: talker.Stay}, Why: roster.HungUp}})
	talker = c.dial("c", "c's")
	talker.Call = "c2"
	talker.enter()
	if all.Apply(later, roster.Entry{Sweep: &roster.Sweep{Number: all.Sweeps, Earliest: later}}); len(all.Removals("c1")) > 0 {
		t.Fatal("the removal is still kept")
	}
	for _, life := range []time.Duration{life, 0} { // which is then made longer
		d := newRegistrar(registrar.Config{Roster: all, TokenLife: life}, later)
		for g, want := range map[*guest]error{talker: nil, removed: registrar.ErrExpired, unused: registrar.ErrExpired} {
			if life == 0 {
				g.Expires = noon + day
			}
			if _, err := d.Hello(later, g.Caller, g.Hello); err != want {
				t.Errorf("with a life of %v, %s's device gets %v", life, g.Device, err)
			}
		}
	}
}

func TestAStayOlderThanTheLifeOfTokensComesBackToItsPeer(t *testing.T) {
	const later = noon + 2*time.Hour
	for _, removed := range []bool{false, true} {
		c := newCluster(t, 0)
		sleeper := c.dial("a", "a's")
		sleeper.enter()
		c.dial("b", "b's").enter()
		all := c.nodes[0].registrar.Roster()
		m := all.Call("c1").Named("a")
		if all.Apply(c.now(), roster.Entry{Leave: &roster.Leave{Call: "c1", Stay: m.Stay(), Why: roster.Timeout, Version: m.Version}}); removed {
			all.Apply(c.now(), roster.Entry{Remove: []meet.Removal{{Call: "c1", Party: "a", At: 12 * 3600, Until: 13.5 * 3600}}})
		}
		all.Apply(later, roster.Entry{Sweep: &roster.Sweep{Number: all.Sweeps, Earliest: later}})
		d := newRegistrar(registrar.Config{Roster: all, TokenLife: 61 * time.Minute}, later)
		if a, err := d.Hello(later, sleeper.Caller, sleeper.Hello); (len(a.Propose) == 0) != removed {
			t.Errorf("removed: %v, and it has %d joins proposed: %v", removed, len(a.Propose), err)
		}
	}
}

func TestPartiesThatWereAllOutOfReachComeBackUnlessTheyWereRemoved(t *testing.T) {
	c := newCluster(t, 0)
	kept, removed := c.dial("a", "a's"), c.dial("b", "b's")
	kept.Call = "c2" // or the removal would be kept for it
	kept.enter()
	removed.enter()
	c.run(15 * time.Minute)
	c.group.Remove(c.now(), meet.Removal{Call: "c1", Party: "b", At: 12 * 3600, Until: 13.5 * 3600})
	c.run(2 * time.Hour)
	all := c.nodes[0].registrar.Roster()
	if all.Len()+len(all.Removals("c1")) > 0 {
		t.Fatal("the call or its removal is still kept")
	}
	d := newRegistrar(registrar.Config{Roster: all, TokenLife: 61 * time.Minute}, c.now())
	for g, want := range map[*guest]error{kept: nil, removed: registrar.ErrExpired} {
		if _, err := d.Hello(c.now(), g.Caller, g.Hello); err != want {
			t.Errorf("%s gets %v", g.Party, err)
		}
	}
	if joins, _ := d.Tick(c.now()+time.Second, 0); len(joins) != 1 || joins[0].Join.Badge.Party != "a" {
		t.Errorf("it proposes %+v", joins)
	}
}

func TestATokenThatIsTurnedAwayForItsAgeHasRemovalsKeptForLonger(t *testing.T) {
	s := newSole()
	s.commit(roster.Entry{Forgotten: 3600})
	a, err := s.Hello(s.now, registrar.Caller{Call: "c", Party: "a", Expires: day}, meet.Hello{})
	if s.commit(a.Propose...); err != registrar.ErrExpired || s.Roster().LongestLife() != 24*3600 {
		t.Errorf("it gets %v, and tokens are taken to last %d s", err, s.Roster().LongestLife())
	}
}
