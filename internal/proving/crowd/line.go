package crowd

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Line is one party's way to the coordinators. It gives their answers to Party.Welcome.
type Line interface {
	// ID is the one that the party's stay must have, or 0 if the party is to draw it.
	ID() uint64
	// NewStay is for a light party. A whole one writes its own Hellos.
	NewStay(now time.Duration, id uint64) Stay
	// Say follows each poll of the party, and returns when it needs the next.
	Say(now time.Duration, h meet.Hello) (next time.Duration)
	// Submit offers a report until it is acknowledged, and then calls acked with its id, or with "" if it was not to be filed.
	Submit(r report.Report, acked func(id string))
}

// A Stay writes a light party's Hellos.
type Stay interface {
	// Hello takes what Router.Note returns.
	Hello(now time.Duration, where []byte, version uint64, wait bool) meet.Hello
	Welcome(now time.Duration, w meet.Welcome)
	// Receive takes a control packet, and reports whether that was not for the router.
	Receive(now time.Duration, relays signalling.Relays, d wire.Datagram) bool
	Heard(now time.Duration, from wire.Slot)
	Leave(now time.Duration)
}

// A calmStay is one that can hear of removals by the relays' digests.
type calmStay interface {
	// FetchDigest has ask send a request if one is due, and returns when to call it again.
	FetchDigest(now time.Duration, ask func(try int, m wire.DigestAsk) (rtt time.Duration)) (next time.Duration)
}
