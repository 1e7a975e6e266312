package endpoint

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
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

// A toldMark is the version that was last put in a channel, and where it ends there.
type toldMark struct{ version, end uint64 }

// A peerMark is a peer's newest, as it came. It is shown only while we know of its picture.
type peerMark struct {
	body.Mark
	shown bool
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
	e.place.pointing.at, e.place.pointing.record = m, shared.Append([]byte{recordMark})
	e.place.pointing.version++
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
		return body.Mark{Party: m.Party, Stay: stayOf(e.run), Stream: id, Frame: m.Frame + e.place.pointing.bases[id], Lines: m.Lines}, isPicture(e.sender.Tracks(), id)
	}
	if p, id, named := e.trackOf(m.Party, name); named && p.stay == m.Stay {
		return body.Mark{Party: m.Party, Stay: stayOf(p.run.id), Stream: id, Frame: m.Frame, Lines: m.Lines}, isPicture(p.receiver.Tracks(), id)
	}
	return body.Mark{}, false
}

// ownMark is the reverse. Frames are numbered afresh for each stay and track, so a mark on one that has gone is no mark.
func (e *Endpoint) ownMark(m body.Mark) event.Mark {
	own := event.Mark{Party: m.Party, Frame: m.Frame, Lines: m.Lines}
	var tracks *body.Tracks
	if p, _, _ := e.trackOf(m.Party, event.CameraName); p != nil && m.Stay == stayOf(p.run.id) {
		tracks, own.Stay = p.receiver.Tracks(), p.stay
	} else if base := e.place.pointing.bases[m.Stream]; m.Party == e.c.Party && m.Stay == stayOf(e.run) && m.Frame >= base {
		tracks, own.Frame = e.sender.Tracks(), m.Frame-base
	}
	if tracks == nil || !isPicture(tracks, m.Stream) {
		return event.Mark{}
	}
	own.Track = tracks[m.Stream].Name
	return own
}

func (e *Endpoint) tellMark(now time.Duration, p *peer) {
	r := p.run
	if at := e.place.pointing.at; at.Party != "" {
		if _, found := e.shareMark(at); !found {
			e.Point(event.Mark{})
		}
	}
	if r.toldMark.version != e.place.pointing.version && r.channel.Delivered(r.toldMark.end) && !e.unawares(now, p) {
		r.channel.SendRationed(e.place.pointing.record)
		r.toldMark = toldMark{e.place.pointing.version, r.channel.Mark()}
	}
}

func (e *Endpoint) takeMark(now time.Duration, p *peer, b []byte) {
	if m, err := body.ParseMark(b); err != nil {
		e.drops["bad mark"]++
	} else {
		p.mark.Mark = m
		e.showMark(now, p)
	}
}

func (e *Endpoint) showMark(now time.Duration, p *peer) {
	own := e.ownMark(p.mark.Mark)
	p.mark.shown = own.Party != ""
	e.events(now, event.MarkChange{From: p.Party, Mark: own})
}

// showMarks tells of those whose pictures have come or gone.
func (e *Endpoint) showMarks(now time.Duration) {
	for _, p := range e.peersThat((*peer).listed) {
		if found := e.ownMark(p.mark.Mark).Party != ""; found != p.mark.shown {
			e.showMark(now, p)
		}
	}
}
