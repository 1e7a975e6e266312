package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A stay may join, return, hang up, crash, be replaced or be put out. To the application it only arrives and departs,
// and every feature begins with it in arrive and ends with it in depart.

// arrive tells the application of a peer that is not listed, and of all that it is doing.
func (e *Endpoint) arrive(now time.Duration, p *peers.Peer) {
	alike := func(slot wire.Slot) bool { return slot.Extra() == p.Slot.Extra() }
	all := e.members.PeersThat(func(o *peers.Peer) bool { return o.Listed() && alike(o.Slot) })
	if len(all)+int(bit(alike(e.members.Slot()))) >= wire.MainPlaces { // so one that seemed to be changing slots has none
		moving := slices.DeleteFunc(all, func(o *peers.Peer) bool { return !o.Unseated })
		e.depart(now, slices.MinFunc(moving, func(a, b *peers.Peer) int {
			return cmp.Compare(bit(e.members.Noted(a.Account)), bit(e.members.Noted(b.Account)))
		}))
	}
	p.Arrived, p.Lost, p.ToldAt = true, false, 0
	e.events(now, event.Peer{Party: p.Party, Name: p.Profile.Name, Role: p.Profile.Role, Recorder: p.Profile.Recorder, NoPicture: p.Profile.NoPicture, Telephone: p.Profile.Telephone})
	e.showChanges(now, p, event.State{}, body.Tracks{})
}

// showChanges tells how a peer differs from what the application knows.
func (e *Endpoint) showChanges(now time.Duration, p *peers.Peer, state event.State, tracks body.Tracks) {
	if p.State != state {
		e.events(now, event.StateChange{Party: p.Party, State: p.State})
	}
	e.showTracks(now, p, tracks)
}

// depart tells the application that a peer has left, if it does not know. The same stay may yet arrive again.
func (e *Endpoint) depart(now time.Duration, p *peers.Peer) {
	if !p.Arrived {
		return
	}
	if p.Arrived = false; !p.Unseated {
		e.sender.Remove(p.Slot)
		p.AwaitsKeys = true
	}
	p.Receiver.ResetWants(now)
	p.Restrict(now)
	e.endFiles(now, p)
	e.tellUndelivered(now, p.Party, p.Mail)
	if p.Doubt.Told && !e.ending.hungUp { // or the call has ended in that trouble
		e.events(now, event.Unproven{From: p.Party, Over: true})
	}
	p.Doubt, p.Mark.Shown = peers.Doubt{}, false
	e.events(now, event.Peer{Party: p.Party, Left: true})
	e.showMarks(now)
}

// watchPlaces is for the peers that come and go with no word of their own.
func (e *Endpoint) watchPlaces(now time.Duration) {
	for _, was := range e.members.Former {
		if now >= was.ListedUntil {
			e.depart(now, was)
		}
	}
	for _, p := range e.members.Slots {
		switch {
		case !p.Present():
		case p.Gone(now):
			e.depart(now, p)
		case !p.Arrived:
			p.AcceptedAt = now
			e.arrive(now, p)
		}
	}
}

// unawares reports that the peer is a recorder, and that the application has yet to hear so.
func (e *Endpoint) unawares(now time.Duration, p *peers.Peer) bool {
	if !p.Profile.Recorder || p.ToldAt != 0 {
		return false
	}
	if !p.Arrived || e.c.Untold != nil && e.c.Untold() {
		return true
	}
	p.ToldAt = max(now, 1)
	return false
}

// mayHaveMedia reports whether the sender may have a peer. A recorder waits until all that was captured unawares is too old to be sent.
func (e *Endpoint) mayHaveMedia(now time.Duration, p *peers.Peer) bool {
	if !p.Profile.Recorder || !p.Arrived {
		return p.Arrived
	}
	return !e.unawares(now, p) && now >= p.ToldAt+frame.Deadline
}

// predatesRecorder reports that a frame, which is written too late to play, is from before the application knew of a recorder.
func (e *Endpoint) predatesRecorder(now, captured time.Duration) bool {
	return now-captured >= frame.Deadline && slices.ContainsFunc(e.members.Slots[:], func(p *peers.Peer) bool { return p.Listed() && captured < p.ToldAt && p.Profile.Recorder })
}

// watch tells the application when a peer falls silent, and when it is heard again.
func (e *Endpoint) watch(now time.Duration, p *peers.Peer) time.Duration {
	if p.Account.Stopped() || !p.Listed() {
		return never
	}
	if lost := now-p.HeardAt >= peers.Unreachable; lost != p.Lost {
		p.Lost = lost
		e.events(now, event.Reach{Party: p.Party, Reachable: !lost})
	}
	if p.Lost {
		return never
	}
	return p.HeardAt + peers.Unreachable
}
