package datapath

import (
	"testing"
	"time"
)

func TestMediaIsShedForAQueueThatStandsAndNotForHiccups(t *testing.T) {
	const ms = time.Millisecond
	shed := func(waited func(now time.Duration) time.Duration) (batches int) {
		var o overload
		for now := time.Second; now < 2*time.Second; now += ms {
			if o.sheds(now, waited(now)) {
				batches++
			}
		}
		return batches
	}
	if n := shed(func(now time.Duration) time.Duration { return max(30*ms-now%(50*ms), 0) }); n > 0 {
		t.Errorf("%d batches were shed from a queue that emptied every 50 ms", n)
	}
	if n := shed(func(time.Duration) time.Duration { return 30 * ms }); n < 850 {
		t.Errorf("%d batches of 1,000 were shed from a queue that never emptied", n)
	}
}
