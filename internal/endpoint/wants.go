package endpoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/peers"
)

// ErrNoTrack says that no party of a name is in the call, or that it has never published a track of that name.
var ErrNoTrack = errors.New("no such track")

// A Want says whether a track is to be sent to us. Unless Kbps is 0, a picture need be no better.
type Want struct {
	On   bool
	Kbps int
}

// Want asks a party for a track, or to stop sending it. That holds until it leaves.
func (e *Endpoint) Want(now time.Duration, party, track string, w Want) error {
	p, id, found := e.trackOf(party, track)
	switch {
	case !found:
		return fmt.Errorf("%w: %.40q of %.70q", ErrNoTrack, track, party)
	case w.Kbps < 0:
		return fmt.Errorf("a want of %d kbit/s: 0 is for no limit", w.Kbps)
	}
	p.Receiver.Want(now-e.dialled, id, w.On, uint16(min(w.Kbps, frame.MaxKbps)))
	return nil
}

// AskForKey asks a party for a key frame of its camera.
func (e *Endpoint) AskForKey(from string) { e.AskForTrackKey(from, event.CameraName) }

// AskForTrackKey asks a party for a key frame of any picture that we want.
func (e *Endpoint) AskForTrackKey(from, track string) {
	if p, id, found := e.trackOf(from, track); found {
		p.Receiver.AskForKey(id)
	}
}

func (e *Endpoint) trackOf(party, track string) (_ *peers.Peer, _ event.Stream, found bool) {
	for _, p := range slices.Concat(e.members.Slots[:], e.members.Former) {
		if p.InCall() && p.Party == party {
			id, found := p.Receiver.Tracks().Find(track)
			return p, id, found && p.MaySend(id.Kind(), track)
		}
	}
	return nil, 0, false
}

// tellWants keeps a peer up to date. Each channel begins with the zero Wants.
func (e *Endpoint) tellWants(p *peers.Peer) {
	w := p.Receiver.Wants()
	if w.Limit = e.limitFor(p); w != p.Run.Asked {
		p.Run.Channel.Send(w.Append([]byte{recordWants}))
		if w.Limit != 0 && w.Limit < cmp.Or(p.Run.Asked.Limit, body.MaxLimit)/2 {
			p.Run.Curbed = p.Run.Channel.Mark()
		}
		p.Run.Asked = w
	}
}

func (e *Endpoint) takeWants(r *peers.Run, b []byte) {
	if w, err := body.ParseWants(b); err != nil {
		e.drops["bad wants"]++
	} else {
		r.Wants = w
	}
}

// takeSources takes a peer's tracks and pauses. A list that no honest party could send changes nothing.
func (e *Endpoint) takeSources(now time.Duration, p *peers.Peer, r *peers.Run, b []byte) {
	s, err := body.ParseSources(b)
	was := *p.Receiver.Tracks()
	forbidden := func(t body.Track) bool { return t.Name != "" && !p.MaySend(t.Content.Kind(), t.Name) }
	if err != nil || !s.Tracks.Follows(&was) || slices.ContainsFunc(s.Tracks[:], forbidden) {
		e.drops["bad tracks"]++
		return
	}
	r.Sources = &s
	p.Receiver.SetSources(now, s)
	e.showTracks(now, p, was)
}

// showTracks tells the application how a peer's tracks differ from those that it knows.
func (e *Endpoint) showTracks(now time.Duration, p *peers.Peer, shown body.Tracks) {
	for id, t := range p.Receiver.Tracks() {
		if t.Open() != shown[id].Open() {
			e.events(now, event.TrackChange{Party: p.Party, Track: t.Track, Closed: t.Closed})
		}
	}
	e.showMarks(now)
}

// Tracks lists those that the party has open, besides its camera and microphone.
func (m Member) Tracks() []event.Track {
	return slices.DeleteFunc(m.tracks[:], func(t event.Track) bool { return t.Name == "" })
}

func (m Member) String() string {
	if tracks := m.Tracks(); len(tracks) > 0 {
		return fmt.Sprintf("{%s %v %v %v}", m.Party, m.State, m.Reachable, tracks)
	}
	return fmt.Sprintf("{%s %v %v}", m.Party, m.State, m.Reachable)
}
