package recorder

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/harborline/harborline"
)

const (
	// MaxTracks is room for twenty people or more, each with a sound and a picture in every codec.
	MaxTracks = 100
	// A sender's clock is followed at 1 part in slew, which is ten times a crystal's drift, or at once if it is off by step.
	slew, step = 1000, 300 * time.Millisecond
	// hold is how long after its capture a frame may still come.
	hold = harborline.Deadline + step + 50*time.Millisecond
	// clusterSpan is far within the 32 s that a cluster's blocks can be apart.
	clusterSpan = 5 * time.Second

	sampleRate, soundTick = 48000, 20 * time.Millisecond
	// Unbroken sound is kept unbroken while it plays no earlier or later than this. Lips look wrong from 45 and 125 ms (ITU-R BT.1359).
	soundEarly, soundLate = 30 * time.Millisecond, 60 * time.Millisecond

	// A player can seek only to a key frame, and each costs the live call some sharpness.
	keyEvery, askAgain = time.Minute, time.Second
)

// silence is 20 ms of it in Opus. Players differ in what they make of a gap, so sound is given none.
var silence = []byte{0xf8, 0xff, 0xfe}

// A track is one party's picture or sound in one codec, through all of its stays.
type track struct {
	title string
	format
	number int
	// next is the earliest time for its next block.
	next time.Duration
}

func (t *track) String() string { return fmt.Sprintf("%s, %v", t.title, t.codec) }

type block struct {
	track int
	at    time.Duration
	key   bool
	data  []byte
}

// A cluster is blocks in order of their time since zero, and the tracks that have begun since the last.
type cluster struct {
	zero   time.Time
	tracks []track
	blocks []block
	// quiet says that it has only the silence after the last frame so far.
	quiet bool
}

// A sourceID has a person's title, since several people may use one party's name in turn.
type sourceID struct {
	who, track string
	kind       harborline.Kind
}

func (id sourceID) String() string { return id.who + ": " + id.track }

func sourceOf(who, track string, kind harborline.Kind) sourceID {
	usual := [...]string{harborline.Audio: harborline.Microphone, harborline.Video: harborline.Camera}
	return sourceID{who, cmp.Or(track, usual[kind]), kind}
}

// A source is one party's picture or sound.
type source struct {
	title  string
	tracks map[Codec]*track
	// last was put in the track open. With none, a picture must begin again with a key frame.
	open         *track
	last         harborline.Frame
	keyAt, askAt time.Time
	refused      bool
}

// A clock turns one stay's times of capture into the file's.
type clock struct {
	stay   int
	offset time.Duration
	setAt  time.Time
}

// A timeline puts every party's frames on one clock, in an order that can be played. It does no I/O.
type timeline struct {
	// askForKey is the call's, and say tells the operator.
	askForKey func(party, track string)
	say       func(format string, args ...any)

	// ranAt is when it was last told to flush, and heldUp says that it let that turn go by.
	ranAt  time.Time
	heldUp bool

	zero    time.Time
	clocks  map[string]*clock
	sources map[sourceID]*source
	tracks  []*track
	// listed tracks have been in a cluster, as have all blocks before flushed. The last frame ends at end.
	listed       int
	flushed, end time.Duration
	waiting      []block
	// omitted are the sources of which something could not be recorded.
	omitted []string
}

// add takes somebody's frame, and reports whether it will be in the file at its own time.
func (l *timeline) add(who string, f harborline.Frame) (kept bool) {
	if l.sources == nil {
		l.zero, l.clocks, l.sources = f.At.Add(-harborline.Deadline), map[string]*clock{}, map[sourceID]*source{}
		l.ranAt = f.At
	}
	id := sourceOf(who, f.Track, f.Kind)
	if l.sources[id] == nil {
		l.sources[id] = &source{title: id.String(), tracks: map[Codec]*track{}}
	}
	if f.Kind == harborline.Audio {
		return l.addSound(l.sources[id], f, l.timeOf(f))
	}
	return l.addPicture(l.sources[id], f, l.timeOf(f))
}

// awaitsKey reports that a frame which was just added is of a picture that has yet to begin here.
func (l *timeline) awaitsKey(who string, f harborline.Frame) bool {
	return f.Kind == harborline.Video && l.sources[sourceOf(who, f.Track, f.Kind)].keyAt.IsZero()
}

// timeOf goes by the sender's clock, which keeps its tracks in step whatever each met on its way.
func (l *timeline) timeOf(f harborline.Frame) time.Duration {
	offset, c := f.At.Sub(l.zero)-max(f.Age, 0)-f.Captured, l.clocks[f.From]
	if c == nil || c.stay != f.Stay || (offset-c.offset).Abs() > step {
		c = &clock{f.Stay, offset, f.At}
		l.clocks[f.From] = c
	}
	most := f.At.Sub(c.setAt) / slew
	c.offset, c.setAt = min(max(offset, c.offset-most), c.offset+most), f.At
	return f.Captured + c.offset
}

