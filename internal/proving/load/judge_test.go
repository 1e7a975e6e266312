package load

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func TestAGeneratorThatMissedAPulseHidesNoStorm(t *testing.T) {
	for name, c := range map[string]struct {
		after []int64 // what each of four generators sent, if it had a pulse
		met   bool
	}{
		"calm":               {[]int64{110, 110, 110, 110}, true},
		"calm, counted by 2": {[]int64{110, 110}, true},
		"a storm":            {[]int64{190, 190, 190, 190}, false},
		"one counted by 2":   {[]int64{190, 190}, false},
		"nothing counted":    {nil, false},
	} {
		var records record.Memory
		for i := range 4 {
			log := records.Log(fmt.Sprint(PulseFile, i))
			if log.Write(48500*time.Millisecond, record.Pulse{Role: record.Generator, ToRelays: 100}); i < len(c.after) {
				log.Write(53500*time.Millisecond, record.Pulse{Role: record.Generator, ToRelays: c.after[i]})
			}
		}
		j := &judge{w: io.Discard, run: records.Run()}
		if j.storm(scenario.Event{At: 50 * time.Second, Do: scenario.Cut}); (j.missed == nil) != c.met {
			t.Errorf("%s: it missed %q", name, j.missed)
		}
	}
}
