package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/need"
)

// The calls have two to four parties and lose up to 15%. After one request in three, either end is cut off for up to 3 s.
func TestARequestForAKeyFrameOutlastsLossAndOutages(t *testing.T) {
	need.Time(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.direct, w.loss = seed%2 == 0, float64(seed%4)/20
			in := w.gather(four[:2+seed%3]...)
			upTo := func(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }
			var keyed bool
			var since int
			in[1].read = func(f frame.Played) {
				if f.From == "a" && f.Kind == event.Video {
					if keyed = keyed || f.Key; keyed {
						since++
					}
				}
			}
			for i := range 10 {
				keyed, since = false, 0
				if in[1].AskForKey("a"); i%3 == 2 {
					w.run(upTo(150 * time.Millisecond))
					in[i%2].off = true
					w.run(upTo(3 * time.Second))
					in[i%2].off = false
				}
				if w.run(2500*time.Millisecond + upTo(tick)); since < 10 {
					t.Errorf("request %d: %d pictures came from a key frame on", i, since)
				}
			}
		})
	}
}
