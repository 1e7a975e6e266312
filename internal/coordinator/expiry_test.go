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
		if s.configs[id].Store.Skew <= 0 {
			s.admits(id, s.token("tech", -time.Minute))
			return
		}
		s.within(time.Minute, "one that is ahead is ready, or calls a fresh token expired", func() bool {
			status, _ := s.Status(t.Context(), s.addrs[id])
			_, err := s.Hello(t.Context(), s.addrs[id], s.token("clinic", 0), meet.Hello{})
			return strings.Contains(status.Why, "none outvotes") && !client.Final(err)
		})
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

func TestTwoClocksThatDifferByMinutesRefuseNoFreshTokenForGood(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, 24*time.Hour)
	s.startAll()
	s.stopAll()
	s.configs[0].Store.Skew = -7 * time.Minute
	s.start(0)
	s.start(1)
	for _, addr := range s.addrs[:2] {
		s.within(time.Minute, "/readyz does not tell of the clocks", func() bool {
			status, _ := s.Status(t.Context(), addr)
			return strings.Contains(status.Why, "none outvotes")
		})
	}
	if _, err := s.Hello(t.Context(), s.addr, s.token("tech", 0), meet.Hello{}); client.Final(err) {
		t.Errorf("one that is made by the later clock is told %v", err)
	}
	short, _ := s.keys.OperatorToken("test", time.Now().Add(-7*time.Minute), 5*time.Minute)
	_, joining := s.Hello(t.Context(), s.addrs[1], s.token("tech", 62*time.Minute), meet.Hello{})
	s.addr = s.addrs[1]
	if status, body := s.ask("GET /v1/relays", short, ""); status != http.StatusServiceUnavailable || client.Final(joining) {
		t.Errorf("those that are good by the earlier are told %d %s, and %v", status, body, joining)
	}
}
