package endpoint

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/survey"
)

// fare is how the media does on our own leg of a path: by our sender's forecast one way, and our receiver's the other.
func (e *Endpoint) fare(by route.Path) survey.Fare {
	upRate, upLoss, takes := e.sender.Uplink(by)
	downRate, downLoss := e.feedback.downlinks.Of(by)
	return survey.Fare{
		Rate:    [...]float64{survey.Up: upRate, survey.Down: downRate},
		Allowed: [...]float64{survey.Up: e.sender.Limit().Rate, survey.Down: 125 * float64(e.limits.ReceiveKbps)},
		Loss:    max(upLoss, downLoss), Trip: time.Duration(takes * float64(time.Second)),
	}
}
