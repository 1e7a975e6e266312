package peers

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A place is what a coordinator granted this party, and what the party says to keep it.
type place struct {
	slot wire.Slot
	// proof is nil until there is a grant. granted is the coordinator's time, in seconds, at grantedAt.
	proof, callKey, certificate, nameless, signer []byte
	granted                                       int64
	grantedAt                                     time.Duration
	// removalKey checks the proofs that follow Notices.
	removalKey []byte
	// lease is the latest that came with a new ticket.
	lease []byte
	// Version is the roster's, of the grant. replaces is that of an earlier stay of this device, which has our name.
	version, replaces meet.Version
	// own is what the certificate says.
	own      meet.Certificate
	greeting *wire.Sealer
	talk     talk

	stay    uint64
	refused meet.Refusal
	// toldApart has the reasons for which the application knows of parties that we cannot meet.
	toldApart []meet.Apart
	// met are the stays that we have, the latest last.
	met []metStay
}

// talksDirectly reports that a peer is heard, and none by way of a relay. One that brings a peer's packets can bring a notification, however late its answers are.
func (m *Members) talksDirectly(now time.Duration) bool {
	relayed := func(p *Peer) bool { return p.Present() && p.HeardBy.Relay != "" && now-p.HeardAt < AliveFor }
	return m.inTouch(now) && !slices.ContainsFunc(m.Slots[:], relayed)
}

// Hello returns what to say to the coordinators. Give it to a signalling.Greeter after each Poll.
func (m *Members) Hello() meet.Hello {
	note, wait := m.note()
	unnotified := m.CheckIns.Listening(m.owner.Progress().Polled) || m.CheckIns.Unrelayed(m.owner.Progress().Polled) && m.talksDirectly(m.owner.Progress().Polled)
	listens, over := unnotified && !m.router.WantsList(), m.owner.Progress().Left || m.place.refused != ""
	h := meet.Hello{
		Region: m.c.Region, Stay: m.place.stay, Device: m.c.Device, Key: m.identity.Public(), Place: m.place.proof, Lease: m.place.lease,
		Replaces: m.place.replaces, InTouch: m.place.talk.talking(m.owner.Progress().Polled),
		Leaving: m.owner.Progress().HungUp, Left: m.owner.Progress().Reported, Timed: m.c.Leaps,
		Note: note, Seen: m.notes.seen, Removals: m.trust.Sums(), Wait: (wait || listens) && !over,
		Broadcast: m.CheckIns.Broadcast, WaitAtAll: listens,
		Features: m.c.Features & (feature.Calm | feature.Regions | feature.ExtraPlaces | feature.RelayedOnly), Calm: m.CheckIns.Calm(), Lapse: m.CheckIns.Lapse(),
	}
	for slot, p := range m.Slots {
		if p != nil && p.Holder != 0 {
			h.Peers[slot] = meet.Silence{Holder: p.Holder, Ms: (m.owner.Progress().Polled - p.HeardAt).Milliseconds()}
		}
		if p.Present() {
			h.Peers[slot].Granted, h.Peers[slot].Live = p.Granted, p.Run.aliveAt >= p.HeardAt
		}
	}
	return h
}

func (m *Members) inTouch(now time.Duration) bool {
	return slices.ContainsFunc(m.Slots[:], func(p *Peer) bool { return p.Present() && p.Run.Acquainted && now-p.HeardAt < Unreachable })
}

// Admitted reports whether a coordinator has given this party a slot.
func (m *Members) Admitted() bool { return m.place.proof != nil }

// Err says why the party was refused or put out, if it was. It has then hung up by itself.
func (m *Members) Err() error {
	if m.place.refused == "" {
		return nil
	}
	return m.place.refused
}

