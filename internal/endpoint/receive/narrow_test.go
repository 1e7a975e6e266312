package receive

import (
	"testing"
	"time"
)

// Run it with GOARCH=386 too. A report with a negative rate is refused.
func TestTheRateOfALongCallIsRight(t *testing.T) {
	s := newSeconds()
	for now := time.Duration(0); now <= 3*time.Hour; now += time.Second {
		s.shown(now, 2_500_000/8, false)
	}
	if got := s.summary("a", 3*time.Hour).Kbps; got != 2500 {
		t.Errorf("three hours at 2,500 kbit/s are reported as %d", got)
	}
}
