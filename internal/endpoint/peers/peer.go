package peers

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/messages"
	"github.com/harborline/harborline/internal/endpoint/receive"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Unreachable is how long a peer is silent before the application is told.
const Unreachable = 1500 * time.Millisecond

// A Peer is the party in one slot.
type Peer struct {
	Slot wire.Slot
	// Run is the one in the call. Any other is a claimant, the newest first, until its certificate has been accepted.
	Run       *Run
	claimants []*Run
	// used says that the slot has had a party.
	used bool
	// AcceptedAt is when Run was accepted.
	AcceptedAt time.Duration
	Stay       int // how many stays of this name were accepted before it

	meet.Certificate
	ReceiveOnly bool
	// Invitation is our driver's to it.
	Invitation string
	// These two are nil until a run is accepted.
	Receiver *receive.Receiver
	Account  *ledger.Account
	// Muted says that it is sent no more media, Closed that it has left for good, and Unseated that it is no longer in its slot.
	Muted, Closed, Unseated bool
	// Arrived says that it is listed, and placeless that a coordinator has said, since we last heard it, that it has lost its place.
	Arrived, placeless bool
	// ListedUntil is how long it stays listed while it is unseated. ToldAt is when the application heard that it is a recorder, or 0.
	ListedUntil, ToldAt time.Duration
	// answered says that it has shown that it accepts us too.
	answered bool

	// returnsBy, unless it is 0, is when it should have a place again. It was heard while it had none.
	returnsBy time.Duration

	HeardAt, MediaAt time.Duration
	HeardBy, MediaBy route.Path
	Lost             bool
	Reports          Reporting
	Doubt            Doubt

	State event.State
	// PausedFrom is why it sends us no picture, and PausedTo why we send it none, as the application last heard.
	PausedFrom, PausedTo event.Shortage
	Mark                 Mark
	Mail                 *messages.Mailbox
	// AwaitsKeys says that the sender does not have this peer yet.
	AwaitsKeys bool

	// offer is our handshake with a lower slot, until some run's answer has been accepted.
	offer *secure.Offer
	doors [standings]door
}

// A Run is one joining of one party, with its own keys, counters and clock.
type Run struct {
	ID uint64
	// Keys are nil until the handshake has got that far. They are nobody's until Proven says that a certificate came with them.
	Keys   *secure.Pair
	Proven bool
	// cleared says that a certificate for those keys showed that we may meet, so that it may see our name.
	cleared bool
	// Ousted says that it was accepted once, and then lost its slot to another.
	Ousted bool
	// barredAt is when its certificate showed that we may not meet. Soon after, it is ignored.
	barredAt time.Duration
	ignored  bool
	windows  []laneWindows
	// firsts pass each packet once, by whichever lane.
	firsts windowsByType
	// theirs is the handshake message that made keys, and answer ours to it, until that is known to have arrived.
	theirs, answer []byte
	answeredAt     time.Duration
	// hailed says that it has hailed us since, and so has no use for that answer. It is owed a hail, to draw a new offer.
	hailed bool
	// HeardAt is when its keys last opened a packet, and aliveAt the same but for those that may have waited in a socket while we slept.
	HeardAt, aliveAt time.Duration
	// Witness is its clock, for judging the leaps of ours.
	Witness Witness
	// greeted has the newest greeting's counter, and keyedBy is the standing of the offer that made its keys.
	greeted [standings]uint32
	keyedBy standing

	// The channel lasts as long as the keys, so that both ends begin it together. Told is the
	// state that we last put in it, State the last that came by it, and Rekeyed marks our newest keys there, if they replace others.
	Channel     messages.Link
	Told, State *event.State
	Rekeyed     uint64
	// Sources and Wants are the last that came by it, and Asked the wants that we last put in it.
	Sources      *body.Sources
	Wants, Asked body.Wants
	// Paused is why it last said that it sends no picture, and ToldPaused why we last said so.
	Paused, ToldPaused event.Shortage
	// Steady is what it last said of its path to us, and ToldSteady what we last said of ours.
	Steady, ToldSteady bool
	// Invitations are the last that we put in it, that came by it, and that our driver was shown.
	Invitations struct{ Told, Came, Shown string }
	// Curbed marks the last of those that lowered its limit by over half.
	Curbed uint64
	// Decoders are what it last said that it has, and ToldDecoders what we last said.
	Decoders, ToldDecoders Decoders
	ToldMark               ToldMark
	company                company

	Lead *clock.Lead
	Echo body.Echo
	// Echoed is the newest time of ours that it has sent back.
	Echoed time.Duration
	Jam    Jam
	// Deaf says that by its newest word it does not hear us.
	Deaf bool
	// Timed says that it has echoed us, and Acquainted that it has accepted our run and we have echoed it.
	Timed, Acquainted bool

	// GreetBy, if Greeting, is where a Presence is owed at once.
	Greeting  bool
	GreetBy   route.Path
	GreetedAt time.Duration
}

// Peer returns the one in a slot, which may be vacant.
func (m *Members) Peer(slot wire.Slot) *Peer {
	if m.Slots[slot] == nil {
		m.Slots[slot] = &Peer{Slot: slot}
	}
	return m.Slots[slot]
}

// Runs yields the accepted run, if there is one, and then the claimants.
func (p *Peer) Runs(yield func(*Run) bool) {
	if p.Run != nil && !yield(p.Run) {
		return
	}
	for _, r := range p.claimants {
		if !yield(r) {
			return
		}
	}
}

