package route

import (
	"net/netip"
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

func TestAProofIsSetAsideWhileTheLinkIsNotAsItWas(t *testing.T) {
	l := &lane{length: length{proved: 580 * time.Millisecond}}
	r := Router{lanes: [wire.LanesPerParty]*lane{l}}
	for took, want := range map[time.Duration]bool{590: true, 700: false, 450: false} {
		if l.rechecked(0, took*time.Millisecond, netip.AddrPort{}, wire.Cookie{}); r.ProvedLong(0) != want {
			t.Errorf("after a round trip of %d ms, the proof holds: %v", took, !want)
		}
	}
}
