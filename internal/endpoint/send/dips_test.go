package send

import "testing"

func TestOnlyAPathThatKeepsDippingHasItsPictureHeldToASharpOne(t *testing.T) {
	const queue, transit, sharp = 0.3, 0.1, 1400
	var d dips
	for _, step := range []struct {
		what       string
		at, queued float64
		held       bool
	}{
		{"a first dip", 10, queue, false},
		{"more of that dip", 10.5, queue, false},
		{"a short queue", 13, 0.04, false},
		{"a second dip", 13.5, queue, false},
		{"a third dip", 15, queue, true},
		{"some calm seconds", 25, 0, true},
		{"many calm seconds", 31, 0, false},
		{"a dip long after", 40, queue, false},
	} {
		if kbps := d.enough(step.at, step.queued, transit, sharp); kbps > 0 != step.held || step.held && kbps != sharp {
			t.Errorf("after %s, enough is %.0f kbit/s", step.what, kbps)
		}
	}
}
