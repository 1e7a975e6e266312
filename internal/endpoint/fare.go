package endpoint

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/survey"
)

// fare is how the media does on our own leg of a path: by our sender's forecast one way, and our receiver's the other.
func (e *Endpoint) fare(by route.Path) survey.Fare {
	least := func(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) } // where 0 is none
	upRate, upLoss, takes := e.sender.Uplink(by)
	downRate, downLoss := e.feedback.downlinks.Of(by)
	return survey.Fare{
		Rate: least(upRate, downRate), Up: upRate, Loss: max(upLoss, downLoss), Trip: time.Duration(takes * float64(time.Second)),
		Allowed: least(e.sender.Limit().Rate, 125*float64(e.limits.ReceiveKbps)),
	}
}
