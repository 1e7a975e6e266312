package endpoint

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/survey"
)

// fare is how the media does on our own leg of a path: by our sender's forecast one way, and our receiver's the other.
func (e *Endpoint) fare(by route.Path) survey.Fare {
	up, takes, queued := e.sender.Uplink(by)
	down, waited := e.feedback.downlinks.Of(by)
	return survey.Fare{
		Rate:    [...]float64{survey.Up: up.Level, survey.Down: down.Level},
		Policed: [...]float64{survey.Up: up.Policer, survey.Down: down.Policer},
		Spread:  [...]float64{survey.Up: up.Spread, survey.Down: down.Spread},
		Allowed: [...]float64{survey.Up: e.sender.Limit().Rate, survey.Down: 125 * float64(e.limits.ReceiveKbps)},
		Loss:    max(up.Loss, down.Loss), BothWays: 1 - (1-up.Loss)*(1-down.Loss),
		Trip: time.Duration(takes * float64(time.Second)), Queue: time.Duration(max(queued, waited) * float64(time.Second)),
	}
}

// relief is the rate to expect of a downlink by which the media escapes a bad route, or 0.
func (e *Endpoint) relief(by route.Path) float64 { return e.router.Relief(by)[survey.Down] }
