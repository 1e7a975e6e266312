package coordinator

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// It was down for a whole rotation. Its tickets would leave each party that it answers first without a relay.
func TestACoordinatorWhoseFleetKeyHasBeenRetiredGivesOutNoTickets(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	dir := filepath.Dir(s.configs[0].Store.Dir)
	for _, step := range []func(string) (auth.Ring, error){auth.Stage, auth.Promote, auth.Retire} {
		_, err := step(dir)
		must(t, err)
	}
	s.configs[0].Keys, _ = auth.Load(dir, auth.Coordinator)
	s.configs[1].Keys, _ = auth.Load(dir, auth.Coordinator)
	for id := range s.configs {
		s.start(id)
	}
	s.awaitReady(s.addrs[:2])
	s.admits(0, s.token("tech", time.Minute))
	s.within(30*time.Second, "it still gives out tickets", func() bool {
		time.Sleep(100 * time.Millisecond)
		_, err := s.Hello(t.Context(), s.addrs[2], s.token("clinic", -time.Minute), meet.Hello{})
		return err != nil
	})
	s.addr = s.addrs[2]
	if status, body := s.ask("GET /healthz", "", ""); status != http.StatusServiceUnavailable {
		t.Errorf("/healthz says %d %s", status, body)
	}
}

func TestACoordinatorWithAnEmptyDiskIsHealthyOnlyOnceItSetsUpCalls(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.configs[0].Store.Bootstrap = false
	s.start(0)
	s.within(time.Minute, "it does not answer", func() bool { _, err := s.Status(t.Context(), s.addr); return err == nil })
	if _, err := s.Hello(t.Context(), s.addr, s.token("tech", 0), meet.Hello{}); err == nil {
		t.Fatal("it sets up calls alone")
	}
	if status, body := s.ask("GET /healthz", "", ""); status != http.StatusServiceUnavailable {
		t.Errorf("alone, /healthz says %d %s", status, body)
	}
	s.stop(0)
	s.configs[0].Store.Bootstrap = true
	s.startAll()
	if status, body := s.ask("GET /healthz", "", ""); status != http.StatusOK {
		t.Errorf("with the others, /healthz says %d %s", status, body)
	}
}
