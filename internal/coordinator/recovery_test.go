package coordinator

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// It is the same at the upgrade from a release that had no roster.
func TestAStayThatFilesIsToldOfThoughTheRosterHasLostIt(t *testing.T) {
	s, r := hookedSite(t, 1)
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: 1})
	must(t, err)
	r.open.Store(true)
	s.within(time.Minute, "its join has not come", func() bool { _, ok := r.has(backend.PartyJoined, "tech", 1); return ok })
	s.stopAll()
	must(t, os.RemoveAll(filepath.Join(s.configs[0].Store.Dir, rosterFolder)))
	s.startAll()
	for _, stay := range []int{2, 1} {
		must(t, s.Deliver(t.Context(), s.addrs, auth.Stub(token, w.Stub), stayOf(token, stay)))
	}
	r.awaitBoth("tech", 1, "filed")
	if _, told := r.has(backend.PartyLeft, "tech", 2); told {
		t.Error("the backend is told of a stay that never was")
	}
}

// Its backend's clock is two minutes ahead, so the token seems to be newer than the roster. The store stays shut.
func TestATokenThatWasDatedAheadStaysRemovedThoughMostDisksAreLost(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "V2b")
	s := newSite(t, 3, time.Hour)
	s.startAll()
	tech := s.token("tech", -2*time.Minute)
	s.putOutAsOf("tech", time.Now().Add(2*time.Minute))
	s.wipeAll()
	s.start(0)
	s.start(1)
	s.admits(0, s.token("clinic", -3*time.Minute))
	s.admitsNobody(0, tech)
}

// Only the roster had them, since the stores were full.
func TestTwoStaysThatCrashedAreMissedThoughEveryCopyOfThemIsLost(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "A5")
	s := newSite(t, 1, time.Hour)
	var full atomic.Bool
	s.sicken(0, func() error { return map[bool]error{true: syscall.ENOSPC}[full.Load()] })()
	s.startAll()
	s.visit()
	full.Store(true)
	s.crash(0)
	s.stopAll()
	full.Store(false)
	must(t, os.RemoveAll(filepath.Join(s.configs[0].Store.Dir, rosterFolder)))
	s.startAll()
	if s.account(0).Reconciled {
		t.Error("the call reconciles without them")
	}
}
