package registrar_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestRegistrarsAgreeWhateverOrderThePartiesComeIn(t *testing.T) {
	c := newCluster(t, 0)
	tech, clinic := c.dial("tech", "phone"), c.dial("clinic", "desktop")
	clinic.Region, clinic.at = "us", 1
	if a, b := tech.enter(), clinic.enter(); a.Slot == b.Slot {
		t.Fatal("they have one slot")
	}
	tech.at, clinic.at = 1, 0
	tech.say()
	_, got := clinic.say()
	clinic.at = 1
	_, other := clinic.say()
	if len(got.Notes) != 1 || len(other.Notes) != 1 || got.Notes[0].Slot != 0 || other.Notes[0].Slot != 0 {
		t.Fatalf("the later party is told %+v and %+v", got.Notes, other.Notes)
	}
	if got.Notes, other.Notes = nil, nil; !reflect.DeepEqual(got, other) {
		t.Errorf("one desk said %+v, the other %+v", got, other)
	}
	if got.Relays[0].Region != "eu" {
		t.Errorf("home is %s, want the region of slot 0", got.Relays[0].Region)
	}
}

func TestCallsShareNothingAndPartiesOnlyTheKey(t *testing.T) {
	c := newCluster(t, 0)
	other := c.dial("tech", "phone")
	other.Call = "c2"
	ours, peer, stranger := c.dial("tech", "phone").enter(), c.dial("clinic", "desktop").enter(), other.enter()
	if !bytes.Equal(ours.Key, peer.Key) || ours.Seat != peer.Seat || bytes.Equal(ours.Secret, peer.Secret) {
		t.Error("parties must share the key and seat, but not the secret")
	}
	if bytes.Equal(ours.Key, stranger.Key) || ours.Seat == stranger.Seat || len(stranger.Notes) > 0 {
		t.Error("another call got something of ours")
	}
}

func TestWaitingPartyIsWokenByNewsAlone(t *testing.T) {
	c := newCluster(t, 0)
	n, tech, clinic := c.nodes[0], c.dial("tech", "phone"), c.dial("clinic", "desktop")
	tech.Wait = true
	if tech.say(); !slices.Contains(n.woken, "tech") {
		t.Error("held a party whose place had been committed")
	}
	if a, _ := tech.say(); a.Hold != meet.MaxWait {
		t.Error("answered with no news")
	}
	clinic.Note, n.woken = note(2), nil
	clinic.Note.Slot, clinic.Note.Party = 0, "tech"
	if clinic.say(); !slices.Contains(n.woken, "tech") {
		t.Errorf("woke %v", n.woken)
	}
	tech.Seen[1] = 2
	tech.say()
	clinic.Note = note(1)
	if a, _ := clinic.say(); len(a.Wake) > 0 {
		t.Error("an older note woke a party")
	}
	if _, w := tech.say(); len(w.Notes) != 1 || w.Notes[0].Version != 2 || w.Notes[0].Slot != 1 || w.Notes[0].Party != "clinic" {
		t.Errorf("notes are %+v, want clinic's second, named by its token", w.Notes)
	}
}

// A call whose notes are dropped keeps its places, and is notified for its notes when a newcomer needs them.
func TestNotesStayWithinTheirBudgetAndNoCallIsForgotten(t *testing.T) {
	c := newCluster(t, 100<<10)
	d, tech := c.nodes[0].registrar, c.dial("tech", "phone")
	seat := tech.enter().Seat
	for i := range 1000 {
		other := c.dial("other", "phone")
		other.Call, other.Note.Where = fmt.Sprint(i), make([]byte, 1000)
		other.say()
	}
	if w := c.dial("clinic", "desktop").enter(); d.Calls() > 100 || w.Slot != 1 {
		t.Errorf("holds %d calls, want at most 100, and gave slot %d", d.Calls(), w.Slot)
	}
	if !slices.ContainsFunc(d.Notified(c.now()), func(s meet.Notification) bool { return s.Seat == seat }) {
		t.Error("the party that was there is not summoned")
	}
	c.wantTold("tech", "joined 0")
	if d.Hello(c.now()+13*time.Hour, registrar.Caller{Call: "later", Expires: 3 * noon}, meet.Hello{}); d.Calls() != 1 {
		t.Errorf("holds %d calls after the others expired", d.Calls())
	}
	if _, err := d.Hello(noon, tech.Caller, meet.Hello{Note: meet.Note{Sealed: make([]byte, registrar.MaxNote+1)}}); err == nil {
		t.Error("took an oversized note")
	}
}

func TestNewRelayIsOfferedAtOnce(t *testing.T) {
	c := newCluster(t, 0)
	tech := c.dial("tech", "phone")
	tech.Region = "asia"
	tech.say()
	c.nodes[0].registrar.Relay(c.now(), entry("asia"))
	if _, w := tech.say(); w.Relays[0].ID != "asia-0" {
		t.Errorf("first choice is %s", w.Relays[0].ID)
	}
}

