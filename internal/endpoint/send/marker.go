package send

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

const (
	// markEvery lets one go ahead of each frame, when the link is likeliest to be idle.
	markEvery = plan.Interval * 3 / 4
	// After noVideo, the audio sets the time instead.
	noVideo = 500 * time.Millisecond
	// Ballast tops the load up to loadShare of the link or to enoughLoad, in trains of at most mostBallast.
	loadShare   = 0.7
	enoughLoad  = 1_500_000.0 / 8
	mostBallast = 6
	// Meanwhile video takes at most videoShare of the link, and none under thinLink, where its packets are too small to count.
	videoShare = 0.55
	thinLink   = 1_000_000.0 / 8
)

// markers are what a receiver needs to see before it believes that a link is long: see clock.Proof.
type markers struct {
	// asked is the receiver's word that it still wants them.
	asked      bool
	at, filmed time.Duration
	ballast    uint32  // the last one's number
	owed       float64 // bytes of load
}

// wantsMarkers guesses until the first report, which takes long on just the links that need them.
func (p *peer) wantsMarkers() bool {
	return p.active != nil && p.outlook.Silent < time.Second &&
		(p.markers.asked || p.reportAt == 0 && p.probedDelay() > clock.LongLink/2)
}

// probedDelay is the least that probes have found on the active path's links. They do not measure a direct path.
func (p *peer) probedDelay() (least time.Duration) {
	for _, c := range p.paths {
		if c.Delay != 0 && c.sameLinks(p.active) && (least == 0 || c.Delay < least) {
			least = c.Delay
		}
	}
	return least
}

// whileMarking leaves the link idle between frames, or no marker would find its floor. Nothing is being played yet.
func (p *peer) whileMarking(c plan.Choice) plan.Choice {
	switch {
	case !p.markers.asked:
	case p.outlook.Rate < thinLink:
		return plan.Choice{Why: "testing a long link"}
	case c.Kbps > videoShare*p.outlook.Rate/125:
		c.Kbps, c.Why = videoShare*p.outlook.Rate/125, "testing a long link"
	}
	return c
}

// mark times the path just before a frame. It goes alone, so that all are the same size.
func (s *Sender) mark(now time.Duration, p *peer) {
	g := &p.markers
	if !p.wantsMarkers() || now-g.at < markEvery {
		return
	}
	load := min(loadShare*p.outlook.Rate, enoughLoad) * min(now-g.at, 2*plan.Interval).Seconds()
	g.at, g.owed = now, min(max(g.owed, -mostBallast*body.MaxPiece)+load, mostBallast*body.MaxPiece)
	m := body.Media{Data: body.Marker{Sent: now}.Append(nil)}
	s.sendOn(now, p, p.active, m.AppendTail(nil), nil)
}

// ballast follows a frame with full packets, where the video is too thin to test the link.
func (s *Sender) ballast(now time.Duration, p *peer) {
	g := &p.markers
	for p.wantsMarkers() && p.outlook.Queue < 2*plan.Interval && g.owed-float64(s.pacer.waiting(p.slot)) >= body.MaxPiece {
		g.ballast++
		data := body.Marker{Sent: now, Ballast: g.ballast}.Append(make([]byte, 0, body.MaxPiece))
		s.pacer.add(outgoing{tail: body.Media{Data: data[:body.MaxPiece]}, to: only(p.slot)})
	}
}

// markAudio does both, for a party that has no camera.
func (s *Sender) markAudio(now time.Duration, p *peer) {
	if now-p.markers.filmed >= noVideo {
		s.mark(now, p)
		s.ballast(now, p)
	}
}
