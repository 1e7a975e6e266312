package send

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/plan"
)

// shakenFor is the 1.5 s in which no long gap may begin after a relay's fault, less what it takes to notice one.
const shakenFor = 1200 * time.Millisecond

// A shake is the time just after a relay began to fail, when the plan takes fewer risks.
type shake struct {
	began time.Duration
	// ragged is what watch last took.
	ragged bool
}

// begin counts from the first sign of a fault: the move that follows is part of the same one.
func (s *shake) begin(now time.Duration) {
	if s.began == 0 || now-s.began > 2*shakenFor {
		s.began = now
	}
}

// lasts is false after a prompt failover, whose own silence makes feedback a little late.
func (s *shake) lasts(now time.Duration, o *plan.Outlook) bool {
	return s.began != 0 && now-s.began < shakenFor && (o.Held() || s.ragged)
}

// watch takes whether the relay in use seems to be losing packets that no report has yet told of.
func (s *shake) watch(now time.Duration, ragged bool) {
	if ragged && !s.ragged {
		s.begin(now)
	}
	s.ragged = ragged
}

// leave takes note of a move, in case it is a relay's fault that caused it.
func (p *peer) leave(now time.Duration, from, to *path, why string) {
	if from.Relay == "" || from.Relay == to.Relay {
		return
	}
	if to.Refuge {
		from.spoiled = true
		p.Forget()
	}
	if to.Refuge || why == whySilent || why == whyClosed {
		p.shake.begin(now)
	}
}
