package sounding

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

func TestAProofIsSetAsideWhileEitherDirectionIsNotAsItWas(t *testing.T) {
	p := &Proof{clear: [...]bool{true, true}, floor: [...]time.Duration{290 * ms, 290 * ms}}
	for i, c := range []struct {
		up, down      time.Duration
		long, upClear bool
	}{{300, 290, true, true}, {290, 400, false, true}, {20, 560, false, false}, {560, 20, false, false}, {290, 290, true, true}} {
		now := time.Duration(i+1) * time.Second
		p.Poll(now, func(packet []byte) {
			h, _ := wire.ParseHeader(packet)
			p.Echoed(now+(c.up+c.down)*ms, h.Counter, wire.Echo{Cookie: wire.Cookie{Clock: now + c.up*ms}})
		})
		if at, _ := p.ClearAt(Up); p.Long(0) != c.long || (at == now) != c.upClear {
			t.Errorf("after %d ms up and %d down: long is %v, and the way up was clear %v ago", c.up, c.down, p.Long(0), now-at)
		}
	}
}

func TestAProofSaysNothingOfALaterTimeThanItsLastRecheck(t *testing.T) {
	p := &Proof{clear: [...]bool{true, true}, clearAt: [...]time.Duration{time.Second, time.Second}}
	if !p.Long(time.Second) || p.Long(1100*ms) {
		t.Error("it should hold only for times before the recheck")
	}
}
