package send

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/route"
)

func TestAPictureThatLeavesASwampedRelayIsNoLongerHeldDown(t *testing.T) {
	swamped, sound := &route.Candidate{Path: route.Path{Relay: "a"}, Swamped: true}, &route.Candidate{Path: route.Path{Relay: "b"}}
	var y yield
	for second := range 20 {
		y.follow(float64(second), swamped, 2000)
	}
	if most := y.follow(20, swamped, 2000); most != frame.MinKbps {
		t.Errorf("after 20 s on a swamped relay the limit is %v kbit/s, want the floor", most)
	}
	if most := y.follow(21, sound, frame.MinKbps); most != 0 {
		t.Errorf("on a sound relay it is still %v kbit/s", most)
	}
}
