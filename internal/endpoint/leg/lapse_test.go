package leg

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"testing"
)

func TestOneBriefQueueLeavesNoAllowanceButASecondDoes(t *testing.T) {
	k := newLink(12000, 0, prompt)
	k.run(2000, comesBack+1)
	for _, limited := range []bool{false, true} {
		length := k.length
		for !k.estimator.others.yielding {
			k.length += 0.002
			k.run(2000, forecast.Horizon/2)
		}
		for ; k.length > length; k.length -= 0.004 {
			k.run(2000, forecast.Horizon/2)
		}
		if k.run(2000, 0.5); k.Limit > 0 != limited {
			t.Errorf("the limit is %.0f kbit/s, and there should be one: %v", k.Limit/125, limited)
		}
	}
}

func TestNewsThatAQueueOnTheWayBackHoldsUpIsNotLate(t *testing.T) {
	for _, lag := range []Seconds{0, 1.4} {
		k := newLink(3000, 0, 1.5)
		for end := k.now + 4; k.now < end; k.now += forecast.Horizon {
			k.Forecast(k.now, forecast.Doubt{Lag: lag}, &k.forecast)
			k.hear()
			k.send(4000)
		}
		if k.isLate() != (lag == 0) {
			t.Errorf("with the way back %.1f s late, Late is %v", lag, k.isLate())
		}
	}
}

func TestTheProofOfABriefDipLapsesAndThatOfALongQueueStands(t *testing.T) {
	const rate = 50_000
	for _, queued := range []Seconds{0.4, 2} {
		var p proof
		for at := 1.0; at < 12; at += forecast.Horizon {
			waited := 0.0
			if at < 1+queued {
				waited = 0.2
			} else if at < 2 && p.rate == 0 {
				t.Fatalf("a queue of %.1f s proved nothing", queued)
			}
			p.left(at, waited, rate*forecast.Horizon, rate, false)
		}
		if stands := p.rate > 0; stands != (queued > 1) {
			t.Errorf("after a queue of %.1f s, the proof stands: %v", queued, stands)
		}
	}
}
