package endpoint_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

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
		for i, n := range w.desks {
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
	text, _ := json.Marshal(w.desks[0].Welcome(w.now(), a.who, h))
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
	w.unsummoned, w.lying = true, true
	gone := w.gather("x")[0]
	gone.deaf = true
	w.remove("x")
	w.run(2 * time.Second)
	in := w.gather(two...)
	w.run(10 * time.Second)
	w.neverMet(gone, in...)
	w.talk(w.Now()-8*time.Second, in...)
}
