package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func (s *site) longToken(party string, age time.Duration) string {
	token, err := s.keys.JoinToken("c1", party, time.Now().Add(-age), 24*time.Hour)
	must(s.t, err)
	return token
}

// The removal is made two hours ago, by the coordinators' clocks.
func TestARemovedTokenStaysOutThoughTheRosterIsLostAndTokensLiveLonger(t *testing.T) {
	need.TimeOrCI(t)
	const ago = 2 * time.Hour
	s := newSite(t, 1, 24*time.Hour)
	s.configs[0].TokenLife, s.configs[0].Store.Skew = time.Minute, -ago
	s.operator, _ = s.keys.OperatorToken("test", time.Now().Add(-ago), 2*ago)
	s.startAll()
	removed := s.longToken("tech", ago+time.Second)
	s.putOutAsOf("tech", time.Now().Add(-ago))
	s.stopAll()
	s.configs[0].TokenLife, s.configs[0].Store.Skew = 0, 0
	s.loseRoster()
	if w, err := s.greet(t.Context(), s.addr, removed, meet.Hello{}); !client.Final(err) && w.Refused == "" {
		t.Errorf("it has a place: %v, and is told %v", w.Place != nil, err)
	}
	s.admits(0, s.longToken("clinic", ago/2))
}

func TestAStayThatCanNeverComeBackIsToldThatItsNameHasGone(t *testing.T) {
	need.TimeOrCI(t)
	const ago = 2 * time.Hour
	s := newSite(t, 1, 24*time.Hour)
	s.configs[0].TokenLife, s.configs[0].Store.Skew = 30*time.Minute, -ago
	s.startAll()
	old := s.longToken("tech", ago)
	first, err := s.greet(t.Context(), s.addr, old, meet.Hello{Stay: 1, Device: []byte("phone")})
	must(t, err)
	s.stopAll()
	s.configs[0].Store.Skew = 0
	s.startAll()
	s.admits(0, s.token("tech", 0))
	if w, err := s.greet(t.Context(), s.addr, old, meet.Hello{Stay: 1, Device: []byte("phone"), Place: first.Place}); w.Refused != meet.Replaced {
		t.Errorf("it is told %q, %v", string(w.Refused), err)
	}
}
