package peers

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// noteType takes the place of a packet's type in a note's nonce, so that the two never share one.
const noteType = 0

// notes is the endpoint's side of talking through the coordinators. The router
// says where we listen. Goodbyes go this way only when no media path carries them,
// even between parties that never reached each other at all.
type notes struct {
	// routed is the version of the router's note that our Hello covers.
	routed uint64
	seen   [wire.Places]uint64
	// read is each slot's last note that was news, and taken counts those.
	read  [wire.Places]meet.Note
	taken uint64
	// runs are those that their whereabouts name.
	runs [wire.Places]uint64
	// ReceiveOnly says which of them send nothing.
	receiveOnly [wire.Places]bool
	// proofKeys are those that we share with their writers, once they have been needed.
	proofKeys [wire.Places]*wire.Key
	// firstAt is when the first note of each one's stay came.
	firstAt [wire.Places]time.Duration
	// accounts are those of the stays that the notes name.
	accounts [wire.Places]*ledger.Account
	// left says which of them have lost their places.
	left [wire.Places]bool
	// sealed has our goodbyes, as of that edition of the book.
	sealed  []byte
	edition uint32
	// The Hello of version asked was made at askedAt. listedAt is the same for the last that a coordinator has answered.
	asked             uint64
	askedAt, listedAt time.Duration
}

// note returns what to leave for the others, and whether we are waiting for theirs.
func (m *Members) note() (_ meet.Note, wait bool) {
	where, routed, wait := m.router.Note()
	if m.c.ReceiveOnly {
		where = route.MarkReceiveOnly(where)
	}
	n, edition := &m.notes, m.book.Edition()
	if n.edition != edition || n.routed != routed {
		m.CheckIns.Ask()
		n.routed = routed
	}
	if n.edition != edition && m.Admitted() {
		n.sealed, n.edition = m.sealNote(edition), edition
	}
	if n.asked != m.CheckIns.Version && (!m.owner.Progress().HungUp || n.askedAt < m.owner.Progress().HungUpAt) {
		n.asked, n.askedAt = m.CheckIns.Version, max(m.owner.Progress().Polled, m.owner.Progress().HungUpAt)
	}
	settling := n.sealed != nil && (m.owner.Progress().HungUp || m.book.Needed(m.owner.Progress().Polled))
	return meet.Note{Version: m.CheckIns.Version, Where: where, Sealed: n.sealed}, wait || settling
}

// takeList follows takeNotes, for a Welcome that has named everyone in the call.
func (m *Members) takeList(now time.Duration, w meet.Welcome) {
	for _, stay := range w.Unheard {
		m.book.Name(stay)
	}
	for slot, note := range m.notes.read {
		if m.strange(m.notes.accounts[slot]) && slices.Contains(w.Unheard, report.StayName(note.Stay)) {
			if m.notes.runs[slot] = 0; m.notes.accounts[slot].Unlist(now) { // as its own last note would have said
				m.notes.accounts[slot] = nil
			}
		}
	}
	for _, p := range m.PeersThat((*Peer).Present) {
		p.placeless = p.placeless || slices.ContainsFunc(w.Unheard, func(stay string) bool { return m.mayBe(p, stay) })
	}
	if n := &m.notes; w.Answers >= n.asked {
		n.listedAt = n.askedAt
		m.book.Listed(n.askedAt)
		m.takePlaceless(now, n.askedAt, w)
	}
}

// mayBe reports whether a stay's name may be a peer's. Only its note has the whole of that, and another party may have copied its tag.
func (m *Members) mayBe(p *Peer, stay string) bool {
	if note := m.notes.read[p.Slot]; note.Holder == p.Holder && report.Tag(note.Stay) == p.Account.Tag {
		return stay == report.StayName(note.Stay)
	}
	return report.TagOf(stay) == p.Account.Tag
}

// takeNotes returns those that are news. It numbers them afresh, since one stay's versions say nothing of another's.
func (m *Members) takeNotes(now time.Duration, all []meet.Note) (fresh []meet.Note) {
	n := &m.notes
	for _, note := range all {
		if note.Slot >= wire.Places {
			continue
		}
		n.seen[note.Slot] = max(n.seen[note.Slot], note.Version)
		last := &n.read[note.Slot]
		misplaced := slices.ContainsFunc(m.Slots[:], func(p *Peer) bool { return p.Present() && p.belies(now, note) })
		if note.Slot == m.place.slot || misplaced {
			continue
		}
		news := note.Stay != last.Stay || note.Version > last.Version
		m.enlist(now, note, news)
		// A coordinator that has restarted may number a newer note lower. Goodbyes can be heard in any order.
		if !bytes.Equal(note.Sealed, last.Sealed) {
			last.Sealed = bytes.Clone(note.Sealed)
			m.readNote(now, note)
		}
		if !news {
			if last.Key == nil { // it comes only once somebody has been put out
				last.Key = bytes.Clone(note.Key)
			}
			continue
		}
		if note.Stay != last.Stay {
			n.firstAt[note.Slot] = now
		}
		*last = meet.Note{Holder: note.Holder, Party: note.Party, Stay: note.Stay, Key: bytes.Clone(note.Key), Version: note.Version, Sealed: last.Sealed}
		n.runs[note.Slot], n.proofKeys[note.Slot] = route.RunOf(note.Where), nil
		n.receiveOnly[note.Slot] = route.IsReceiveOnly(note.Where)
		n.taken++
		note.Version = n.taken
		fresh = append(fresh, note)
	}
	return fresh
}

