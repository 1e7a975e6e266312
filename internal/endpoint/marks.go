package endpoint

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/peers"
)

// pointing is this party's one mark. It is state: a peer is told only the newest, once it has the last.
type pointing struct {
	// at is the frame that it is on, record is how it is sent, and version counts its changes.
	at      event.Mark
	record  []byte
	version uint64
	// bases are those of our open tracks, by stream: see Track.
	bases [event.Streams]uint32
}

// Point replaces this party's mark. The zero Mark takes it away.
func (e *Endpoint) Point(m event.Mark) error {
	if err := event.CheckLines(m.Lines); err != nil {
		return err
	}
	shared, found := e.shareMark(m)
	if none := m.Party == "" && len(m.Lines) == 0; !found && !none {
		return fmt.Errorf("%w: picture %.40q of %.70q, in stay %d", ErrNoTrack, cmp.Or(m.Track, event.CameraName), m.Party, m.Stay)
	}
	m.Lines = nil
	e.pointing.at, e.pointing.record = m, shared.Append([]byte{recordMark})
	e.pointing.version++
	return nil
}

func stayOf(run uint64) uint32 { return uint32(run >> 32) }

func isPicture(all *body.Tracks, id event.Stream) bool {
	return id == event.Camera || id.Kind() == event.Video && all[id].Open()
}

// shareMark puts a mark in the terms that all share, if its picture is still in the call.
func (e *Endpoint) shareMark(m event.Mark) (_ body.Mark, found bool) {
	name := cmp.Or(m.Track, event.CameraName)
	if id, named := e.sender.Tracks().Find(name); m.Party == e.c.Party && named {
		return body.Mark{Party: m.Party, Stay: stayOf(e.members.RunID()), Stream: id, Frame: m.Frame + e.pointing.bases[id], Lines: m.Lines}, isPicture(e.sender.Tracks(), id)
	}
	if p, id, named := e.trackOf(m.Party, name); named && p.Stay == m.Stay {
		return body.Mark{Party: m.Party, Stay: stayOf(p.Run.ID), Stream: id, Frame: m.Frame, Lines: m.Lines}, isPicture(p.Receiver.Tracks(), id)
	}
	return body.Mark{}, false
}

// ownMark is the reverse. Frames are numbered afresh for each stay and track, so a mark on one that has gone is no mark.
func (e *Endpoint) ownMark(m body.Mark) event.Mark {
	own := event.Mark{Party: m.Party, Frame: m.Frame, Lines: m.Lines}
	var tracks *body.Tracks
	if p, _, _ := e.trackOf(m.Party, event.CameraName); p != nil && m.Stay == stayOf(p.Run.ID) {
		tracks, own.Stay = p.Receiver.Tracks(), p.Stay
	} else if base := e.pointing.bases[m.Stream]; m.Party == e.c.Party && m.Stay == stayOf(e.members.RunID()) && m.Frame >= base {
		tracks, own.Frame = e.sender.Tracks(), m.Frame-base
	}
	if tracks == nil || !isPicture(tracks, m.Stream) {
		return event.Mark{}
	}
	own.Track = tracks[m.Stream].Name
	return own
}

func (e *Endpoint) tellMark(now time.Duration, p *peers.Peer) {
	r := p.Run
	if at := e.pointing.at; at.Party != "" {
		if _, found := e.shareMark(at); !found {
			e.Point(event.Mark{})
		}
	}
	if r.ToldMark.Version != e.pointing.version && r.Channel.Delivered(r.ToldMark.End) && !e.unawares(now, p) {
		r.Channel.SendRationed(e.pointing.record)
		r.ToldMark = peers.ToldMark{Version: e.pointing.version, End: r.Channel.Mark()}
	}
}

func (e *Endpoint) takeMark(now time.Duration, p *peers.Peer, b []byte) {
	if m, err := body.ParseMark(b); err != nil {
		e.drops["bad mark"]++
	} else {
		p.Mark.Mark = m
		e.showMark(now, p)
	}
}

func (e *Endpoint) showMark(now time.Duration, p *peers.Peer) {
	own := e.ownMark(p.Mark.Mark)
	p.Mark.Shown = own.Party != ""
	e.events(now, event.MarkChange{From: p.Party, Mark: own})
}

// showMarks tells of those whose pictures have come or gone.
func (e *Endpoint) showMarks(now time.Duration) {
	for _, p := range e.members.PeersThat((*peers.Peer).Listed) {
		if found := e.ownMark(p.Mark.Mark).Party != ""; found != p.Mark.Shown {
			e.showMark(now, p)
		}
	}
}
