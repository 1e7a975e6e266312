package route

import (
	"testing"
	"time"
)

func TestAStandbyThatWakesDoesNotMakeTheHomeLookWorse(t *testing.T) {
	const usual = 30 * time.Millisecond
	var l lag
	home := &relay{}
	for _, standby := range []time.Duration{2 * time.Second, time.Second, usual, usual} {
		if l.sample(home, usual, standby); l.jumps > 0 {
			t.Fatalf("a standby's trip of %v counts against the home", standby)
		}
	}
	if l.sample(home, usual+2*jump, usual); l.jumps != 1 {
		t.Error("the home's own jump went unseen")
	}
}
