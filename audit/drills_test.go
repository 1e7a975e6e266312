//go:build linux

package main

import (
	"os/exec"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

// CI runs no drill, so nothing else would miss a file that they share.
func TestTheDrillsRigLoads(t *testing.T) {
	load := exec.Command(need.Program(t, "python3"), "-B", "-c", "import servers")
	load.Dir = "drills"
	if out, err := load.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
