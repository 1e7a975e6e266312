package gateway

import (
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/pion/webrtc/v4"
)

// giveUpAfter is how long a tool may be behind, and come no nearer.
const giveUpAfter = 10 * time.Second

const nothingComes = "No whole frame has come from the tool for some seconds. If it is sending, it must keep to one SSRC for each track, or else make a new offer, and keep its packets under 8,000 bytes and its pictures under 1 MB."

const (
	tooManyPictures = "The tool sends over 30 pictures a second, which is all that a call plans for. For FFmpeg, use -r 30."
	oddSound        = "The tool's Opus is not in frames of 20 ms, so a report's counts of its sound will be off. For FFmpeg, use -frame_duration 20."
)

func refusalOf(err error) string {
	if err == nil {
		return ""
	}
	return "The call does not take the tool's frames: " + err.Error() + "."
}

// A feed follows the newest session that sends, and has the status say why any of its tracks is not being sent.
type feed struct {
	from   *session
	tracks map[webrtc.RTPCodecType]*flow
	// sent is when any frame last was.
	sent time.Time
	// unfit is the advice that has been given on its pace.
	unfit []string
}

// A flow has when a track's last frame came, and why none has been sent since some time.
type flow struct {
	came, since time.Time
	why         string
	warned      bool
	// ahead is how far the pictures that were sent have run ahead of 30 a second.
	ahead time.Duration
}

func (f *feed) begin(now time.Time, from *session, b *board) {
	*f = feed{from: from, tracks: map[webrtc.RTPCodecType]*flow{}, sent: now}
	b.set(unfitOf, "")
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo} {
		if b.setUnsent(kind, ""); from.has(kind) {
			f.tracks[kind] = &flow{came: now}
		}
	}
}

// came takes a whole frame, which was sent unless there is a reason why not.
func (f *feed) came(now time.Time, from *session, kind webrtc.RTPCodecType, why string, b *board) {
	if t := f.tracks[kind]; from == f.from && t != nil {
		if why == "" {
			f.sent, t.ahead = now, max(t.ahead+videoTick*9/10-now.Sub(t.came), 0) // a tenth more does no harm
		}
		if t.came = now; kind == webrtc.RTPCodecTypeVideo && t.ahead > time.Second {
			f.advise(from, tooManyPictures, b)
		}
		t.explain(now, kind, why, b)
	}
}

// heard takes a packet of Opus.
func (f *feed) heard(from *session, packet []byte, b *board) {
	if lasts := lengthOf(packet); lasts != 0 && lasts != audioTick {
		f.advise(from, oddSound, b)
	}
}

func (f *feed) advise(from *session, advice string, b *board) {
	if from == f.from && !slices.Contains(f.unfit, advice) {
		f.unfit = append(f.unfit, advice)
		slog.Warn(advice)
		b.set(unfitOf, strings.Join(f.unfit, " "))
	}
}

func unfitOf(s *Status) *string { return &s.Unfit }

// watch notices the tracks of which nothing comes. It ends a session that has fallen behind for good and sends
// nothing, so that its tool offers again: its frames look just like a backlog's, and only new timestamps can mend that.
func (f *feed) watch(now time.Time, b *board) {
	for kind, t := range f.tracks {
		if f.from.pc.ConnectionState() == webrtc.PeerConnectionStateClosed {
			t.explain(now, kind, "", b)
			b.set(unfitOf, "")
			continue
		}
		if now.Sub(t.came) > warnAfter {
			t.explain(now, kind, nothingComes, b)
		}
		if t.why == fellBehind && min(now.Sub(t.since), now.Sub(f.sent)) > giveUpAfter {
			go f.from.close()
			f.tracks = nil
			return // with every reason standing
		}
	}
}

func (t *flow) explain(now time.Time, kind webrtc.RTPCodecType, why string, b *board) {
	if why != t.why {
		t.why, t.since = why, now
		b.setUnsent(kind, why)
	}
	if why != "" && !t.warned && now.Sub(t.since) > warnAfter {
		t.warned = true
		slog.Warn("a tool's frames are not sent", "kind", kind.String(), "why", why)
	}
}

func (b *board) setUnsent(kind webrtc.RTPCodecType, why string) {
	b.set(func(s *Status) *string {
		if kind == webrtc.RTPCodecTypeAudio {
			return &s.Unsent.Audio
		}
		return &s.Unsent.Video
	}, why)
}
