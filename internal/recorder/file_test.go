//go:build unix

package recorder

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFileWhoseNameIsTakenNeitherRemovesItsSuccessorNorIsLost(t *testing.T) {
	name := filepath.Join(t.TempDir(), "visit.mkv")
	start := func(content string) File {
		os.Remove(name)
		f, err := Create(name)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.Close() })
		f.WriteAt([]byte(content), 0)
		return f
	}
	find := func(f File, content string, byName bool) {
		t.Helper()
		where, err := f.Find()
		if got, _ := os.ReadFile(where); string(got) != content || (where == name) != byName {
			t.Errorf("%s has %q, want %q: %v", where, got, content, err)
		}
	}
	empty, first, second := start(""), start("first"), start("second")
	if empty.Discard(); !second.named() {
		t.Error("an empty recording took its successor with it")
	}
	find(first, "first", false)
	os.Remove(name)
	find(second, "second", true)
}
