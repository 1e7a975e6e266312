package registrar_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// A sole registrar leads, and commits each entry at once.
type sole struct {
	*registrar.Registrar
	now time.Duration
}

func newSole() *sole {
	s := &sole{newRegistrar(registrar.Config{Started: noon}, noon), noon}
	s.Lead(noon, 1)
	return s
}

func (s *sole) commit(entries ...roster.Entry) {
	for _, e := range entries {
		s.Apply(s.now, s.now, e)
	}
}

func (s *sole) step() {
	s.now += time.Second / 2
	receipt, _ := s.Hear(s.now, s.Testify(s.now))
	s.Receive(s.now, receipt)
	proposals, verdicts := s.Tick(s.now, s.now)
	s.commit(append(proposals, verdicts...)...)
}

// say is a Hello of the party "a", from one of its devices.
func (s *sole) say(call string, device byte) meet.Welcome {
	who := registrar.Caller{Call: call, Party: "a", Issued: noon, Expires: noon + day}
	h := meet.Hello{Stay: uint64(device), Device: []byte{device}}
	a, _ := s.Hello(s.now, who, h)
	s.commit(a.Propose...)
	return s.Welcome(s.now, who, h)
}

func (s *sole) found(date time.Duration) {
	s.Roster().Found(date)
	s.Restore(s.now, s.Roster())
	s.Lead(s.now, 2)
	s.commit(roster.Entry{Seeded: date})
}

func (s *sole) lists(call string) bool {
	m := s.Roster().Call(call).Named("a")
	return m != nil && !s.Stale(call, m)
}

func TestAPartyWhoseLeaveWasLostIsNeverListedAgain(t *testing.T) {
	s := newSole()
	s.say("left", 1)
	s.say("talks", 1)
	s.step()
	for s.found(s.now); s.now < noon+12*time.Minute; s.step() {
		if s.say("talks", 1); s.lists("left") || !s.lists("talks") {
			t.Fatalf("after %v, the leaver is listed: %v, and the talker: %v", s.now-noon, s.lists("left"), s.lists("talks"))
		}
	}
}

func TestPartiesAreListedThoughTheFoundersClockWasAhead(t *testing.T) {
	s := newSole()
	s.say("old", 1)
	s.found(noon + 2*time.Hour)
	s.now += time.Minute
	for _, call := range []string{"old", "new"} {
		if s.say(call, 1); !s.lists(call) {
			t.Errorf("the %s call is not listed", call)
		}
	}
}

// Each talker says Hello only when it is notified.
func TestNobodyLosesItsPlaceInARollThatThereWasNoRoomToCall(t *testing.T) {
	s, calls := newSole(), map[uint32]string{}
	for n := range 1100 {
		calls[s.say(fmt.Sprint(n), 1).Seat] = fmt.Sprint(n)
	}
	for ; s.now < noon+8*time.Second; s.step() {
		for n := range len(calls) {
			device := byte(2)
			if n < 1024 { // these never stop dialling
				device += byte((s.now - noon) / time.Second)
			}
			s.say(fmt.Sprint(n), device)
		}
		for _, notification := range slices.Clone(s.Notified(s.now)) {
			s.say(calls[notification.Seat], 1)
		}
	}
	if events := s.Roster().LastEvent(); events != uint64(len(calls)) {
		t.Errorf("%d calls have had %d joins and leaves", len(calls), events)
	}
}

func TestAStayThatWentWithItsKeyIsToldSoThoughTheKeyIsPutBack(t *testing.T) {
	s := newSole()
	keys := func(all ...string) { s.commit(roster.Entry{Keys: &roster.Listed{Trusted: all, Signers: all}}) }
	keys("k")
	who, h := registrar.Caller{Call: "c", Party: "a", Signer: "k", Expires: noon + day}, meet.Hello{}
	a, _ := s.Hello(s.now, who, h)
	s.commit(a.Propose...)
	h.Place = s.Welcome(s.now, who, h).Place
	keys()
	keys("k")
	if watched, _ := s.Removals(who, h); watched.Refused != meet.Removed || s.Welcome(s.now, who, h).Refused != meet.Removed {
		t.Errorf("its watch is told %q", watched.Refused)
	}
}

func TestALeaderThatHearsOnlySomeRelaysDoesNotTakeTheirSilenceForAll(t *testing.T) {
	c := newCluster(t, 0)
	a, next := c.dial("a", "phone"), c.dial("a", "laptop")
	seat := a.enter().Seat
	c.run(time.Minute)
	for range 8 {
		next.say()
		c.nodes[0].registrar.Notified(c.now())
		c.nodes[1].registrar.Quiet(c.now(), "us-0", nil)
		for _, n := range c.nodes {
			n.registrar.Quiet(c.now(), "eu-0", []meet.Quiet{{Seat: seat, Lanes: ^wire.Mask(0)}})
		}
		c.run(500 * time.Millisecond)
	}
	c.wantTold("a", "joined 0")
}

