package endpoint_test

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

// sitAtRelay takes a ticket's slot at the relay, and asks again every second. It speaks to no coordinator.
func (w *world) sitAtRelay(g meet.Welcome) {
	bearer, _ := ticket.NewBearer(g.Ticket, g.Secret, "a", 1)
	from := relay.Peer{Addr: netip.AddrPortFrom(netip.MustParseAddr("203.0.113.9"), 1+uint16(g.Slot))}
	var cookie wire.Cookie
	var counter uint32
	var again func()
	again = func() {
		for range 2 { // the first brings a cookie
			counter++
			join := bearer.Request(nil, wire.Header{From: wire.NewLane(g.Slot, 0), Counter: counter}, wire.Join{Cookie: cookie, Priority: wire.Failover})
			w.relay.Receive(w.now(), from, join, func(to relay.Peer, packet []byte) {
				if to != from {
					w.fromRelay(to, packet)
				} else if _, m, err := bearer.Reply(packet); err == nil {
					if refusal, ok := m.(wire.Refuse); ok {
						cookie = refusal.Cookie
					}
				}
			})
		}
		w.After(time.Second, again)
	}
	again()
}

// docs/backend.md says to end a call between visits. One party of the last visit asked each registrar for another slot, and kept the tickets.
func TestTheTicketsOfAnEndedCallKeepNobodyFromTheRelays(t *testing.T) {
	w := newWorld(t, 1)
	token := w.token("x", time.Hour)
	var kept []meet.Welcome
	for slot := range wire.Slot(len(w.registrars)) {
		_, granted := w.hoard(token, slot)
		kept = append(kept, granted)
	}
	w.remove("")
	w.run(2 * time.Minute)
	for _, g := range kept {
		w.sitAtRelay(g)
	}
	in := w.gather(two...)
	w.run(30 * time.Second)
	w.talk(w.Now()-time.Second, in...)
}

// Each call that a backend ends is notified for a minute, if its parties do not answer.
func TestEndingOtherCallsDoesNotStopTheRoll(t *testing.T) {
	for _, name := range []string{"a", "e"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			in := w.gather(four...)
			for i := range 1100 {
				other := registrar.Caller{Call: fmt.Sprint("other", i), Party: "x", Issued: w.now(), Expires: w.now() + time.Hour}
				w.hello(0, other, meet.Hello{})
				w.After(tick*3, func() { w.group.Remove(w.now(), meet.Removal{Call: other.Call, At: int64(w.now() / time.Second)}) })
			}
			w.run(time.Second)
			since, next := w.Now(), w.dial(name, "another")
			w.run(6 * time.Second)
			w.talk(since, in...)
			if w.turnedAway(next, map[string]error{"a": endpoint.ErrInUse, "e": endpoint.ErrFull}[name]); next.Admitted() {
				t.Error("it was given the place of a party that is talking")
			}
		})
	}
}

// The call key and the seat depend only on the call's name. The former party needs no address: it comes by the relay.
func TestAPartyOfAnEndedCallDoesNotLearnWhoComesNext(t *testing.T) {
	w := newWorld(t, 1)
	former := w.dial("x", "x's")
	w.run(time.Second)
	former.deaf = true
	w.remove("")
	w.run(2 * time.Minute)
	w.gather("patient-miller")
	w.run(5 * time.Second)
	if seen := former.Roster(); len(seen) > 0 {
		t.Errorf("it sees %+v", seen)
	}
}

// usedRoom has had 500 removals.
func usedRoom(t *testing.T, party func(i int) string) *world {
	w := newWorld(t, 1)
	for i := range 500 {
		w.group.Remove(w.now(), meet.Removal{Call: "c", Party: party(i), At: int64(w.now()/time.Second) - 5000 + int64(i)})
	}
	return w
}

func patient(i int) string { return fmt.Sprint("patient", i) }

