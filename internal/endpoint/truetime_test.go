package endpoint

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/route"
)

// A page sleeps for 10 s, in which its date is put back by 5, and then reads what the relays had answered before.
func TestAReplyToWhatWasAskedBeforeALeapDoesNotTellTheTime(t *testing.T) {
	const asked, woke, truly = time.Second, 6 * time.Second, 11 * time.Second
	e := New(0, Config{Call: "c", Party: "p", Rand: rand.New(rand.NewPCG(1, 1)), Events: func(time.Duration, event.Event) {}})
	e.Leap(woke)
	for _, relay := range []string{"a", "b"} {
		e.timed(route.RoundTrip{Sent: asked, Returned: woke, Relay: relay, Clock: asked + 20*time.Millisecond, Within: 5 * time.Millisecond})
	}
	if o, ok := e.timing.local.Offset(woke); ok && woke+o.Most < truly {
		t.Errorf("it is %v, and the party holds that it is at most %v", truly, woke+o.Most)
	}
}

// The date is put back by nearly as long as the page sleeps, so the answer that waited seems to have come in 50 ms.
func TestARoundTripAcrossALeapDoesNotDisproveASatellite(t *testing.T) {
	const asked, woke = time.Second, 1050 * time.Millisecond
	e := New(0, Config{Call: "c", Party: "p", LongLinks: []string{"sat"}, LongDelay: 238 * time.Millisecond,
		Rand: rand.New(rand.NewPCG(1, 1)), Events: func(time.Duration, event.Event) {}})
	e.keepLinks([]route.Network{{Name: "sat"}})
	e.Leap(woke)
	e.timed(route.RoundTrip{Sent: asked, Returned: woke, Network: "sat", Relay: "a"})
	if e.timing.links["sat"].Disproved() {
		t.Error("nothing will play for the rest of the call")
	}
}
