package leg

import "github.com/harborline/harborline/internal/endpoint/forecast"

// This file is for a leg whose trouble was that of the route to a relay which the media has left. See journal/best-path.md.

// relieved is the model of such a leg, which has at least the given rate.
func relieved(m forecast.Model, least Rate) forecast.Model {
	m = m.AtLeast(least)
	m.Loss, m.Run, m.Depth, m.Ambient, m.Limit, m.Policer = 0, 1, forecast.Deepest, 0, 0, 0
	m.Spread = min(m.Spread, forecast.Guess().Spread)
	return m
}

// relieve starts afresh, but for the jitter: without that, every delay would pass for time in the bottleneck.
func (e *Estimator) relieve() {
	next := e.newEstimator(relieved(e.Model(), e.Relief))
	next.hints, next.delay.jitter, next.moved = e.hints, e.delay.jitter, true
	*e = *next
	e.Relief = 0
}

func (q *Queue) relieve(m forecast.Move) {
	q.moved(m.At, m.From, m.To, false)
	q.Model, q.proof, q.unseen, q.ration, q.usualLoss = relieved(q.Model, m.Rate), proof{at: q.proof.at}, unseen{}, 0, 0
}
