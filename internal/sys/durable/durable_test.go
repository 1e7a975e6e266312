package durable

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestASlowWriterDoesNotReplaceWhatALaterOneWrote(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, later := range []string{"where there was none", "over another"} {
		err := Replace(path, func(*os.File) error { return WriteFile(path, []byte(later)) })
		if got, _ := os.ReadFile(path); err == nil || string(got) != later {
			t.Errorf("%s: it has %q, and the first was told %v", later, got, err)
		}
	}
}

func TestAWriterThatIsKilledWouldLeaveNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs files with no name")
	}
	dir := t.TempDir()
	err := Replace(filepath.Join(dir, "file"), func(f *os.File) error {
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("it would leave %v", left)
		}
		_, err := f.WriteString("whole")
		return err
	})
	if got, _ := os.ReadFile(filepath.Join(dir, "file")); err != nil || string(got) != "whole" {
		t.Errorf("%q, %v", got, err)
	}
}
