// Package peers knows who is in a call: the party's own place, and the party in each other slot. It carries no media.
// An endpoint has one [Members], and is its [Owner].
//
// A party gets its slot in place.go, keeps it by talk.go, and hears of the others in notes.go. It agrees on keys with each in
// handshake.go, greeting.go and standing.go, accepts it in accept.go, and opens its packets in unseal.go.
// trust.go and hidden.go put peers out, expiry.go is how a call outlives its tokens, and reach.go tells of those that cannot be met.
package peers

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/receive"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/endpoint/trust"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const never = time.Duration(1 << 62)

// Config has the fields of the endpoint's Config that bear on who is in the call, and more.
type Config struct {
	Call, Party, Region string
	Stay                uint64
	Device, Secret      []byte
	ReceiveOnly, Leaps  bool
	NoPicture           bool
	Rand                *rand.Rand
	Features            feature.Set
	// Events takes times that count from dialling.
	Events event.Sink
	// Drops counts the packets that were dropped, by reason.
	Drops map[string]int
	// Output takes what a router says as it leaves.
	Output route.Output
	// TrueTime is for the ledgers.
	TrueTime func(now time.Duration) (clock.Offset, bool)
}

// An Owner is the endpoint, which has the media and speaks to the application.
type Owner interface {
	Progress() Progress
	// NewRouter replaces the router, for a new run of ours. NewReceiver begins to take a new stay's media.
	NewRouter(now time.Duration, run uint64) *route.Router
	NewReceiver(now time.Duration, party string, stay int, first body.Counts, r *Run) *receive.Receiver

	// Seated says that a run has its slot, with what the application was last shown of its stay. Proved follows, once it may have our keys.
	Seated(now time.Duration, p *Peer, shown event.State, shownTracks body.Tracks)
	Proved(now time.Duration, p *Peer)
	// Unseated says that a slot is about to be emptied. Depart says that its party is no longer to be listed, and Close that it has left for good.
	Unseated(p *Peer)
	Depart(now time.Duration, p *Peer)
	Close(now time.Duration, p *Peer)

	// Answered has each Welcome that is no trial, before it takes effect. NotedGoodbye has a goodbye that came by way of a coordinator.
	Answered(now time.Duration, w meet.Welcome)
	NotedGoodbye(now time.Duration, a *ledger.Account, g body.Goodbye)
	// Talked says that the party has been in touch with some peer for so much longer.
	Talked(more time.Duration)
	// Delivering reports whether a peer's account is to stay open for the sake of our last messages.
	Delivering(now time.Duration, p *Peer) bool
	// Hangup is the endpoint's, and takes the driver's time.
	Hangup(now time.Duration)
}

// Progress is how far a party's stay has got.
type Progress struct {
	// Polled is when it last ran, and Woke when it last did so after a sleep, or 0.
	Polled, Woke time.Duration
	// A stay ends in this order: hung up, reported, left.
	HungUp, Reported, Left bool
	HungUpAt               time.Duration
}

// Members are a party's own place in its call, and the parties in the other slots.
type Members struct {
	c       Config
	owner   Owner
	dialled time.Duration
	events  event.Sink
	router  *route.Router
	book    *ledger.Book

	// Slots has a peer for each that anything has been heard from. Those that are former have been unseated, and are perhaps only changing slots.
	Slots  [wire.Places]*Peer
	Former []*Peer
	// Keys are nil until the party has a place.
	Keys     *secure.Keys
	CheckIns signalling.CheckIns

	run      uint64
	seat     uint32
	identity *secure.Identity
	place    place
	trust    trust.Trust
	notes    notes
	// placed is when the party first had a place, or 0.
	placed time.Duration
	// unreached are the parties of whom the application has been told that they cannot be met, and strangers all that ever were.
	unreached []string
	strangers []stranger

	// Scratch space.
	opened, body []byte
}

// New returns those of a party that dialled at now, by the driver's time.
func New(now time.Duration, c Config, owner Owner) *Members {
	m := &Members{c: c, owner: owner, dialled: now, events: c.Events, run: c.Stay}
	m.begin(now)
	m.identity, m.place.stay, m.CheckIns.Version = secure.NewIdentity(c.Rand), c.Rand.Uint64(), uint64(max(now.Milliseconds(), 1))
	m.place.stay = cmp.Or(c.Stay, report.Keyless(m.run>>32<<32|uint64(uint32(m.place.stay)))) // so that a run names its stay
	m.book = ledger.New(ledger.Config{
		Party: c.Party, Tag: report.Tag(m.place.stay), ReceiveOnly: c.ReceiveOnly, Events: c.Events, TrueTime: c.TrueTime, Contact: m.contact,
	})
	m.c.Device = secure.DeviceFor(c.Rand, c.Device, c.Call, c.Party)
	return m
}

// Book has an account for each stay that has been in the call with this one.
func (m *Members) Book() *ledger.Book { return m.book }
