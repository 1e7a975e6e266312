package server

import (
	"path/filepath"
	"testing"
)

func TestARelaysFolderTellsARestartFromAFirstStart(t *testing.T) {
	dir := t.TempDir()
	if first, second := ranBefore(dir, "a"), ranBefore(dir, "a"); first || !second {
		t.Errorf("it took its first start for a restart: %v, and its second: %v", first, second)
	}
	if !ranBefore(filepath.Join(dir, "unwritable"), "a") {
		t.Error("it could leave no mark, and still takes this for its first start")
	}
}