// runOf returns the run with the given id, or a new one that is not yet kept.
func (p *Peer) runOf(id uint64) *Run {
	for r := range p.Runs {
		if r.ID == id {
			return r
		}
	}
	return &Run{ID: id, Lead: new(clock.Lead)}
}

// greeter is runOf for a greeting. A run that we have met, and that has long sent nothing else, may have forgotten our keys.
// It is then a claimant like any other, and the old keys are kept until its certificate has come with new ones.
func (p *Peer) greeter(now time.Duration, id uint64, counter uint32) *Run {
	met := p.runOf(id)
	lately := now-met.aliveAt < meet.FreeAfter || now-met.HeardAt < AliveFor
	if !met.met() || lately || counter <= met.window(wire.Presence, wire.Datagram{}).newest {
		return met
	}
	if i := slices.IndexFunc(p.claimants, func(r *Run) bool { return r.ID == id && !r.Ousted }); i >= 0 {
		return p.claimants[i]
	}
	return &Run{ID: id, Lead: new(clock.Lead)}
}

// claim makes r the newest claimant. Several are kept, since one that has keys has no reason to shake hands again.
func (p *Peer) claim(r *Run) {
	const most = 4
	others := slices.DeleteFunc(slices.Clone(p.claimants), func(o *Run) bool { return o == r })
	if len(others) == most {
		oldest := most - 1 // of those with the lowest standing
		for i, o := range slices.Backward(others) {
			if o.keyedBy < others[oldest].keyedBy {
				oldest = i
			}
		}
		others = slices.Delete(others, oldest, oldest+1)
	}
	p.claimants = append([]*Run{r}, others...)
}

// Accepted reports whether the slot, which may be nil, has had a run accepted that is still in it.
func (p *Peer) Accepted() bool { return p != nil && p.Run != nil }

// vacant reports that it has not even a claimant.
func (p *Peer) vacant() bool { return p == nil || p.Run == nil && len(p.claimants) == 0 }

// met reports whether the run has ever been accepted.
func (r *Run) met() bool { return r.Proven || r.Ousted }

// keyed reports whether the run, which may be nil, has got as far as keys.
func (r *Run) keyed() bool { return r != nil && r.Keys != nil }

// Present reports whether the peer has been accepted, and has neither left nor been put out.
func (p *Peer) Present() bool { return p.Accepted() && !p.Closed && !p.Account.Parting() }

// HasReceiver reports whether the peer, which may be nil, has had a run accepted.
func (p *Peer) HasReceiver() bool { return p != nil && p.Receiver != nil }

// keepsSlot reports whether the peer has been heard too lately for its place to have gone to another device.
func (p *Peer) keepsSlot(now time.Duration) bool {
	return p.Present() && now-p.HeardAt < meet.FreeAfter
}

// keepsFrom reports whether the peer keeps its slot or its name from a run in the slot of another. The later grant wins, unless its holder has fallen silent.
func (p *Peer) keepsFrom(now time.Duration, other *Peer, r *Run, b meet.Certificate) bool {
	if !p.Present() {
		return false
	}
	if rival := p == other || p.Party == b.Party; !rival || p.Run == r {
		return false
	}
	if b.Granted == p.Granted { // of two runs of one stay only one lives, and the other may have come by a packet that was held back
		return r.Ousted && now-p.HeardAt < AliveFor
	}
	return b.Granted < p.Granted && p.keepsSlot(now)
}

// Listed reports that the application takes the peer, which may be nil, to be in the call.
func (p *Peer) Listed() bool { return p != nil && p.Arrived }

// InCall reports that it is listed, and has not begun to hang up.
func (p *Peer) InCall() bool { return p.Listed() && p.Present() }

// PeersThat returns those that pass a test, in a slot or lately so.
func (m *Members) PeersThat(test func(*Peer) bool) []*Peer {
	return slices.DeleteFunc(slices.Concat(m.Slots[:], m.Former), func(p *Peer) bool { return p == nil || !test(p) })
}

// Gone reports that a coordinator has said that the peer has no place, and its silence bears that out. It keeps its slot and keys here, in case it returns.
func (p *Peer) Gone(now time.Duration) bool { return p.placeless && now-p.HeardAt >= meet.FreeAfter }

// MaySend reports whether the peer's token allows a track.
func (p *Peer) MaySend(kind event.Kind, track string) bool {
	return p.Profile.Sends.Allow(track) && (kind == event.Audio || !p.Profile.NoPicture)
}

// Restrict stops wanting the tracks that a peer's token forbids. Nothing of them is then taken, whatever it sends.
func (p *Peer) Restrict(now time.Duration) {
	names := p.Receiver.Tracks().Names()
	names[event.Microphone], names[event.Camera] = event.MicrophoneName, event.CameraName
	for id, name := range names {
		if !p.MaySend(event.Stream(id).Kind(), name) {
			p.Receiver.Want(now, event.Stream(id), false, 0)
		}
	}
}

// Uncurbed reports that the peer, which may be nil, has yet to hear that it must send us far less. To acknowledge what it sends
// meanwhile may take more than all of our limit, and that must not keep us from telling it.
func (p *Peer) Uncurbed() bool {
	return p.InCall() && !p.Lost && !p.Run.Channel.Delivered(p.Run.Curbed)
}

// OpenTracks returns those that the peer has open, by stream.
func (p *Peer) OpenTracks() (open [event.Streams]event.Track) {
	for id, t := range p.Receiver.Tracks() {
		if t.Open() {
			open[id] = t.Track
		}
	}
	return open
}
