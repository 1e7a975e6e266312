package route

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

func TestAQueueAtTheStartIsNotTakenForADeclaredLongLink(t *testing.T) {
	r := Router{lanes: [wire.LanesPerParty]*lane{{}}}
	for i, took := range []time.Duration{2000, 1750, 1500, 1250, 1000, 750, 580, 585, 578} {
		if r.lanes[0].timed(took * time.Millisecond); r.Steady(0) != (i == 8) {
			t.Errorf("after a round trip of %d ms, steady is %v", took, r.Steady(0))
		}
	}
}
