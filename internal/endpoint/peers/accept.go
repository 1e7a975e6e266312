package peers

import (
	"bytes"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/messages"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Clear takes the certificate that comes with an offer, so that our answer can have our name. Only the owner of the certificate's key can read that.
func (m *Members) Clear(now time.Duration, p *Peer, r *Run, who *body.Introduction) {
	if who == nil || r.Keys == nil || r.cleared {
		return
	}
	certificate, err := m.readCertificate(p, r, who)
	r.cleared = err == nil && !m.trust.Bars(certificate) && m.trusts(r, certificate) && m.mayMeet(now, r, certificate)
	if r.cleared && m.trust.AnyPutOut() {
		r.keyedBy = proved // its note may not have come yet
	}
}

func (m *Members) readCertificate(p *Peer, r *Run, who *body.Introduction) (meet.Certificate, error) {
	return meet.ReadCertificate(who.Certificate, m.place.signer, meet.Wearer{CallKey: m.place.callKey, Slot: p.Slot, Key: r.Keys.Key})
}

// Examine checks a run's certificate.
func (m *Members) Examine(now time.Duration, p *Peer, r *Run, in body.Presence) (accepted bool) {
	certificate, err := m.readCertificate(p, r, in.Introduction)
	if err != nil || m.trust.Bars(certificate) {
		m.c.Drops["bad badge"]++
		return false
	}
	if !m.trusts(r, certificate) {
		m.c.Drops["untrusted badge"]++
		m.mistrust(now, certificate)
		return false
	}
	if !m.mayMeet(now, r, certificate) {
		m.bar(now, r, certificate)
		return false
	}
	if r.cleared = true; certificate.Party == "" {
		return false
	}
	if certificate.Party == m.c.Party || slices.ContainsFunc(m.Slots[:], func(o *Peer) bool { return o.keepsFrom(now, p, r, certificate) }) {
		return false
	}
	for _, o := range m.Slots {
		if o.Present() && o != p && o.Holder == certificate.Holder {
			m.unseat(now, o, o.Run.sameStay(r)) // it has come back in another slot
			m.lookAgain(o.Slot)
		}
	}
	m.accept(now, p, r, certificate, in.Introduction)
	m.noteMet(r, certificate)
	p.offer, r.Proven, r.GreetedAt = nil, true, 0
	m.owner.Proved(now, p)
	return true
}

// accept makes r the party in p's slot, in place of any other there or of its name.
func (m *Members) accept(now time.Duration, p *Peer, r *Run, certificate meet.Certificate, who *body.Introduction) {
	for _, o := range m.Slots {
		if o.Accepted() && (o == p || o.Party == certificate.Party) {
			m.unseat(now, o, o.Run.sameStay(r))
			if next := m.notes.read[o.Slot].Party; o != p && next != "" && next != certificate.Party {
				m.lookAgain(o.Slot) // its successor, whom we were looking for, may have forgotten us in the same way
			}
		}
	}
	slot, claimants := p.Slot, slices.DeleteFunc(slices.Clone(p.claimants), func(o *Run) bool { return o == r })
	var shown event.State // to the application
	var shownTracks body.Tracks
	if was := m.recall(now, certificate.Party, r); was != nil {
		shown, shownTracks = was.State, *was.Receiver.Tracks()
		*p, r.Lead = *was, was.Run.Lead
	} else {
		*p = m.newPeer(now, r, certificate, who)
	}
	if r.State != nil && *r.State != p.State { // it has told us by this channel, and will not again
		p.State = *r.State
	}
	if r.Sources != nil && r.Sources.Tracks.Follows(p.Receiver.Tracks()) {
		p.Receiver.SetSources(now, *r.Sources)
	}
	p.Certificate = certificate
	p.Restrict(now)
	p.Slot, p.Run, p.claimants, p.used, p.Unseated, p.AcceptedAt = slot, r, claimants, true, false, now
	m.hearFrom(now, p)
	m.forgetOffers(now, p)
	m.owner.Seated(now, p, shown, shownTracks)
}

func (m *Members) newPeer(now time.Duration, r *Run, certificate meet.Certificate, who *body.Introduction) Peer {
	p := Peer{Certificate: certificate, ReceiveOnly: who.ReceiveOnly, Mail: new(messages.Mailbox)}
	p.Account = m.book.Open(now, ledger.Who{Party: certificate.Party, Holder: certificate.Holder, Tag: report.Tag(r.ID)})
	p.Account.Meet(now, who, func(first body.Counts, stay int) ledger.Player {
		p.Stay, p.Receiver = stay, m.owner.NewReceiver(now, certificate.Party, stay, first, r)
		return p.Receiver
	})
	p.Closed = p.Account.Closed()
	return p
}

// unseat empties a peer's slot. Nothing more is sealed for it, but it is remembered for a while:
// a stay that has lost its place may come back, there or in another slot.
// If it is only moving, the application is not told unless they fail to meet again.
func (m *Members) unseat(now time.Duration, p *Peer, moving bool) {
	m.router.Forget(now+m.dialled, p.Slot)
	m.owner.Unseated(p)
	if m.notes.accounts[p.Slot] == p.Account {
		m.notes.accounts[p.Slot] = nil
	}
	was := *p
	*p = Peer{Slot: p.Slot, claimants: p.claimants, used: true}
	if was.Closed {
		was.Account.Out = true
		return
	}
	was.Unseated, was.Run.Proven, was.Run.Ousted, was.Run.Greeting = true, false, true, false
	p.claim(was.Run)
	if was.ListedUntil = now + meet.FreeAfter; !moving {
		m.owner.Depart(now, &was)
	}
	if m.Former = append(m.Former, &was); len(m.Former) > wire.Places {
		m.replace(now, m.Former[0])
		m.Former = m.Former[1:]
	}
}

// replace gives up on a party that was unseated. Its account stays open, since a stay that slept may yet come back.
func (m *Members) replace(now time.Duration, was *Peer) {
	was.Account.Replace(now)
	m.owner.Close(now, was)
}

func (r *Run) sameStay(o *Run) bool { return bytes.Equal(r.Keys.Key, o.Keys.Key) }

// recall returns what is kept of a party that was unseated, if r is the same stay. Any other stay of that name is over.
func (m *Members) recall(now time.Duration, party string, r *Run) *Peer {
	i := slices.IndexFunc(m.Former, func(was *Peer) bool { return was.Party == party })
	if i < 0 {
		return nil
	}
	was := m.Former[i]
	m.Former = slices.Delete(m.Former, i, i+1)
	if r.sameStay(was.Run) {
		return was
	}
	m.replace(now, was)
	return nil
}
