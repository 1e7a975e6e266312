package coordinator

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestADataFolderThatWasMadeOpenShowsNothingToOtherUsers(t *testing.T) {
	s := newSite(t, 1, time.Hour)
	dir := s.configs[0].Store.Dir
	must(t, errors.Join(os.Mkdir(dir, 0o755), os.Chmod(dir, 0o755)))
	s.startAll()
	s.stopAll()
	entries, err := os.ReadDir(dir)
	must(t, err)
	for _, e := range entries {
		if info, _ := e.Info(); e.IsDir() && info.Mode()&0o007 != 0 {
			t.Errorf("%s has mode %v", e.Name(), info.Mode())
		}
	}
}
