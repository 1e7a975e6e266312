package endpoint

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/peers"
)

// A peer that sends no picture has no bitrate to choose, and needs prompt news only of a loss. See journal/voice-cost.md.
const (
	// It is owed a report in each soundReports, or in each silentReports if it is muted too.
	soundReports, silentReports = 150 * time.Millisecond, 400 * time.Millisecond
	// For lossLasts after a hole, it gets them as often as any other.
	lossLasts = 2 * time.Second
)

// followCalm slows a peer's reports, and its signs of life, as far as what the two of us send allows.
func (e *Endpoint) followCalm(now time.Duration, p *peers.Peer) {
	r := &p.Reports
	if r.Hole {
		r.LossAt = now
	}
	switch {
	case e.gets(p, event.Video), now < r.LossAt+lossLasts:
		r.Calm = 0
	case e.gets(p, event.Audio):
		r.Calm = soundReports
	default:
		r.Calm = silentReports
	}
	silent := r.Calm == silentReports && !e.sender.Gives(p.Slot, event.Audio) && !e.sender.Gives(p.Slot, event.Video)
	// On a thin link sound comes in few packets, and signs of life between them would take its room.
	e.router.SetIdle(p.Slot, silent || p.PausedFrom == event.ThinLink || e.sender.Crowded(p.Slot))
	e.router.SetDraining(p.Slot, e.sender.Draining(p.Slot))
}

// gets reports whether a peer may be sending us anything of a kind. A file counts as video.
func (e *Endpoint) gets(p *peers.Peer, kind event.Kind) bool {
	if files := e.sender.Files[p.Slot]; kind == event.Video && files != nil && files.Receiving() {
		return true
	}
	return p.Run.Sources == nil || p.Run.Sources.Give(kind, p.Receiver.Wants())
}
