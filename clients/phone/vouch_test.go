package phone

import (
	"math"
	"testing"
	"time"
)

func TestTheGreatestErrorIsNotTakenForASmallOne(t *testing.T) {
	for _, n := range []int64{math.MaxInt64, math.MinInt64} {
		if got := fromMicros(n); got.Abs() < time.Hour {
			t.Errorf("%d µs became %v", n, got)
		}
	}
}