func TestARemovalDoesNotWaitBehindARoomsEarlierOnes(t *testing.T) {
	w := usedRoom(t, patient)
	in := w.gather("a", "b", "c")
	w.run(2 * time.Second)
	told := func(want int) {
		t.Helper()
		for i, n := range w.registrars {
			watched, _ := n.Removals(in[1].who, in[1].Hello().Watching(1))
			if welcome := n.Welcome(w.now(), in[1].who, in[1].Hello()); len(welcome.Removals) != want || len(watched.Removals) != want {
				t.Errorf("desk %d tells of %d removals, and a watch of %d, want %d", i, len(welcome.Removals), len(watched.Removals), want)
			}
		}
	}
	told(0)
	in[0].deaf = true
	since := w.Now()
	w.remove("a")
	told(1)
	if w.run(4 * time.Second); in[0].gap(in[1], since) < 2*time.Second {
		t.Error("it still heard 2 s later")
	}
	told(0)
	w.talk(since, in[1:]...)
}

// firstWelcome returns the size of one that has a place for a newcomer.
func firstWelcome(w *world) int {
	a := w.dial("a", "a's")
	h := a.Hello()
	w.run(time.Second)
	text, _ := json.Marshal(w.registrars[0].Welcome(w.now(), a.who, h))
	return len(text)
}

func TestARemovalThatWasAskedForAgainAndAgainIsToldOnce(t *testing.T) {
	if size := firstWelcome(usedRoom(t, func(int) string { return "patient" })); size > 4000 {
		t.Errorf("the first Welcome has %d bytes", size)
	}
}

func TestACallStartsAsSoonInARoomWithManyRemovals(t *testing.T) {
	if size := firstWelcome(usedRoom(t, patient)); size > 4000 {
		t.Errorf("the first Welcome has %d bytes", size)
	}
}

// It was removed before the newcomer joined, so the newcomer is not told of that. It heeds nobody, and no relay has been told.
func TestANewcomerDoesNotMeetAPartyThatWasRemovedBeforeItJoined(t *testing.T) {
	w := newWorld(t, 1)
	w.unnotified, w.lying = true, true
	gone := w.gather("x")[0]
	gone.deaf = true
	w.remove("x")
	w.run(2 * time.Second)
	in := w.gather(two...)
	w.run(10 * time.Second)
	w.neverMet(gone, in...)
	w.talk(w.Now()-8*time.Second, in...)
}

func TestAPartyThatWasPutOutIsNoStrangerThoughARegistrarThatLagsHasANewNoteOfIt(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		w := newWorld(t, 1)
		w.run(time.Second)
		w.group.Propose(member{w, 0}, []roster.Entry{{Keys: &roster.Listed{Trusted: []string{"stolen", "safe"}, Signers: []string{"stolen", "safe"}}}})
		in := []*device{w.dial("a", "a's"), w.dial("b", "b's")}
		in[0].who.Signer, in[1].who.Signer = "stolen", "safe"
		w.run(10 * time.Second)
		stays, h := in[1], in[1].Hello()
		clear(h.Seen[:])
		late := w.registrars[0].Welcome(w.now(), stays.who, h)
		late.Notes[0].Version += 100
		if in[0].off = true; revoked {
			stays.Welcome(stays.now(), meet.Welcome{Bare: true, Revoked: []string{"stolen"}})
		} else {
			w.remove("a")
		}
		w.run(2 * time.Second)
		if len(stays.Roster()) > 0 {
			t.Fatal("it was not put out")
		}
		stays.Welcome(stays.now(), late)
		w.run(10 * time.Second)
		if r := stays.Draft(stays.now()); len(r.Streams) != 1 || slices.ContainsFunc(stays.reach, func(r event.Reach) bool { return r.Unmet }) {
			t.Errorf("revoked is %v: it has %d streams, and was told %+v", revoked, len(r.Streams), stays.reach)
		}
	}
}