// Welcome takes any coordinator's answer.
func (m *Members) Welcome(now time.Duration, w meet.Welcome) {
	if now -= m.dialled; m.owner.Progress().Left {
		return
	}
	if w.Trial {
		m.router.Welcome(now+m.dialled, w)
		return
	}
	m.owner.Answered(now, w)
	if len(w.Removals) > 0 && m.Admitted() && !slices.Contains(m.trust.Sums(), w.RemovalsSum) {
		m.CheckIns.Ask() // to say that we have them
	}
	m.trust.TakeSum(w.RemovalsSum)
	if m.takeRemovals(now, w.Removals); w.Refused == meet.Removed || w.Refused == meet.CallEnded {
		m.refuse(now, w.Refused)
		return
	}
	m.takeRevoked(now, w.Revoked)
	if m.trust.TakeKeys(w); w.Bare {
		return
	}
	switch p := &m.place; {
	case m.owner.Progress().Reported && w.Refused == meet.Replaced:
		m.book.GiveUp() // we only linger, and the slot is wanted
	case m.owner.Progress().Reported:
	case w.Refused != "":
		m.refuse(now, w.Refused)
	case w.Pending && !m.Admitted() && w.Replaces > p.replaces:
		p.replaces = w.Replaces
		m.CheckIns.Ask()
	case w.Version <= p.version:
	case m.c.NoPicture && !w.Slot.Extra(): // that coordinator has not read the claim, and the others would not be told of it
		m.refuse(now, meet.OlderParty)
	case m.Admitted() && w.Slot == p.slot && w.Seat == m.seat: // we had lost it, and have it again
		m.hold(now, w)
		w.Renewal = &meet.Renewal{Ticket: w.Ticket, Secret: w.Secret}
	default:
		m.take(now, w)
	}
	if w.Apart != "" && m.Admitted() && m.place.refused == "" {
		m.tellApart(now, w.Apart)
	}
	if !m.Admitted() || w.Refused != "" || w.Pending {
		return
	}
	if w.Renewal != nil && bytes.Compare(w.Renewal.Lease, m.place.lease) > 0 { // it begins with its date
		m.place.lease = w.Renewal.Lease
	}
	if w.Place != nil && w.Slot != m.place.slot {
		w.Notes = nil // that answer is an old one, but its relays are as good as any
	}
	w.Notes = m.takeNotes(now, w.Notes)
	m.takeList(now, w)
	m.trust.List(now, w)
	m.CheckIns.Welcomed(now, w)
	m.router.Welcome(now+m.dialled, w)
}

// take moves into a slot. If the party had another, it starts again as a new run, and meets everyone afresh.
func (m *Members) take(now time.Duration, w meet.Welcome) {
	if w.Slot >= wire.Places || len(w.Key) == 0 {
		return
	}
	if m.Admitted() {
		m.router.Leave(now+m.dialled, m.c.Output)
		for _, p := range m.Slots {
			if p != nil && p.Run != nil {
				m.unseat(now, p, true)
			}
		}
		m.Slots, m.notes = [wire.Places]*Peer{}, notes{listedAt: m.notes.listedAt}
		m.begin(now + m.dialled)
	}
	p := &m.place
	m.hold(now, w)
	m.trust.Placed(w.Version)
	p.talk, m.seat = talk{polled: now}, w.Seat
	m.identity.Enter(w.Key, m.c.Secret)
	p.greeting, m.Keys = m.identity.Greeting(p.slot, m.run), secure.NewKeys(m.c.Rand, p.slot)
}

// hold keeps a grant, and has it shown.
func (m *Members) hold(now time.Duration, w meet.Welcome) {
	p := &m.place
	p.slot, p.version, p.replaces, p.proof, p.callKey = w.Slot, w.Version, 0, w.Place, w.Key
	p.certificate, p.nameless, p.signer, p.granted, p.grantedAt = w.Certificate, w.Nameless, w.Signer, w.Time, now
	if w.RemovalKey != nil { // a coordinator of an earlier release gives none
		p.removalKey = w.RemovalKey
	}
	p.own, _ = meet.ReadCertificate(p.certificate, p.signer, meet.Wearer{CallKey: p.callKey, Slot: p.slot, Key: m.identity.Public()})
	m.CheckIns.Placed(now)
}

// begin starts a run. All the runs of one stay have the same high half, which is the stay's tag.
func (m *Members) begin(now time.Duration) {
	run := m.c.Rand.Uint64() | 1
	m.run = cmp.Or(m.run, run)>>32<<32 | uint64(uint32(run))
	m.router = m.owner.NewRouter(now, m.run)
}

// refuse ends the call for this party. Only in a call that ended for all is there anyone to settle with.
func (m *Members) refuse(now time.Duration, why meet.Refusal) {
	if m.place.refused != "" || m.owner.Progress().Reported {
		return
	}
	m.place.refused = why
	m.events(now, event.Ended{Why: string(why)})
	if m.owner.Hangup(now + m.dialled); why != meet.CallEnded || !m.inTouch(now) {
		m.book.GiveUp()
	}
}

// Slot is the party's own, once it is Admitted.
func (m *Members) Slot() wire.Slot { return m.place.slot }

// Seat is the call's number at every relay.
func (m *Members) Seat() uint32 { return m.seat }

// StayID never changes.
func (m *Members) StayID() uint64 { return m.place.stay }

// RunID changes when the party changes slots, but for its high half.
func (m *Members) RunID() uint64 { return m.run }
