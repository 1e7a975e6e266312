package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

func (c *cluster) gather(parties ...string) (all []*guest) {
	for i, party := range parties {
		all = append(all, c.dial(party, party+"'s"))
		all[i].at = i % len(c.nodes)
		all[i].enter()
	}
	return all
}

// Each greets another registrar, as if it could reach no other.
func TestACallHasFourPartiesAndOneOfEachNameWhicheverRegistrarsTheyReach(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("a", "b", "c", "d")
	for party, want := range map[string]meet.Refusal{"e": meet.Full, "b": meet.InUse} {
		next := c.dial(party, "another")
		if next.at = 2; next.ask(in...).Refused != want {
			t.Errorf("%s was not refused as %s", party, want)
		}
	}
}

func TestARegistrarThatIsCutOffGivesNoPlaceButPassesNotes(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("a", "b")
	c.nodes[2].cut = true
	late, next := c.dial("late", "phone"), c.dial("next", "phone")
	late.enter()
	in[0].at, late.at, next.at = 2, 2, 2
	in[0].say()
	if _, w := late.say(); len(w.Notes) != 2 || w.Place != nil {
		t.Errorf("a party that it has never heard of, but that has a place, got %+v", w)
	}
	if w := next.ask(); !w.Pending {
		t.Errorf("a newcomer got %+v", w)
	}
	c.nodes[2].cut = false
	next.enter()
}

func TestOnePeersWordCannotFreeAnothersSlot(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("victim", "liar", "c", "d")
	c.run(time.Minute)
	in[1].Peers[0] = meet.Silence{Holder: in[0].holder(), Ms: 50_000}
	fifth := c.dial("accomplice", "phone")
	for range 45 {
		in[1].say()
		if _, w := fifth.say(); !w.Pending {
			t.Fatalf("before the others had answered, it got %+v", w)
		}
		c.run(100 * time.Millisecond)
	}
}

// It reaches no coordinator, and has no peer.
func TestARelaysWordKeepsAPartyIn(t *testing.T) {
	c := newCluster(t, 0)
	a, next := c.dial("a", "phone"), c.dial("a", "laptop")
	seat := a.enter().Seat
	for range 20 {
		next.say()
		c.run(500 * time.Millisecond)
		c.nodes[1].registrar.Quiet(c.now(), "eu-0", []meet.Quiet{{Seat: seat, Heard: []meet.Silence{{Holder: a.holder(), Ms: 40}}}})
	}
	if _, w := next.say(); w.Refused != meet.InUse {
		t.Errorf("its namesake got %+v", w)
	}
}

// Both may crash, so that nobody says so, and the coordinators may all restart or be down for a day.
func TestACrashIsToldOfWithinMinutes(t *testing.T) {
	for name, trouble := range map[string]func(*cluster){
		"none":      func(*cluster) {},
		"a restart": (*cluster).restart,
		"an outage": func(c *cluster) {
			c.nodes[0].cut, c.nodes[1].cut = true, true
			c.run(time.Hour)
			c.nodes[0].cut, c.nodes[1].cut = false, false
			c.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			in := c.gather("crashes", "talks")
			c.talk(4, in[1])
			trouble(c)
			c.talk(11, in[1])
			c.wantTold("crashes", "joined 0", "timeout 0")
			c.wantTold("talks", "joined 0")
			if c.restart(); c.nodes[1].registrar.Roster().Call("c1").Named("crashes") != nil {
				t.Error("it is listed again")
			}
		})
	}
}

// One is silent for a moment, and from then on reaches only a registrar that does not lead. Its peer is not heard again.
func TestNoLeaveIsToldOfAPartyThatAnyCoordinatorHears(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("a", "b")
	in[1].at, in[1].Peers[0] = 0, meet.Silence{Holder: in[0].holder(), Ms: 20_000}
	c.talk(1, in[1])
	in[0].at = 2
	c.talk(14, in[0])
	c.wantTold("a", "joined 0")
}

// The leader is cut off for ten minutes, and has heard nothing when it is back.
func TestARegistrarThatWasCutOffTellsNoLeaveOfAPartyThatCameBackMeanwhile(t *testing.T) {
	c := newCluster(t, 0)
	b := c.gather("a", "b")[1]
	c.nodes[0].cut = true
	c.talk(12, b)
	c.nodes[0].cut = false
	c.run(2 * time.Minute)
	c.wantTold("a", "joined 0", "timeout 0")
	c.wantTold("b", "joined 0")
}

// It sleeps for longer than it is listed, wakes, and hangs up. The coordinators restart at each step, and its peer may have gone.
func TestAStayThatComesBackIsToldOfAgain(t *testing.T) {
	for _, alone := range []bool{false, true} {
		c := newCluster(t, 0)
		in := c.gather("a", "b")
		if c.talk(11, in[1]); alone {
			c.remove("b", noon)
		}
		c.restart()
		in[0].enter()
		c.restart()
		in[0].Left = true
		in[0].say()
		c.wantTold("a", "joined 0", "timeout 0", "joined 1", "hung_up 1")
	}
}

