package cpu

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestTheftIsAShareOfTheTimeSinceTheLastLook(t *testing.T) {
	var theft Theft
	for i, step := range []struct {
		stat procfs.CPUStat
		want float64
	}{{procfs.CPUStat{User: 10, Steal: 90}, 0}, {procfs.CPUStat{User: 11, Idle: 1, Steal: 92}, 0.5}, {procfs.CPUStat{User: 11, Idle: 1, Steal: 92}, 0}, {procfs.CPUStat{User: 1}, 0}} {
		if got := theft.follow(step.stat); got != step.want {
			t.Errorf("look %d gives %v, want %v", i, got, step.want)
		}
	}
}
