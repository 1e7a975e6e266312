package scenario

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// A Track is a picture or a sound that a party sends beside its camera and microphone.
type Track struct {
	Name    string        `yaml:"name"`
	Content event.Content `yaml:"content"`
	// Priority is -1, 0 or 1.
	Priority int `yaml:"priority,omitempty"`
	// During is when it is published, or nil for the whole stay. While it is Idle, its ticks are written with nothing in them.
	During Windows `yaml:"during,omitempty"`
	Idle   Windows `yaml:"idle,omitempty"`
	Slides Slides  `yaml:"slides,omitempty"`
}

// Slides are what a detail track shows: a new picture of so many Bytes, Every so often.
type Slides struct {
	Bytes int           `yaml:"bytes"`
	Every time.Duration `yaml:"every"`
}

// A Want says that a party asks for another's track only During some windows, or only for so many Kbps. It asks for all of any other.
type Want struct {
	From   string  `yaml:"from"`
	Track  string  `yaml:"track"`
	During Windows `yaml:"during,omitempty"`
	Kbps   int     `yaml:"kbps,omitempty"`
}

// Limits are the most that a party sends and receives, or 0.
type Limits struct {
	SendKbps    int `yaml:"send_kbps,omitempty"`
	ReceiveKbps int `yaml:"receive_kbps,omitempty"`
}

// Published returns the windows of a stay in which the track is.
func (t *Track) Published(stay Window) (all Windows) {
	if t.During == nil {
		return Windows{stay}
	}
	for _, w := range t.During {
		if w = (Window{max(w[0], stay[0]), min(w[1], stay[1])}); w[0] < w[1] {
			all = append(all, w)
		}
	}
	return all
}

// WantOf returns what the party asks of another's track.
func (p *Party) WantOf(from, track string) Want {
	for _, w := range p.Wants {
		if w.From == from && w.Track == track {
			return w
		}
	}
	return Want{From: from, Track: track}
}

// HasExtras reports whether any party has tracks, limits or files.
func (s *Scenario) HasExtras() bool {
	return s.HasFiles() || slices.ContainsFunc(s.Parties, func(p Party) bool { return len(p.Tracks) > 0 || p.Limits != Limits{} })
}

// HasFiles reports whether any party sends one.
func (s *Scenario) HasFiles() bool {
	return slices.ContainsFunc(s.Parties, func(p Party) bool { return len(p.Files) > 0 })
}

func (v *validator) tracks(p *Party) {
	const largestSlide = 1_000_000
	var count [event.Kinds]int
	names := map[string]bool{}
	for _, t := range p.Tracks {
		err := errors.Join(event.CheckTrackName(t.Name), t.Content.Check())
		v.want(p.Source, err == nil, "%v", err)
		v.name(p.Source, "track", t.Name, names)
		count[t.Content.Kind()]++
		v.want(p.Source, p.Send && count[t.Content.Kind()] < event.Tracks, "only a party that sends has tracks, and at most %d of each kind", event.Tracks-1)
		v.want(p.Source, -1 <= t.Priority && t.Priority <= 1, "a track's priority is -1, 0 or 1")
		slides := 0 < t.Slides.Bytes && t.Slides.Bytes <= largestSlide && t.Slides.Every > 0
		v.want(p.Source, slides == (t.Content == event.Detail), "a detail track, and no other, has slides: {bytes: 1 to %d, every: a time}", largestSlide)
		v.rising(p, "a track", t.During, t.Idle)
	}
	for _, kbps := range []int{p.Limits.SendKbps, p.Limits.ReceiveKbps} {
		v.want(p.Source, kbps == 0 || kbps >= 100, "a limit is at least 100 kbit/s")
	}
	v.files(p)
	for _, w := range p.Wants {
		from := v.Party(w.From)
		known := from != nil && slices.ContainsFunc(from.Tracks, func(t Track) bool { return t.Name == w.Track })
		v.want(p.Source, known && w.Kbps >= 0, "a want names one of another party's tracks, and no negative kbps")
		v.rising(p, "a want", w.During)
	}
}
