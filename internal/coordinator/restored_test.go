package coordinator

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

func TestTheRestoreOfABackupFromBeforeAnyRosterIsToldOf(t *testing.T) {
	s, r := hookedSite(t, 1)
	r.open.Store(true)
	var backup bytes.Buffer
	_, err := reports.Found(t.TempDir(), 1, func(a *archive.Archive) error { return errors.Join(a.Found(1, 1), a.Export(&backup)) })
	must(t, err)
	s.wipeAll()
	_, err = reports.Restore(s.configs[0].Store.Dir, 1, &backup)
	must(t, err)
	s.startAll()
	s.within(time.Minute, "no events.lost has come", func() bool { return r.lost.Load() != nil })
}
