package stream

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/egress"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

// Only the key frame is acknowledged. Over TLS the next is then behind a resend of TCP's, and so is all that leans on it.
func TestOverTLSNoFrameLeansOnOneThatIsOverdue(t *testing.T) {
	const round = 0.1
	to := flight.Only(0)
	v := Video{Receivers: &Receivers{Reached: to}, Out: new(egress.Scheduler), Prompt: true}
	v.Outlooks[0] = plan.Outlook{TLS: true, Round: round, Transit: round / 2}
	for number := uint32(0); ; number++ {
		now := float64(number) * plan.Interval
		o := v.Order(now, 0, 300, to, false)
		if now-plan.Interval > round+overdue {
			if o.Key || o.Ref != 0 {
				t.Errorf("after %.2f s the order is %+v, want one that leans on frame 0", now, o)
			}
			return
		}
		v.Write(now, time.Duration(now*1e9), []frame.Encoding{{Key: o.Key, Ref: o.Ref, Data: make([]byte, 1000)}}, 0)
		v.Report(now, 0, &body.Report{Video: [4]body.Picture{{Layers: [frame.MaxLayers]body.Layer{{Newest: 0, Usable: 1}}}}})
	}
}

// The encoder is far over every order, and only the key frame is acknowledged. If the rest are lost, nothing else can be leant on.
func TestBulkyFramesOnTheirWayDoNotPushOutTheReferenceThatHasArrived(t *testing.T) {
	to := flight.Only(0)
	v := Video{Receivers: &Receivers{Reached: to}, Out: new(egress.Scheduler), Prompt: true}
	v.Outlooks[0] = plan.Outlook{Round: 0.6, Transit: 0.3}
	for number := range uint32(2 * frame.MaxReferences) {
		now := float64(number) * plan.Interval
		o := v.Order(now, 0, 30, to, false)
		if !slices.Contains(o.Keep, 0) {
			t.Fatalf("order %d is %+v, want one that keeps frame 0", number, o)
		}
		v.Write(now, time.Duration(now*1e9), []frame.Encoding{{Key: o.Key, Ref: o.Ref, Data: make([]byte, 8000)}}, 0)
		v.Report(now, 0, &body.Report{Video: [4]body.Picture{{Layers: [frame.MaxLayers]body.Layer{{Newest: 0, Usable: 1}}}}})
	}
}
