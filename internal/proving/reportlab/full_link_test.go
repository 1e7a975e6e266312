package reportlab

import (
	"testing"
	"time"
)

// This is TestPastItsLimitTheStoreShedsAndGoesOnAcknowledging at the distance of six-sites.yaml's farther regions, where it fails
// more than now and then. The store's own batches fill the link, a heartbeat outlasts the leader's lease, and all is sent again.
func TestAFullLinkBetweenFarCoordinatorsDoesNotStopTheStore(t *testing.T) {
	acrossAnOcean(t)
	const rate, length, window = 4000, 18 * time.Second, 3 * time.Second
	layout := Layout{Size: 3, Distance: Distance{RoundTrip: 200 * time.Millisecond, Mbit: 4}}
	cluster, err := layout.Form(t.Context(), build(t, ""), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	stop := make(chan struct{})
	time.AfterFunc(length, func() { close(stop) })
	history, err := Record(t.Context(), cluster.Target, rate, stop)
	if err != nil {
		t.Fatal(err)
	}
	keepsPromises(t, history.Check())
	var acked [length / window]int
	for _, op := range history.Ops {
		if op.Kind == Submit && op.Result == OK && op.Answered < length {
			acked[op.Answered/window]++
		}
	}
	t.Logf("acknowledged in each 3 s: %v", acked)
	for _, n := range acked[1:] {
		if n < 300 {
			t.Error("it fell below 100 a second")
		}
	}
}
