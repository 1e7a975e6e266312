package reports

import (
	"testing"
	"time"
)

func TestBatchesGrowOnlyWhileTheyAreNeededAndMeetNoQueue(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	least, most := window{batches: eagerBatches, bytes: leastBatchBytes}, window{batches: mostBatches, bytes: mostBatchBytes}
	w, now := least, time.Now()
	for _, step := range []struct {
		what string
		took time.Duration
		busy bool
		want window
	}{
		{"probes", roundTrip, false, least},
		{"a queue that is building", 4 * roundTrip, true, least},
		{"a link with room", 2 * roundTrip, true, most},
		{"a full link", 2 * batchTime, true, least},
	} {
		for range 20 {
			if step.busy {
				w.land(now, landing{w.bytes, step.took}, w.batches, true)
			} else {
				w.land(now, landing{0, step.took}, 1, false)
			}
		}
		if w.batches != step.want.batches || w.bytes != step.want.bytes {
			t.Errorf("after %s: %d batches of %d bytes", step.what, w.batches, w.bytes)
		}
	}
}
