package reports

import (
	"testing"
	"time"
)

func TestBatchesGrowOnlyWhileTheyAreNeededAndMeetNoQueue(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	w, now := window{weight: leastWeight, bytes: mostBatchBytes}, time.Now()
	for _, step := range []struct {
		what        string
		took        time.Duration
		busy, grown bool
	}{
		{"probes", roundTrip, false, false},
		{"a queue that is building", 4 * roundTrip, true, false},
		{"a link with room", 2 * roundTrip, true, true},
		{"a full link", 2 * batchTime, true, false},
	} {
		for range 20 {
			if step.busy {
				w.land(now, landing{w.bytes, min(w.weight/2, w.bytes), w.weight, step.took})
			} else {
				w.land(now, landing{took: step.took})
			}
		}
		if step.grown && (w.weight < mostBatches*mostBatchBytes || w.bytes != mostBatchBytes) || !step.grown && w.weight != leastWeight {
			t.Errorf("after %s: a weight of %d, in batches of %d bytes", step.what, w.weight, w.bytes)
		}
	}
	if w.bytes != leastBatchBytes {
		t.Errorf("on a full link, batches have %d bytes", w.bytes)
	}
}
