package server

import (
	"testing"

	"github.com/harborline/harborline/internal/relay"
)

func TestARelayThatFallsBackDeclaresOnlyWhatItsCoresHold(t *testing.T) {
	for cores, want := range map[int][2]int{2: {300, 15}, 12: {1800, 90}, 32: {4000, 200}} {
		c := relay.Config{Capacity: 4000, Reserve: 200}
		if cut := fallBack(&c, cores); [2]int{c.Capacity, c.Reserve} != want || cut != (want[0] < 4000) {
			t.Errorf("%d cores declare %d, with a reserve of %d", cores, c.Capacity, c.Reserve)
		}
	}
}
