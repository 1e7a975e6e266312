package coordinator

import (
	"strings"
	"testing"
	"time"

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