func TestTheCallsOfAStolenKeyAreToldFirst(t *testing.T) {
	s, keys := newSole(), []string{"good", "stolen"}
	s.commit(roster.Entry{Keys: &roster.Listed{Trusted: keys, Signers: keys}})
	for n := range 2000 {
		s.commit(roster.Entry{Join: &roster.Join{Call: fmt.Sprint(n), Badge: meet.Certificate{Signer: "good"}}})
	}
	s.commit(roster.Entry{Join: &roster.Join{Call: "robbed", Badge: meet.Certificate{Signer: "stolen"}}})
	s.commit(roster.Entry{Keys: &roster.Listed{Trusted: keys[:1], Signers: keys[:1]}})
	if !slices.ContainsFunc(s.Notified(s.now), func(o meet.Notification) bool { return o.Seat == s.Seat("robbed") }) {
		t.Error("it waits behind the calls of other keys")
	}
}

func TestAStaysNumberIsNotTakenAgainFromAnotherDevice(t *testing.T) {
	c := newCluster(t, 0)
	first, next := c.dial("a", "phone"), c.dial("a", "laptop")
	first.enter()
	first.Left, next.Stay = true, first.Stay
	first.say()
	if _, err := c.nodes[0].registrar.Hello(c.now(), next.Caller, next.Hello); err == nil {
		t.Error("its join would have the id of the first")
	}
}

func TestEverybodyIsListedOnceAFoundingIsKnownToHaveLostNothing(t *testing.T) {
	s := newSole()
	s.say("quiet", 1)
	s.step()
	s.found(s.now)
	if s.commit(roster.Entry{Settled: &roster.Settled{History: s.now}}); !s.lists("quiet") {
		t.Error("a party that has yet to check in is missing")
	}
}

func TestAStaysNumberThatIsUsedAgainCountsAsAReturn(t *testing.T) {
	for _, device := range []string{"phone", "laptop"} {
		c := newCluster(t, 0)
		first := c.dial("a", "phone")
		first.enter()
		first.Left = true
		first.say()
		c.run(90 * time.Minute)
		c.restart()
		next := c.dial("a", device)
		next.Stay = first.Stay
		next.enter()
		c.wantTold("a", "joined 0", "hung_up 0", "joined 1")
	}
}

func TestPeersAreToldThatAStayIsOverThoughItsSuccessorCameAndWent(t *testing.T) {
	c := newCluster(t, 0)
	peer, next := c.dial("a", "a's"), c.dial("m", "m's")
	peer.enter()
	hidden := c.dial("m", "m's").enter()
	next.enter()
	next.Left = true
	next.say()
	if _, w := peer.say(); !slices.Contains(w.Over, hidden.Version) {
		t.Errorf("the stays that are over are %v, and not %v", w.Over, hidden.Version)
	}
}

func TestEveryCallIsToldOfAJoinThoughTooManyAreAtOnce(t *testing.T) {
	s, untold := newSole(), map[uint32]bool{}
	for n := range 3000 {
		untold[s.say(fmt.Sprint(n), 1).Seat] = true
	}
	s.now += time.Minute
	for n := range 3000 {
		s.commit(roster.Entry{Join: &roster.Join{Call: fmt.Sprint(n), Badge: meet.Certificate{Party: "b"}, Number: 2}})
	}
	for ; s.now < noon+90*time.Second; s.step() {
		for _, notification := range s.Notified(s.now) {
			delete(untold, notification.Seat)
		}
	}
	if len(untold) > 0 {
		t.Errorf("%d were not summoned", len(untold))
	}
}

func TestNoPartyMakesItsSuccessorsNotesSeemOld(t *testing.T) {
	c := newCluster(t, 0)
	peer, first := c.dial("a", "a's"), c.dial("b", "b's")
	peer.enter()
	first.enter()
	first.Note = note(math.MaxUint64)
	first.say()
	_, before := peer.say()
	c.dial("b", "b's").enter()
	if _, after := peer.say(); after.Notes[0].Version <= before.Notes[0].Version {
		t.Errorf("note %d follows note %d", after.Notes[0].Version, before.Notes[0].Version)
	}
}

func TestATokenThatExpiredLongAgoWritesNothingToTheLog(t *testing.T) {
	for age, want := range map[time.Duration]int{time.Minute: 1, 2 * day: 0} {
		if a, _ := newSole().Hello(noon+age, registrar.Caller{Call: "c", Party: "a", Expires: noon}, meet.Hello{}.Withdrawing()); len(a.Propose) != want {
			t.Errorf("%v after it expired, it proposes %+v", age, a.Propose)
		}
	}
}

func TestACallHasANewKeyOnceAThiefHasBeenPutOutOfIt(t *testing.T) {
	need.Fix(t, "K53")
	s := newSole()
	keyOf := func(signer string) string {
		s.commit(roster.Entry{Keys: &roster.Listed{Trusted: []string{signer}, Signers: []string{signer}}})
		who, h := registrar.Caller{Call: "room", Party: signer, Signer: signer, Expires: noon + day}, meet.Hello{Key: []byte(signer)}
		a, _ := s.Hello(s.now, who, h)
		s.commit(a.Propose...)
		return string(s.Welcome(s.now, who, h).Key)
	}
	if keyOf("stolen") == keyOf("new") {
		t.Error("the next visit has the key that the thief was given")
	}
}