func (c *cluster) list(keys ...string) {
	for _, n := range c.nodes {
		n.registrar.List(roster.Listed{Trusted: keys, Signers: keys})
	}
	c.run(time.Second)
}

// Until it knows, it would meet a thief who had got a certificate beforehand.
func TestAWaitingPartyIsToldAtOnceThatAKeyWasTakenOut(t *testing.T) {
	c := newCluster(t, 0)
	c.list("new", "stolen")
	tech := c.dial("tech", "phone")
	tech.Wait, tech.Signer = true, "new"
	tech.enter()
	c.list("new")
	tech.Note.Version++
	tech.Wait = false // the answer to a notification never waits
	if a, w := tech.say(); a.Hold != 0 || len(w.Signers) != 1 || !slices.Equal(w.Revoked, []string{"stolen"}) {
		t.Errorf("after %v it is told %v and %v", a.Hold, w.Signers, w.Revoked)
	}
	tech.Wait = true
	if a, _ := tech.say(); a.Hold == 0 {
		t.Error("answered again with no news")
	}
}

func TestAnExpiredTokenServesOnlyAPartyThatJoinedInTime(t *testing.T) {
	c := newCluster(t, 0)
	tech := c.dial("tech", "phone")
	tech.Expires = noon + time.Minute
	tech.enter()
	c.run(2 * time.Minute)
	c.remove("guest", c.now())
	c.wipe()
	if _, w := tech.say(); len(w.Removals) != 1 {
		t.Errorf("it was told %+v", w)
	}
	tech.Key = []byte("another key")
	if _, err := c.nodes[0].registrar.Hello(c.now(), tech.Caller, tech.Hello); err != registrar.ErrExpired {
		t.Errorf("with a place that is not its own it got %v", err)
	}
}

func TestNotesPassAcrossAnExpiryOnlyWithinTheVisitThatTheNewTokenNames(t *testing.T) {
	const late = 4 * time.Minute
	for since, meets := range map[time.Duration]bool{0: false, noon: true, noon + late - time.Minute: false} {
		c := newCluster(t, 0)
		tech := c.dial("tech", "phone")
		tech.Expires, tech.Since = noon+time.Minute, noon // an expired token's own word is worth nothing
		tech.enter()
		c.talk(4, tech)
		next := c.dial("next", "phone")
		next.Since = since
		theirs := next.enter()
		_, ours := tech.say()
		for _, w := range []meet.Welcome{theirs, ours} {
			if len(w.Notes) > 0 != meets || (w.Apart == meet.Outdated) == meets {
				t.Errorf("since %v: notes %v, apart %v", since, w.Notes, w.Apart)
			}
		}
	}
}

func TestARollCallDoesNotHideFromAStayThatItWasReplaced(t *testing.T) {
	c := newCluster(t, 0)
	d, other := c.nodes[0].registrar, c.dial("tech", "tablet")
	c.dial("tech", "phone").enter()
	other.say()
	answered := d.Notified(c.now())
	c.dial("tech", "phone").enter()
	other.say()
	if !slices.ContainsFunc(d.Notified(c.now()), func(s meet.Notification) bool {
		return !slices.ContainsFunc(answered, func(a meet.Notification) bool { return a.ID == s.ID })
	}) {
		t.Error("there is no new summons")
	}
}

func TestAStayThatEndedDoesNotComeBackOnceItsTokenHasExpired(t *testing.T) {
	c := newCluster(t, 0)
	tech := c.dial("tech", "phone")
	tech.enter()
	tech.Left = true
	tech.say()
	tech.Left = false
	if _, err := c.nodes[0].registrar.Hello(noon+2*time.Hour, tech.Caller, tech.Hello); err != registrar.ErrExpired {
		t.Errorf("it got %v", err)
	}
}

// At 1,000 endings a second, a minute of each would be megabytes for every relay, twice a second.
func TestARemovalIsNotifiedOnlyUntilThoseInTheCallHaveAnswered(t *testing.T) {
	c := newCluster(t, 0)
	d, a, b := c.nodes[0].registrar, c.dial("a", "a's"), c.dial("b", "b's")
	if c.remove("", noon-time.Hour); len(d.Notified(c.now())) > 0 {
		t.Error("a call that nobody is in is summoned")
	}
	a.enter()
	b.enter()
	c.remove("", c.now())
	a.say()
	if c.run(30 * time.Second); len(d.Notified(c.now())) != 1 {
		t.Error("it is not summoned, though one has yet to answer")
	}
	b.say()
	if c.run(time.Second); len(d.Notified(c.now())) > 0 {
		t.Error("it is still summoned")
	}
}