func (l *timeline) addSound(s *source, f harborline.Frame, at time.Duration) (kept bool) {
	lasts := time.Duration(opus.PacketDuration2(f.Data)) * time.Second / sampleRate
	if lasts == 0 || lasts > 120*time.Millisecond { // RFC 6716, 3.4
		l.omit(s, "it is not Opus")
		return false
	}
	t := l.track(s, soundFormat(f.Data), at)
	if t == nil {
		return false
	}
	if unbroken := f.Stay == s.last.Stay && f.Number == s.last.Number+1; !unbroken || at-t.next > soundEarly {
		l.hush(t, at-soundTick/2)
	}
	if s.last, kept = f, t.next-at <= soundLate; kept {
		l.put(t, block{at: t.next, key: true, data: f.Data}, lasts)
	}
	return kept
}

func (l *timeline) hush(t *track, until time.Duration) {
	for ; t.next < until; t.next += soundTick {
		l.waiting = append(l.waiting, block{t.number, t.next, true, silence})
	}
}

// addPicture follows one layer from each key frame to the next, since a track has one decoder.
func (l *timeline) addPicture(s *source, f harborline.Frame, at time.Duration) (kept bool) {
	if passed := f.Stay == s.last.Stay && f.Number < s.last.Number; f.Key && !passed { // that of a layer which has been left may come late
		s.open, s.last, s.keyAt = nil, f, f.At
		if format, ok := pictureFormat(f.Data); ok {
			s.open = l.track(s, format, at)
		} else {
			l.omit(s, "it is not AV1, VP8, or H.264 in Annex B with its parameter sets in each key frame")
		}
		if s.askAt = f.At; s.open == nil {
			s.askAt = f.At.Add(keyEvery) // the next would be no better
		}
	}
	follows := s.open != nil && f.Stay == s.last.Stay && f.Layer == s.last.Layer
	if follows {
		if data := s.open.codec.stored(f.Data); len(data) > 0 {
			kept = l.flushed-at < step // or it only flashes by, for later ones to refer to
			l.put(s.open, block{at: max(at, s.open.next, l.flushed), key: f.Key, data: data}, time.Millisecond)
		} else {
			l.omit(s, fmt.Sprintf("a frame is not %v, as its key frame was", s.open.codec))
			s.open = nil
		}
	}
	stuck, due := !follows && !f.DecodeOnly, f.At.Sub(s.keyAt) > keyEvery
	if (stuck || due) && !f.At.Before(s.askAt) {
		s.askAt = f.At.Add(askAgain)
		l.askForKey(f.From, f.Track)
	}
	return kept
}

// track returns a source's track for a codec, or nil if there is no room for it.
func (l *timeline) track(s *source, f format, at time.Duration) *track {
	if t := s.tracks[f.codec]; t != nil {
		return t
	}
	if len(l.tracks) == MaxTracks {
		l.omit(s, fmt.Sprintf("a file has room for %d tracks", MaxTracks))
		return nil
	}
	t := &track{title: s.title, format: f, number: len(l.tracks) + 1, next: max(at, l.flushed).Round(time.Millisecond)}
	l.say("Recording stream %d: %v", len(l.tracks), t)
	s.tracks[f.codec], l.tracks = t, append(l.tracks, t)
	return t
}

func (l *timeline) put(t *track, b block, lasts time.Duration) {
	b.track, t.next = t.number, b.at+lasts
	l.waiting, l.end = append(l.waiting, b), max(l.end, t.next)
}

func (l *timeline) omit(s *source, why string) {
	if !s.refused {
		s.refused, l.omitted = true, append(l.omitted, s.title)
		l.say("Cannot record %s: %s.", s.title, why)
	}
}

// flush passes on what no frame that comes after now should precede. Silence goes as time does, so that there is none to catch up on when a word comes.
// Just after the recorder has been held up it lets one turn go by, since frames of that time are still to be read.
func (l *timeline) flush(now time.Time, write func(cluster)) {
	l.heldUp = !l.heldUp && now.Sub(l.ranAt) > hold
	if l.ranAt = now; len(l.tracks) > 0 && !l.heldUp {
		l.flushUntil(now.Sub(l.zero)-hold, write)
	}
}

// catchUp precedes a frame that may come after a long suspension, so that no more than mostStall of silence ever waits.
func (l *timeline) catchUp(now time.Time, write func(cluster)) {
	if len(l.tracks) > 0 {
		l.flushUntil(now.Sub(l.zero)-mostStall, write)
	}
}

// finish passes on the rest.
func (l *timeline) finish(write func(cluster)) { l.flushUntil(l.end, write) }

func (l *timeline) flushUntil(until time.Duration, write func(cluster)) {
	for l.flushed < until {
		c := cluster{zero: l.zero, quiet: l.flushed >= l.end}
		l.flushed = min(until, l.flushed+clusterSpan)
		if !c.quiet {
			l.flushed = min(l.flushed, l.end)
		}
		for i, t := range l.tracks {
			if t.codec == Opus {
				l.hush(t, l.flushed)
			}
			if i >= l.listed {
				c.tracks = append(c.tracks, *t)
			}
		}
		slices.SortStableFunc(l.waiting, func(a, b block) int { return cmp.Compare(a.at, b.at) })
		n, _ := slices.BinarySearchFunc(l.waiting, l.flushed, func(b block, at time.Duration) int { return cmp.Compare(b.at, at) })
		if n > 0 {
			c.blocks, l.listed = slices.Clone(l.waiting[:n]), len(l.tracks)
			l.waiting = slices.Delete(l.waiting, 0, n)
			write(c)
		}
	}
}
