package coordinator

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/proving/need"
)

// No call reconciles while the roster lists a party of it. So here the call is ended first, and only a record of its stays can tell of them.

func TestTwoStaysThatCrashedAreMissedOnceTheRosterHasForgottenThem(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	s.crash(1)
	s.putOut("")
	s.lacks(0, "once the call is ended")
	for id := range s.addrs {
		s.replaceDisk(id)
	}
	s.lacks(1, "with new disks")
	s.stopAll()
	for _, c := range s.configs {
		must(t, os.RemoveAll(filepath.Join(c.Store.Dir, cell.Folder)))
	}
	s.startAll()
	s.lacks(2, "with a new roster")
}

// The stores are full from before the stays begin until after the call is ended, and the coordinator that gave the places loses its disk.
func TestTwoStaysThatCrashedAreMissedThoughTheyEndedWhileTheStoreWasShut(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	var full atomic.Bool
	for id := range s.addrs {
		s.sicken(id, func() error { return map[bool]error{true: syscall.ENOSPC}[full.Load()] })()
	}
	s.startAll()
	s.visit()
	full.Store(true)
	s.crash(0)
	s.within(time.Minute, "the call is still listed", func() bool {
		s.ask(deleting("c1", time.Now()), s.operator, "") // which is in force, though it cannot be stored
		status, _ := s.ask("GET /v1/live/c1", s.operator, "")
		return status == http.StatusNotFound
	})
	s.stopAll()
	full.Store(false)
	s.replaceDisk(0)
	s.lacks(1, "once the store is back")
}
