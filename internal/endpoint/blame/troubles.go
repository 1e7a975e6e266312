package blame

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

// Asked says that the camera has a picture, and whether it was ordered to be encoded.
func (p *Party) Asked(now time.Duration, ordered bool) {
	const slow, paused = time.Second / 15, time.Second // as for a frozen second, and for a camera that is off
	if gap := now - p.filmedAt; slow < gap && gap < paused {
		p.signs.add(cameraSlow, p.filmedAt, now, 1)
	}
	if p.filmedAt = now; ordered {
		p.encoder.take(&p.signs, encoderBehind, now, now, 1, 1) // until it is Encoded
	}
}

// CameraFailed says that it can give no pictures. Say so at every poll.
func (p *Party) CameraFailed(now time.Duration) {
	const untilPolled = 250 * time.Millisecond
	p.signs.add(cameraSlow, now, now+untilPolled, 1)
}

// Encoded says that one of the camera's pictures is ready to be sent.
func (p *Party) Encoded(now, captured time.Duration) {
	p.encoder.take(&p.signs, encoderBehind, now, now, 0, -1)
	if now-captured > harmful {
		p.signs.add(encoderBehind, captured, now, 1)
	}
}

// trouble says what kept the party from sending well in a second, if anything that its receivers cannot see.
func (p *Party) trouble(second int64) report.Cause {
	var w weights
	w.add(p.signs, time.Duration(second)*time.Second, time.Duration(second+1)*time.Second)
	switch {
	case w[weSlept] > freeze:
		return report.Device
	case w[weStalled] > freeze, w[encoderBehind] > 2*freeze:
		return report.Processor
	case w[offline] > freeze:
		return report.Uplink
	case w[cameraSlow] > freeze:
		return report.Device
	}
	return ""
}

// noteTroubles judges the seconds before a time. It keeps the longest troubles: to join any would claim the seconds between them.
func (p *Party) noteTroubles(before time.Duration) {
	for end := min(int64(before/time.Second), math.MaxInt32); p.judged < end; {
		at, edge := p.judged, p.signs.nextEdge(time.Duration(p.judged)*time.Second)
		p.judged = min(max(int64(edge/time.Second), at+1), end)
		s := report.Spell{At: int(at), Seconds: int(p.judged - at), Cause: p.trouble(at)}
		if s.Cause == "" || s.End() <= 2 { // a camera is slow to start, and nobody scores those seconds
			continue
		}
		if n := len(p.troubles); n == report.MostSpells { // the last may be about to grow
			shortest := slices.Index(p.troubles, slices.MinFunc(p.troubles[:n-1], func(a, b report.Spell) int { return cmp.Compare(a.Seconds, b.Seconds) }))
			p.troubles = slices.Concat(p.troubles[:shortest], p.troubles[shortest+1:])
		}
		p.troubles = p.troubles.With(s)
	}
}

// Troubles returns those of a call that lasted so long, for its report.
func (p Party) Troubles(lasted time.Duration) report.Spells {
	p.noteTroubles(lasted)
	return p.troubles
}
