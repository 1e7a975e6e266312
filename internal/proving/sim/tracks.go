package sim

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/share"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// tracks is what a party has recorded of its own and others', through its restarts.
type tracks struct {
	recorded map[string]uint32
	wanted   map[record.Want]bool
}

// A publisher plays one of a party's tracks. After a restart it first writes the ticks that it missed, as the camera does.
type publisher struct {
	*party
	spec *scenario.Track
	// windows are those that are not over. The first has had next ticks, and those before it base.
	windows    scenario.Windows
	base, next uint32
	track      *endpoint.Track
	source     *media.Source
}

func (p *party) startTracks() {
	if !p.world.scenario.NeedsSim() {
		return
	}
	if p.tracks.recorded == nil {
		p.tracks = tracks{map[string]uint32{}, map[record.Want]bool{}}
	}
	p.endpoint.SetLimits(endpoint.Limits(p.spec.Limits)) // the scenario was validated
	for i := range p.spec.Tracks {
		spec := &p.spec.Tracks[i]
		(&publisher{party: p, spec: spec, windows: spec.Published(p.stay)}).run()
	}
	p.want()
}

// run writes the ticks that are due, and publishes and closes the track as its windows say.
func (t *publisher) run() {
	defer t.poll()
	for len(t.windows) > 0 {
		window, now := t.windows[0], t.world.Now()
		at := window[0] + media.VideoTick(t.next)
		if t.spec.Content.Kind() == event.Audio {
			at = window[0] + media.AudioTick(t.next)
		}
		switch {
		case t.hungUp:
			return
		case min(at, window[1]) > now:
			t.after(min(at, window[1])-now, t.run)
			return
		case at >= window[1]:
			t.track.Close(t.now())
			t.windows, t.base, t.next, t.track = t.windows[1:], t.base+t.next, 0, nil
		case t.track == nil:
			t.publish()
		default:
			t.write(at, at == now && !t.spec.Idle.Contain(at))
			t.next++
		}
	}
}

func (t *publisher) publish() {
	var err error
	t.track, err = t.endpoint.Publish(t.now(), event.Track{Name: t.spec.Name, Content: t.spec.Content}, share.Priority(t.spec.Priority))
	if err != nil {
		panic(err) // the scenario was validated
	}
	encoder := t.party.spec.Encoder
	t.source = media.New(t.world.random("media "+t.id+" "+t.spec.Name).Uint64(), media.Options{Lag: encoder.Lag, KeyFramesOnly: encoder.KeyFramesOnly})
}

func (t *publisher) write(at time.Duration, filled bool) {
	name, number, log := t.spec.Name, t.base+t.next, t.log
	if number < t.tracks.recorded[name] {
		log = nil
	}
	t.tracks.recorded[name] = max(t.tracks.recorded[name], number+1)
	if t.spec.Content.Kind() == event.Audio {
		var data []byte
		if filled {
			data = t.source.Audio(t.next)
		}
		log.TrackAudio(Epoch+at, name, number, data)
		t.track.WriteAudio(t.now(), t.clock.read(at), data)
		return
	}
	var encodings []frame.Encoding
	if filled && t.spec.Content == event.Detail {
		encodings = t.source.Slide(t.next, t.track.Orders(t.now()), t.spec.Slides)
	} else if filled {
		encodings = t.source.Video(t.next, t.track.Orders(t.now()))
	}
	t.track.WriteVideo(t.now(), t.clock.read(at), encodings)
	for i := range encodings {
		encodings[i].Ref += t.base // as receivers number them
	}
	log.TrackVideo(Epoch+at, name, number, encodings)
}

// want asks for the others' tracks as the scenario says, until the party hangs up.
func (p *party) want() {
	if p.hungUp {
		return
	}
	for _, from := range p.world.scenario.Parties {
		for _, t := range from.Tracks {
			on, kbps := p.spec.WantsAt(p.world.Now(), from.ID, t.Name)
			line := record.Want{From: from.ID, Track: t.Name}
			if p.endpoint.Want(p.now(), from.ID, t.Name, endpoint.Want{On: on, Kbps: kbps}) == nil && p.tracks.wanted[line] != on {
				p.tracks.wanted[line] = on
				line.On = on
				p.log.Write(p.world.trueTime(), line)
			}
		}
	}
	p.after(chores, p.want)
}
