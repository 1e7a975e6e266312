package peers

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
)

// Reporting is when a peer is owed a report.
type Reporting struct {
	// The last went at SentAt, and the next is due after Every.
	SentAt, Every time.Duration
	// Calm, unless it is 0, is a longer wait that holds until there is a hole. LossAt is when there last was one.
	Calm, LossAt time.Duration
	// Hole says that a packet has since gone missing.
	Hole bool
	// Taken is the counter of the peer's own newest report.
	Taken uint32
}

// Due is when the next is to go.
func (r *Reporting) Due() time.Duration {
	if r.Hole {
		return r.SentAt + r.Every*(holeHaste-1)/holeHaste
	}
	return r.SentAt + max(r.Every, r.Calm)
}

// A hole is reported after a part of the usual interval, so that the rest of its frame is in the same report.
const holeHaste = 3

// A Witness is another clock as it was last read: how far it was ahead of ours, and our leaps' sums then.
type Witness struct {
	Ahead, Total, Judged, Unreal time.Duration
	Known                        bool
}

// A Doubt is how long frames could not have been shown to be in time, and whether the application knows.
type Doubt struct {
	Since time.Duration
	Told  bool
}

// Changes reports whether the application is to be told that the doubt has begun, or ended.
func (d *Doubt) Changes(now time.Duration, doubted bool) bool {
	if !doubted {
		d.Since = now
	}
	was := d.Told
	d.Told = now-d.Since >= doubtFor
	return d.Told != was
}

// doubtFor lets a queue pass before the application is told, and still tells it within 2 s.
const doubtFor = 1500 * time.Millisecond

// A ToldMark is the version that was last put in a channel, and where it ends there.
type ToldMark struct{ Version, End uint64 }

// A Mark is a peer's newest, as it came. It is shown only while we know of its picture.
type Mark struct {
	body.Mark
	Shown bool
}

// Codecs is a set of video codecs. The endpoint only carries it: frames are opaque here.
type Codecs uint8

// The codecs. A party that has not said which it decodes is taken to have usualCodecs.
const (
	H264 Codecs = 1 << iota
	VP8
	AV1

	usualCodecs = H264 | VP8
)

// Decoders is what a party decodes. The zero value is usualCodecs.
type Decoders struct{ unusual Codecs }

// DecodersOf returns those of a party that decodes c.
func DecodersOf(c Codecs) Decoders { return Decoders{c ^ usualCodecs} }

// Codecs is the reverse.
func (d Decoders) Codecs() Codecs { return d.unusual ^ usualCodecs }
