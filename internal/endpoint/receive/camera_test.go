package receive

import (
	"testing"
	"time"
)

func TestTurningACameraOnAgainIsNoFreezeButStayingDarkIs(t *testing.T) {
	for _, dark := range []bool{false, true} {
		var s seconds
		for tick := range 600 {
			now, off := time.Duration(tick)*time.Second/30, tick%150 >= 40 && tick%150 < 110
			if s.camera(now, off); !off && !(dark && tick > 40) {
				s.played(now, 1000)
			}
		}
		if s.bad > 0 != dark {
			t.Errorf("with no picture after the first %v: %d bad seconds", dark, s.bad)
		}
	}
}
