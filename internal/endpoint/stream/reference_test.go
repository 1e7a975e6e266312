package stream

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/egress"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

// A receiver that wakes drops its references, and asks for a key frame. One on another layer can satisfy it before the sender hears of that.
func TestAReferenceThatItsReceiverHasDroppedIsNotLeantOnForEver(t *testing.T) {
	to := flight.Only(0)
	v := Video{Receivers: &Receivers{Reached: to}, Out: new(egress.Scheduler), Prompt: true}
	v.Outlooks[0] = plan.Outlook{Round: 0.1, Transit: 0.05}
	// send delivers every packet of a layer's next frame, and takes the receiver's list.
	send := func(layer int, listed [frame.MaxLayers]body.Layer) frame.Order {
		now := float64(v.Ticks) * plan.Interval
		o := v.Order(now, layer, 300, to, false)
		v.Write(now, time.Duration(now*1e9), []frame.Encoding{{Layer: layer, Key: o.Key, Ref: o.Ref, Data: make([]byte, 1000)}}, 0)
		v.layers[layer].head.sources = nil // so that none is unacknowledged
		v.Report(now, 0, &body.Report{Video: [4]body.Picture{{Layers: listed}}})
		return o
	}
	send(0, [frame.MaxLayers]body.Layer{0: {Newest: 0, Usable: 1}})
	awake := [frame.MaxLayers]body.Layer{1: {Newest: 1, Usable: 1}}
	send(1, awake)
	if o := send(0, awake); o.Key || o.Ref != 0 {
		t.Fatalf("back on its first layer, the order is %+v, want one that leans on frame 0", o)
	}
	if o := send(0, awake); !o.Key {
		t.Errorf("after a whole frame that it could not use, the order is %+v, want a key frame", o)
	}
}