// belies reports that a note is out of date: we hear its party in another slot, or another device in its slot.
func (p *Peer) belies(now time.Duration, note meet.Note) bool {
	if p.Slot != note.Slot {
		return p.Party == note.Party && now-p.HeardAt < Unreachable
	}
	another := p.Holder != 0 && note.Holder != 0 && p.Holder != note.Holder
	return another && p.keepsSlot(now)
}

// forgetOffers drops what notes said of a party in any slot but its own: it was offered those, and took this one.
func (m *Members) forgetOffers(now time.Duration, p *Peer) {
	for slot, note := range m.notes.read {
		if note.Party == p.Party && m.Slots[slot].vacant() {
			m.notes.read[slot].Party, m.notes.accounts[slot] = "", nil
			m.router.Forget(now+m.dialled, wire.Slot(slot))
		}
	}
}

// lookAgain asks afresh who is in a slot that a party has moved out of. What we knew
// of its successor was forgotten along with it, and the successor may have forgotten us too.
func (m *Members) lookAgain(slot wire.Slot) {
	m.notes.seen[slot], m.notes.read[slot] = 0, meet.Note{}
	m.CheckIns.Ask()
	m.router.Reread(slot)
}

// enlist gives the book what a note says of who is in the call.
func (m *Members) enlist(now time.Duration, note meet.Note, news bool) {
	a, left := &m.notes.accounts[note.Slot], &m.notes.left[note.Slot]
	if *left = note.Left || *left && !news; news {
		(*a).Unlist(now) // until it is opened again, if the note is still its own
		*a = m.book.Open(now, ledger.Who{Party: note.Party, Holder: note.Holder, Tag: report.Tag(note.Stay)})
	}
	switch {
	case note.Withdrawn:
		m.forgetNoted(note.Slot)
	case note.Left && (*a).Unlist(now):
		*a = nil
	}
	if !note.Offered {
		m.book.Name(report.StayName(note.Stay))
	}
}

// Noted reports whether the coordinators have an account's stay in the call.
func (m *Members) Noted(a *ledger.Account) bool {
	slot := slices.Index(m.notes.accounts[:], a)
	return slot >= 0 && !m.notes.left[slot]
}

// forgetNoted is for when a slot's note turns out to be that of a stay which is not in our call.
func (m *Members) forgetNoted(slot wire.Slot) {
	m.book.Forget(m.notes.accounts[slot])
	m.notes.accounts[slot] = nil
}

// sealNote writes our run, and then our goodbyes under its greeting key.
func (m *Members) sealNote(edition uint32) []byte {
	note := wire.Header{Type: noteType, Counter: edition}.Append(nil)
	return m.place.greeting.Seal(binary.BigEndian.AppendUint64(note, m.run), m.book.Note(m.owner.Progress().Polled))
}

// readNote hears a note's goodbyes. Any token of the call can seal one, so it speaks only for the device that the coordinator says left it.
func (m *Members) readNote(now time.Duration, note meet.Note) {
	if len(note.Sealed) < wire.HeaderSize+runSize {
		return
	}
	run := binary.BigEndian.Uint64(note.Sealed[wire.HeaderSize:])
	a := m.book.Find(ledger.Who{Party: note.Party, Holder: note.Holder, Tag: report.Tag(run)})
	b, err := m.identity.Greeting(note.Slot, run).Open(nil, note.Sealed, wire.HeaderSize+runSize)
	if a == nil || err != nil {
		return
	}
	for _, g := range body.ParseNote(b, uint64(m.place.own.Holder)) {
		m.owner.NotedGoodbye(now, a, g)
	}
}

// ListedAt is when the last Hello was made that a coordinator has answered with everyone in the call.
func (m *Members) ListedAt() time.Duration { return m.notes.listedAt }

// Expected yields the accounts of the stays that the coordinators have in the call, and that we are yet to meet.
func (m *Members) Expected(yield func(*ledger.Account) bool) {
	for _, a := range m.notes.accounts {
		if m.Expects(a) && !yield(a) {
			return
		}
	}
}
