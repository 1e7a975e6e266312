//go:build linux

package main

import (
	"os/exec"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

func TestEachCheckCatchesItsSpoiledRecord(t *testing.T) {
	need.Time(t)
	python(t, "check/check_test.py")
}

func TestAPlayPassesOnlyWithItsExpectedBreaches(t *testing.T) {
	python(t, "check/expect_test.py")
}

func python(t *testing.T, script string) {
	if out, err := exec.Command(need.Program(t, "python3"), "-B", script).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
