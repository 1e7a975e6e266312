package endpoint_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/need"
)

// Each party sends a file as fast as Send takes it, from when it has met another. Dialling together makes some change slots.
func TestEveryMessageThatSendTookOutlastsAChangeOfSlots(t *testing.T) {
	need.Time(t)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			var in []*device
			for _, party := range four {
				in = append(in, w.dial(party, party+"'s"))
			}
			const pieces = 30
			var sent [4]uint32
			for range 1000 {
				for i, d := range in {
					for piece := make([]byte, endpoint.MaxMessage); len(eventsOf[event.Peer](d)) > 0 && sent[i] < pieces; sent[i]++ {
						if binary.BigEndian.PutUint32(piece, sent[i]); d.Send(w.now(), piece) != nil {
							break
						}
					}
				}
				w.run(20 * time.Millisecond)
			}
			for _, d := range in {
				next := map[string]uint32{}
				for _, m := range eventsOf[event.Message](d) {
					n := binary.BigEndian.Uint32(m.Data)
					if due, begun := next[m.From]; begun && n != due {
						t.Errorf("%s got piece %d from %s where %d was due", d.label, n, m.From, due)
					}
					next[m.From] = n + 1
				}
				for from, n := range next {
					if n != pieces {
						t.Errorf("%s got nothing from %s after piece %d of %d", d.label, from, n, pieces)
					}
				}
			}
		})
	}
}
