package endpoint

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// A peer that sends no picture has no bitrate to choose, and needs prompt news only of a loss. See journal/voice-cost.md.
const (
	// It is owed a report in each soundReports, or in each silentReports if it is muted too.
	soundReports, silentReports = 150 * time.Millisecond, 400 * time.Millisecond
	// For lossLasts after a hole, it gets them as often as any other.
	lossLasts = 2 * time.Second
)

// followCalm slows a peer's reports, and its signs of life, as far as what the two of us send allows.
func (e *Endpoint) followCalm(now time.Duration, p *peer) {
	r := &p.reports
	if r.hole {
		r.lossAt = now
	}
	switch {
	case e.gets(p, event.Video), now < r.lossAt+lossLasts:
		r.calm = 0
	case e.gets(p, event.Audio):
		r.calm = soundReports
	default:
		r.calm = silentReports
	}
	e.router.SetIdle(p.slot, r.calm == silentReports && !e.sender.Gives(p.slot, event.Audio) && !e.sender.Gives(p.slot, event.Video))
}

// gets reports whether a peer may be sending us anything of a kind. A file counts as video.
func (e *Endpoint) gets(p *peer, kind event.Kind) bool {
	if files := e.sender.Files[p.slot]; kind == event.Video && files != nil && files.Receiving() {
		return true
	}
	return p.run.sources == nil || p.run.sources.Give(kind, p.receiver.Wants())
}
