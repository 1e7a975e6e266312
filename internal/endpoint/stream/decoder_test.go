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

func TestAReceiverWithOneDecoderChangesLayersOnlyAtKeyFrames(t *testing.T) {
	for one, want := range map[bool][]int{false: {0, 2}, true: {0, 2, 4, 6}} {
		to := flight.Only(0)
		v := Video{Receivers: &Receivers{Reached: to}, Out: new(egress.Scheduler), Prompt: true}
		v.Outlooks[0], v.OneDecoder[0] = plan.Outlook{Round: 0.1, Transit: 0.05}, one
		var report body.Report
		var keys []int
		for i, layer := range []int{0, 0, 1, 1, 0, 0, 1, 1} {
			now := float64(i) * plan.Interval
			o := v.Order(now, layer, 300, to, false)
			v.Write(now, time.Duration(now*1e9), []frame.Encoding{{Layer: layer, Key: o.Key, Ref: o.Ref, Data: make([]byte, 1000)}}, 0)
			report.Video[0].Layers[layer] = body.Layer{Newest: uint32(i), Usable: 1}
			if v.Report(now, 0, &report); o.Key {
				keys = append(keys, i)
			}
		}
		if !slices.Equal(keys, want) {
			t.Errorf("one decoder: %v; the key frames are %v, want %v", one, keys, want)
		}
	}
}
