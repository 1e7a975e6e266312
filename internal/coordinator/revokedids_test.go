package coordinator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/overview"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestANewDiskDoubtsTheRevokedIdsThatNoCoordinatorKnows(t *testing.T) {
	need.Time(t)
	s := newSite(t, 3, time.Hour)
	must(t, os.WriteFile(filepath.Join(filepath.Dir(s.configs[0].Store.Dir), "coordinator", "revoked.txt"), []byte("stloen\nstolen\n"), 0o600))
	doubts := func(id int, ids string) {
		s.within(time.Minute, "the status does not doubt just "+ids, func() bool {
			status, _ := s.Status(t.Context(), s.addrs[id])
			return strings.Contains(strings.Join(status.Troubles, "\n"), "names "+ids)
		})
	}
	s.startAll()
	doubts(2, `["stloen" "stolen"]`)
	must(t, overview.Forget(t.Context(), s.Client, s.addrs[:1], s.operator, []string{"stolen"}))
	s.replaceDisk(2)
	doubts(2, `["stloen"]`)
}

func TestANewCellDoesNotDoubtARevokedIdThatAnotherKnows(t *testing.T) {
	need.TimeOrCI(t)
	first := newSite(t, 1, time.Hour)
	must(t, os.WriteFile(first.keys.Path("revoked.txt"), []byte("stloen\nstolen\n"), 0o600))
	eu := first.addCell("eu", 1)
	unite(first, eu)
	must(t, overview.Forget(t.Context(), first.Client, first.addrs, first.operator, []string{"stolen"}))
	eu.within(time.Minute, "it does not doubt just the slip", func() bool {
		status, _ := eu.Status(t.Context(), eu.addr)
		return strings.Contains(strings.Join(status.Troubles, "\n"), `names ["stloen"]`)
	})
}
