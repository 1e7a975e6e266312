package gateway

import (
	"testing"
	"time"
)

func TestAToolThatIgnoresRequestsForKeyFramesIsToldWhatToSet(t *testing.T) {
	for keyEvery, warned := range map[int]bool{30: false, 250: true} {
		status, start := new(board), time.Now()
		s := newStudio(new(orderly), status)
		for n := 1; n < 300; n++ {
			now := start.Add(time.Duration(n) * videoTick)
			s.awaitKey(now)
			s.heed(now, picture{key: n%keyEvery == 0})
		}
		if got, _ := status.read(); (got.Keyless != "") != warned {
			t.Errorf("with a key frame in every %d, the status says %q", keyEvery, got.Keyless)
		}
	}
}
