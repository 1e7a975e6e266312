package check

import (
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const (
	video = "video"
	audio = "audio"
)

// A pair is one sender and one receiver.
type pair struct {
	video, audio *stream
	named        []named
	offers       []offer   // of the best path, at each tick
	room         []float64 // at each tick
	dark         []bool    // by second
	still        spans
}

// streams returns all of the pair's.
func (p pair) streams() []*stream {
	all := []*stream{p.video, p.audio}
	for _, s := range p.named {
		all = append(all, s.stream)
	}
	return all
}

// A stream is one kind of media between a pair.
type stream struct {
	*track
	sender, receiver *scenario.Party
	// Both are in the call from begin to end: all of it, unless one joins late or leaves early.
	begin, end float64
	// pauses are when nothing is owed, since the sender had nothing to send.
	pauses spans

	plays   []handover
	onTime  []handover // the plays that were captured, and within the deadline
	decodes []handover
	losses  []int
}

// A track is what one party captured of one kind.
type track struct {
	kind     string
	rate     float64 // frames a second
	captures []*capture
	byID     map[encodingID]*capture
}

func (t *track) isVideo() bool { return strings.HasPrefix(t.kind, video) }

type encodingID struct{ frame, layer int }

type capture struct {
	record.Capture
	micros int64
	t      float64
	// real is set for a real encoder's frame, which counts at face value.
	real bool
	// tallied is set once the wire guard has counted it, since several receivers may play it.
	tallied bool
}

// cost is how many times larger the frame is than its picture deserves.
func (c *capture) cost() float64 {
	if c.real {
		return 1
	}
	if c.Key {
		return media.KeyCost
	}
	if c.Ref == nil {
		return media.Cost(c.Frame)
	}
	return media.Cost(c.Frame - int(*c.Ref))
}

// A handover is a frame that was played or decoded. Its capture is nil if there was none.
type handover struct {
	record.Play
	micros  int64
	t       float64
	capture *capture
}

func (h handover) ageMicros() int64 { return h.micros - h.capture.micros }

func relaysOf(path string) []string { return strings.Split(strings.TrimPrefix(path, "relay:"), "+") }

func (s *stream) name() string   { return s.sender.ID + ">" + s.receiver.ID }
func (s *stream) String() string { return s.name() + " " + s.kind }

// A span is a stretch of time.
type span struct{ from, to float64 }

func wholeSecond(i int) span { return span{float64(i), float64(i + 1)} }

func (s span) length() float64 { return max(0, s.to-s.from) }

// within returns the part of the span that lies in another.
func (s span) within(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }

// gaps returns the spans between two frames played in time, or between one and an end of the stream, less its pauses.
func (s *stream) gaps() []span { return s.pauses.cutFrom(s.gapsOver(span{s.begin, s.end})) }

func (s *stream) gapsOver(all span) []span {
	gaps, last := make([]span, 0, len(s.onTime)+1), all.from
	for _, p := range s.onTime {
		if p.t < all.to {
			gaps, last = append(gaps, span{last, p.t}), p.t
		}
	}
	return append(gaps, span{last, all.to})
}

// pairs gathers every stream of the call from the records.
func (c *checker) pairs() (pairs []pair) {
	parties := c.scenario.Parties
	for i := range parties {
		sender := &parties[i]
		camera, microphone := c.track(sender, video, media.VideoRate), c.track(sender, audio, media.AudioRate)
		others := c.namedTracks(sender)
		for j := range parties {
			receiver := &parties[j]
			if !sender.Send || i == j || sender.Call != receiver.Call {
				continue
			}
			p := pair{video: c.stream(camera, sender, receiver), audio: c.stream(microphone, sender, receiver)}
			for k, tr := range others {
				p.named = append(p.named, c.named(tr, &sender.Tracks[k], sender, receiver))
			}
			p.offers = bestOffers(c.scenario, sender, receiver)
			for _, o := range p.offers {
				p.room = append(p.room, o.room())
			}
			p.dark, p.still = p.darkSeconds(), felt(sender.Media.Still)
			pairs = append(pairs, p)
		}
	}
	return pairs
}

func (c *checker) track(sender *scenario.Party, kind string, rate float64) *track {
	tr := &track{kind: kind, rate: rate, byID: make(map[encodingID]*capture, len(c.run[sender.ID])/8)}
	for at, line := range record.All[record.Capture](c.run[sender.ID]) {
		if line.Kind != kind {
			continue
		}
		id := encodingID{line.Frame, line.Layer}
		made := tr.byID[id]
		if made == nil {
			made = new(capture)
			tr.byID[id], tr.captures = made, append(tr.captures, made)
		}
		*made = capture{Capture: line, micros: at, t: c.since(at), real: c.kind != record.Start{}}
	}
	return tr
}

func (c *checker) stream(tr *track, sender, receiver *scenario.Party) *stream {
	a, b := c.scenario.Stay(sender), c.scenario.Stay(receiver)
	s := &stream{track: tr, sender: sender, receiver: receiver, begin: seconds(max(a[0], b[0]))}
	s.end = max(s.begin, seconds(min(a[1], b[1])))
	s.pauses = felt(s.silences())
	s.plays = make([]handover, 0, len(tr.captures))
	add := func(to *[]handover, at int64, line record.Play) {
		if line.From == sender.ID && line.Kind == tr.kind {
			*to = append(*to, handover{line, at, c.since(at), tr.byID[encodingID{line.Frame, line.Layer}]})
		}
	}
	for _, entry := range c.run[receiver.ID] {
		switch line := entry.Line.(type) {
		case record.Play:
			add(&s.plays, entry.Micros, line)
		case record.Decode:
			add(&s.decodes, entry.Micros, record.Play(line))
		case record.Lost:
			if line.From == sender.ID && line.Kind == tr.kind {
				s.losses = append(s.losses, line.Frame)
			}
		}
	}
	void := func(p handover) bool { return p.capture == nil || p.ageMicros() > deadline*1e6 }
	if s.onTime = s.plays; slices.ContainsFunc(s.plays, void) {
		s.onTime = slices.DeleteFunc(slices.Clone(s.plays), void)
	}
	return s
}
