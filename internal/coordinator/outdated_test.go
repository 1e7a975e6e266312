package coordinator

import (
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
}
