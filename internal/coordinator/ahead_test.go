package coordinator

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// The backend's clock is two minutes ahead, and the party has not asked the coordinator that takes the DELETE.
func TestADeleteVoidsTheTokenOfAPartyThatOnlyAnotherCoordinatorKnows(t *testing.T) {
	need.TimeOrCI(t)
	need.FixOrLuck(t, "V2c")
	s := newSite(t, 3, time.Hour)
	s.startAll()
	tech := s.token("tech", -2*time.Minute)
	s.admits(1, tech)
	s.putOut("tech")
	s.keepsOut(1, tech)
}

// It takes the DELETE before it has heard any other clock.
func TestALoneCoordinatorWhoseDateIsAheadLocksNobodyOut(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.operator, _ = s.keys.OperatorToken("test", time.Now(), 48*time.Hour)
	s.configs[0].Store.Skew = 24 * time.Hour
	s.start(0)
	s.awaitAnswer(0)
	if status, _ := s.ask("DELETE /v1/live/c1/tech", s.operator, ""); status != http.StatusServiceUnavailable {
		t.Fatalf("the DELETE gave %d", status)
	}
	s.startAll()
	s.putOut("other") // so that every coordinator has the first too
	s.admits(1, s.token("tech", -time.Minute))
}
