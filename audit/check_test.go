//go:build linux

package main

import (
	"os/exec"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

func TestEachCheckCatchesItsSpoiledRecord(t *testing.T) {
	need.Time(t)
	if out, err := exec.Command(need.Program(t, "python3"), "-B", "check/check_test.py").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
