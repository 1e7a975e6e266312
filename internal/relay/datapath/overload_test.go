package datapath

import (
	"slices"
	"testing"
	"time"
)

func TestMediaIsShedForAQueueThatStandsAndNotForHiccups(t *testing.T) {
	const ms = time.Millisecond
	shed := func(waited func(now time.Duration) time.Duration) (batches int) {
		var o overload
		for now := time.Second; now < 2*time.Second; now += ms {
			if o.judge(now, waited(now), true) >= standing {
				batches++
			}
		}
		return batches
	}
	if n := shed(func(now time.Duration) time.Duration { return max(30*ms-now%(50*ms), 0) }); n > 0 {
		t.Errorf("%d batches were shed from a queue that emptied every 50 ms", n)
	}
	if n := shed(func(now time.Duration) time.Duration { return max(60*ms-(now-time.Second)/4, 0) }); n > 0 {
		t.Errorf("%d batches were shed from a queue that drained steadily for 240 ms", n)
	}
	if n := shed(func(time.Duration) time.Duration { return 30 * ms }); n < 850 {
		t.Errorf("%d batches of 1,000 were shed from a queue that never emptied", n)
	}
}

func TestHandshakesGiveWayFirstThenPicturesAndThenSound(t *testing.T) {
	var o overload
	var order []pressure
	for now := time.Second; now < 5*time.Second; now += time.Millisecond {
		if p := o.judge(now, (now-time.Second)/20, true); !slices.Contains(order, p) { // 5% too much
			order = append(order, p)
		}
	}
	if !slices.Equal(order, []pressure{calm, pressed, standing, shedPictures, shedSound}) {
		t.Errorf("it went through %v", order)
	}
	if p := o.judge(5*time.Second, time.Second, false); p != calm {
		t.Errorf("with its queue empty, it is at %v", p)
	}
}
