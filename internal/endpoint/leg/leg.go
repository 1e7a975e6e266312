// Package leg says what one leg of a path will carry, lose and delay, by taking it for a first-in, first-out bottleneck.
// It is used only through the interfaces of package forecast.
//
// journal/legs.md has the formulas. Constants marked "searched" are from journal/one-objective.md.
package leg

import "github.com/harborline/harborline/internal/endpoint/forecast"

// These are as in package forecast.
type (
	Seconds = forecast.Seconds
	Rate    = forecast.Rate

	state = forecast.State
	hints = forecast.Hints
)

// A Maker is a forecast.Maker.
type Maker struct {
	// Reactive replaces each forecast with the last measurement, as a control.
	Reactive bool
	// Jittery takes the constants that suit the jitter of real processes. It comes with send.Controller's Net, which says why it is off.
	Jittery bool
}

func (m Maker) tuning() *tuning {
	if m.Jittery {
		return &jittery
	}
	return &standard
}

// NewEstimator implements forecast.Maker.
func (m Maker) NewEstimator(from forecast.Model) forecast.Estimator {
	return m.tuning().newEstimator(from)
}

// NewQueue implements forecast.Maker.
func (m Maker) NewQueue(place forecast.Place) forecast.Queue {
	q := m.tuning().newQueue(forecast.Guess())
	q.second, q.uplink, q.reactive = place == forecast.Downlink, place == forecast.Uplink, m.Reactive
	return q
}

// Hints implements forecast.Estimator.
func (e *Estimator) Hints() *forecast.Hints { return &e.hints }

// State implements forecast.Queue.
func (q *Queue) State() *forecast.State { return &q.state }

// Shows implements forecast.Queue.
func (q *Queue) Shows(sign forecast.Sign) bool {
	switch sign {
	case forecast.Late:
		return q.isLate()
	case forecast.Rationed:
		return q.rationed()
	case forecast.Choked:
		return q.choked()
	case forecast.Restless:
		return q.restless()
	case forecast.Stopped:
		return q.stopped()
	}
	return false
}

// Reroute implements forecast.Queue.
func (q *Queue) Reroute(m forecast.Move) (undone bool) {
	switch m.Why {
	case forecast.Died, forecast.Drained:
		q.moved(m.At, m.From, m.To, m.Why == forecast.Died)
	case forecast.Relieved:
		q.relieve(m)
	case forecast.Switched:
		q.switched(m.At, m.To)
	case forecast.Reprieve:
		return q.reprieve(m.To)
	}
	return false
}

// A rate that late news has shown may have fallen since, so it vouches only for mostVouched: room for the floor.
const mostVouched = 300_000 / 8

// Borrow implements forecast.Queue.
func (q *Queue) Borrow(at Seconds, from forecast.Queue, why forecast.Loan) {
	switch other := from.(*Queue); why {
	case forecast.Stale:
		q.inherit(other)
	case forecast.Overlaps:
		q.takeRation(other)
	case forecast.FromRelay:
		q.heed(other)
	case forecast.FromDirect:
		q.succeed(other)
	case forecast.Beside:
		q.vouch(at, min(other.Level, mostVouched), other.Spread)
	case forecast.Misled:
		q.vouch(at, other.Level, other.Spread)
	}
}
