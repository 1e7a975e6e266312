package coordinator

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// withTwoClocks returns a cluster of which one coordinator is down, and the first is 90 minutes behind.
func withTwoClocks(t *testing.T) *site {
	need.TimeOrCI(t)
	s := newSite(t, 3, 24*time.Hour)
	s.startAll()
	s.stopAll()
	s.configs[0].Store.Skew = -90 * time.Minute
	s.start(0)
	s.start(1)
	s.admits(1, s.token("clinic", -3*time.Minute))
	return s
}

func TestATokenThatHasExpiredByOneOfTwoClocksDoesNotJoin(t *testing.T) {
	s := withTwoClocks(t)
	expired := s.token("tech", 89*time.Minute)
	if _, err := s.Hello(t.Context(), s.addr, expired, meet.Hello{}); err == nil || !strings.Contains(err.Error(), "has expired") {
		t.Errorf("it is told %v", err)
	}
}

func TestTwoClocksThatDifferGoByTheOneThatHasKeptToTheirAgreedDate(t *testing.T) {
	need.TimeOrCI(t)
	t.Run("ahead", func(t *testing.T) { outvotesInTurn(t, 3*time.Hour) })
	t.Run("behind", func(t *testing.T) { outvotesInTurn(t, -3*time.Hour) })
}

// outvotesInTurn restarts two coordinators in turn while the third is down, one of them with a wrong clock.
func outvotesInTurn(t *testing.T, skew time.Duration) {
	s := newSite(t, 3, 24*time.Hour)
	s.startAll()
	s.stop(2)
	restart := func(id int) {
		s.stop(id)
		s.start(id)
		s.admits(id, s.token("tech", -time.Minute))
	}
	restart(0)
	s.configs[1].Store.Skew = skew
	restart(1)
	restart(0) // which learns the agreed date from the wrong one
	for _, addr := range s.addrs[:2] {
		if _, err := s.Hello(t.Context(), addr, s.token("clinic", 2*time.Hour), meet.Hello{}); !client.Final(err) {
			t.Errorf("an expired token is told %v", err)
		}
	}
	if status, body := s.ask("GET /v1/relays", s.operator, ""); status != http.StatusOK {
		t.Errorf("an operator gets %d %s", status, body)
	}
}
