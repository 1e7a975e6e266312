package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A stay may join, return, hang up, crash, be replaced or be put out. To the application it only arrives and departs,
// and every feature begins with it in arrive and ends with it in depart.

// listed reports that the application takes the peer, which may be nil, to be in the call.
func (p *peer) listed() bool { return p != nil && p.arrived }

// inCall reports that it is listed, and has not begun to hang up.
func (p *peer) inCall() bool { return p.listed() && p.present() }

// peersThat returns those that pass a test, in a slot or lately so.
func (e *Endpoint) peersThat(test func(*peer) bool) []*peer {
	return slices.DeleteFunc(slices.Concat(e.peers[:], e.former), func(p *peer) bool { return p == nil || !test(p) })
}

// arrive tells the application of a peer that is not listed, and of all that it is doing.
func (e *Endpoint) arrive(now time.Duration, p *peer) {
	if all := e.peersThat((*peer).listed); len(all) >= wire.MaxParties-1 { // so one that seemed to be changing slots has none
		moving := slices.DeleteFunc(all, func(o *peer) bool { return !o.unseated })
		e.depart(now, slices.MinFunc(moving, func(a, b *peer) int { return cmp.Compare(bit(e.noted(a.account)), bit(e.noted(b.account))) }))
	}
	p.arrived, p.lost, p.toldAt = true, false, 0
	e.events(now, event.Peer{Party: p.Party, Name: p.Profile.Name, Role: p.Profile.Role, Recorder: p.Profile.Recorder})
	e.showChanges(now, p, event.State{}, body.Tracks{})
}

// showChanges tells how a peer differs from what the application knows.
func (e *Endpoint) showChanges(now time.Duration, p *peer, state event.State, tracks body.Tracks) {
	if p.state != state {
		e.events(now, event.StateChange{Party: p.Party, State: p.state})
	}
	e.showTracks(now, p, tracks)
}

// depart tells the application that a peer has left, if it does not know. The same stay may yet arrive again.
func (e *Endpoint) depart(now time.Duration, p *peer) {
	if !p.arrived {
		return
	}
	if p.arrived = false; !p.unseated {
		e.sender.Remove(p.slot)
		p.awaitsKeys = true
	}
	p.receiver.ResetWants(now)
	p.restrict(now, p.Profile.Sends)
	e.endFiles(now, p)
	e.tellUndelivered(now, p.Party, p.mail)
	if p.doubt.told && !e.ending.hungUp { // or the call has ended in that trouble
		e.events(now, event.Unproven{From: p.Party, Over: true})
	}
	p.doubt, p.mark.shown = doubt{}, false
	e.events(now, event.Peer{Party: p.Party, Left: true})
	e.showMarks(now)
}

// watchPlaces is for the peers that come and go with no word of their own.
func (e *Endpoint) watchPlaces(now time.Duration) {
	for _, was := range e.former {
		if now >= was.listedUntil {
			e.depart(now, was)
		}
	}
	for _, p := range e.peers {
		switch {
		case !p.present():
		case p.gone(now):
			e.depart(now, p)
		case !p.arrived:
			p.since = now
			e.arrive(now, p)
		}
	}
}

// gone reports that a coordinator has said that the peer has no place, and its silence bears that out. It keeps its slot and keys here, in case it returns.
func (p *peer) gone(now time.Duration) bool { return p.placeless && now-p.heardAt >= meet.FreeAfter }

// unawares reports that the peer is a recorder, and that the application has yet to hear so.
func (e *Endpoint) unawares(now time.Duration, p *peer) bool {
	if !p.Profile.Recorder || p.toldAt != 0 {
		return false
	}
	if !p.arrived || e.c.Untold != nil && e.c.Untold() {
		return true
	}
	p.toldAt = max(now, 1)
	return false
}

// mayHaveMedia reports whether the sender may have a peer. A recorder waits until all that was captured unawares is too old to be sent.
func (e *Endpoint) mayHaveMedia(now time.Duration, p *peer) bool {
	if !p.Profile.Recorder || !p.arrived {
		return p.arrived
	}
	return !e.unawares(now, p) && now >= p.toldAt+frame.Deadline
}

// predatesRecorder reports that a frame, which is written too late to play, is from before the application knew of a recorder.
func (e *Endpoint) predatesRecorder(now, captured time.Duration) bool {
	return now-captured >= frame.Deadline && slices.ContainsFunc(e.peers[:], func(p *peer) bool { return p.listed() && captured < p.toldAt && p.Profile.Recorder })
}
