package coordinator

import (
	"testing"
	"time"
)

// Coordinators 3 and 4 were stopped first, and 0 had everything a minute ago.
func TestFarewellsVouchOnlyIfEachOfTheMajorityWorkedWithNoOtherSince(t *testing.T) {
	now := time.Now()
	for name, spoil := range map[string]func(*farewell){
		"":                            func(*farewell) {},
		"one has said nothing":        func(f *farewell) { f.From = 1 },
		"one spoke in an earlier run": func(f *farewell) { f.came = now.Add(-time.Hour) },
		"one has worked with another": func(f *farewell) { f.Quiet[4] = time.Second },
	} {
		var all farewells
		for from := 1; from <= 2; from++ {
			f := farewell{From: from, Quiet: []time.Duration{0, 0, 0, time.Hour, time.Hour}, came: now}
			if from == 2 {
				spoil(&f)
			}
			all.from.Store(f.From, f)
		}
		if all.vouch(0b110, 0, now.Add(-time.Minute)) != (name == "") {
			t.Errorf("%q is judged wrongly", name)
		}
	}
}
