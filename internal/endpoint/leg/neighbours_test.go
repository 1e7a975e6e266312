package leg

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"math"
	"testing"
)

// One report after a long stall speaks of seconds of packets, and times only the last.
func TestSecondsOfUntimedPacketsDoNotLengthenAYieldingLeg(t *testing.T) {
	k := newLink(12000, 0, prompt)
	k.run(2000, 3)
	for !k.estimator.others.yielding {
		k.length += 0.001
		k.run(2000, forecast.Horizon/2)
	}
	e, at := k.estimator, k.now
	for ; at < k.now+2*stillAnyway; at += 0.02 {
		e.Observe(forecast.Sample{Entered: at, Bytes: 150, Fate: forecast.Unknown})
	}
	if base, _ := e.Base(); math.IsNaN(base) || base > k.length+0.02 {
		t.Errorf("a leg of %.3f s is taken for one of %.3f", k.length, base)
	}
}