// A page sends its withdrawal by another connection than its Worker's first Hello.
func TestAHelloThatItsWithdrawalHasOvertakenGetsNoPlace(t *testing.T) {
	c := newCluster(t, 0)
	withdraw := func(g guest) {
		g.Hello, g.at = g.Withdrawing(), 1
		g.say()
	}
	tech := c.dial("tech", "phone")
	withdraw(*tech)
	if _, w := tech.say(); w.Place != nil {
		t.Fatal("it has a place")
	}
	c.wantTold("tech")
	// Its next dial is let in, though another device has withdrawn in that stay's name.
	again := c.dial("tech", "phone")
	liar := *again
	liar.Device = []byte("another")
	withdraw(liar)
	again.enter()
}

func TestAHangUpWithNoMajorityIsCommittedOnceThereIsOne(t *testing.T) {
	c := newCluster(t, 0)
	a := c.gather("a")[0]
	c.nodes[1].cut, c.nodes[2].cut, a.Left = true, true, true
	a.say()
	c.run(30 * time.Second)
	c.nodes[1].cut = false
	c.run(4 * time.Second)
	c.wantTold("a", "joined 0", "hung_up 0")
}

// The ending is from before the tokens of the two who talk, and no coordinator had it until now.
func TestAnEndingThatComesLateDoesNotSplitTheNextVisit(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("a", "b")
	_, w := in[0].say()
	c.remove("", in[0].Issued-time.Second)
	if c.dial("c", "c's").enter().Seat != w.Seat {
		t.Error("a third is sent to another seat")
	}
}

// A late Hello of one of them lacks its place.
func TestARosterThatIsLostIsPutTogetherBeforeAnyoneNewJoins(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("a", "b", "c")
	_, w := in[0].say()
	c.wipe()
	for _, n := range c.nodes {
		n.registrar.Seats(c.now(), "eu-0", []uint32{w.Seat})
	}
	other := c.dial("x", "x's")
	other.Call = "idle"
	if _, w := other.say(); w.Place == nil {
		t.Error("a call that no relay hears is held up")
	}
	next, namesake, late := c.dial("d", "d's"), c.dial("a", "another"), *in[1]
	late.Place = nil
	for range 20 { // the others are slow to answer
		for _, g := range []*guest{next, namesake, &late} {
			if _, w := g.say(); !w.Pending {
				t.Fatalf("%s got %+v", g.Party, w)
			}
		}
		c.run(100 * time.Millisecond)
	}
	places := [][]byte{in[0].Place, in[1].Place, in[2].Place}
	if slot, refused := next.enter(in...).Slot, namesake.ask(in...).Refused; slot != 3 || refused != meet.InUse {
		t.Errorf("the newcomer has slot %d, and the namesake is told %q", slot, refused)
	}
	for i, g := range in {
		if _, w := g.say(); w.Pending || w.Refused != "" || !slices.Equal(g.Place, places[i]) {
			t.Errorf("%s got %+v", g.Party, w)
		}
	}
}

// Its place had gone to another. A registrar that had yet to read its log again took its word, so it thinks that all is well.
func TestAPartyThatARegistrarBelievedIsNotifiedOnceThatKnowsBetter(t *testing.T) {
	c := newCluster(t, 0)
	x := c.gather("x")[0]
	c.dial("x", "another").enter()
	answered := c.nodes[2].registrar.Notified(c.now())
	c.boot(2, nil)
	c.group.Wipe(2)
	if x.at = 2; x.ask().Seat == 0 {
		t.Fatal("it was not believed")
	}
	c.run(200 * time.Millisecond)
	if !slices.ContainsFunc(c.nodes[2].registrar.Notified(c.now()), func(s meet.Notification) bool {
		return !slices.ContainsFunc(answered, func(a meet.Notification) bool { return a.ID == s.ID })
	}) {
		t.Error("there is no new summons")
	}
}

// The disk on which the roster is founded anew missed its hang-up.
func TestAPartyThatOnlyAnOldDiskKnowsIsNotListed(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("gone", "talks")
	c.nodes[2].cut, in[0].Left = true, true
	in[0].say()
	for i := range 2 {
		c.boot(i, nil)
		c.group.Wipe(i)
	}
	c.nodes[2].cut = false
	c.run(2 * time.Second)
	in[1].say()
	d := c.nodes[in[1].at].registrar
	for _, party := range []string{"gone", "talks"} {
		if stale := d.Stale("c1", d.Roster().Call("c1").Named(party)); stale != (party == "gone") {
			t.Errorf("%s is stale: %v", party, stale)
		}
	}
}

// Newcomers have been asking since before it hung up, so its time to settle is short. Its peers hear it all the while.
func TestAPartyThatIsSlowToSettleInABusyRoomLeavesByHangingUp(t *testing.T) {
	c := newCluster(t, 0)
	in, next := c.gather("slow", "b", "c", "d"), c.dial("e", "e")
	in[0].Leaving = true
	in[0].Note.Version++
	in[0].say()
	if w := next.ask(in...); w.Place == nil {
		t.Fatalf("the newcomer got %+v", w)
	}
	c.wantTold("slow", "joined 0", "hung_up 0")
}
