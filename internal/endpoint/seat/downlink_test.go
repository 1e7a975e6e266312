package seat

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestAProbeReportsTheHolesInItsRelaysCount(t *testing.T) {
	k, now := new(Link), time.Hour
	for n := range uint16(300) { // across a wrap, with pairs swapped, some twice, and one in five lost
		if count := (3900 + n) ^ 1; count%5 != 0 {
			k.Took(now, count%(1<<wire.StampCountBits))
			k.Took(now, count%(1<<wire.StampCountBits))
		}
		if n == 100 && k.downlink.loss(now).Known {
			t.Error("it reports on packets from before the first")
		}
	}
	if got := k.downlink.loss(now); got != (wire.Loss{Known: true, Percent: 20}) {
		t.Errorf("it reports %+v", got)
	}
	if k.downlink.loss(now + time.Second).Known {
		t.Error("it reports on Media that has stopped")
	}
}
