package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/usage"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Over TCP, to acknowledge a full picture takes more than the least limit. The first word of that limit is lost.
func TestALimitIsToldThoughAcknowledgementsTakeAllOfIt(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("capped", "b")
	in[1].size = func(o frame.Order) int { return int(o.Kbps * 125 / 30) }
	bytes := 0
	w.tap = func(from *device, d wire.Datagram) {
		if from == in[1] {
			bytes += len(d.Data)
			in[0].CountTCP(usage.TCP{CheckBytes: int64(len(d.Data) / 4)})
		}
	}
	w.run(10 * time.Second)
	in[0].mute = true
	in[0].SetLimits(endpoint.Limits{SendKbps: 100, ReceiveKbps: 100})
	w.run(300 * time.Millisecond)
	in[0].mute = false
	w.run(1500 * time.Millisecond)
	bytes = 0
	if w.run(2 * time.Second); bytes/250 > 105 {
		t.Errorf("it is still sent %d kbit/s", bytes/250)
	}
}
