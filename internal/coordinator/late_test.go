package coordinator

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The backend gave up on it, repeated it elsewhere, and has since made tokens for the room's next visit.
func TestADeleteThatComesLateVoidsNoTokenFromAfterItsSecond(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	last, asked, next := s.token("tech", time.Minute), time.Now().Add(-30*time.Second), s.token("tech", 0)
	s.admits(0, next)
	s.putOutAsOf("tech", asked)
	s.keepsOut(0, last)
	s.admits(0, next)
	if status, _ := s.ask("DELETE /v1/live/c1?as_of=soon", s.operator, ""); status != http.StatusBadRequest {
		t.Errorf("one that names no second gave %d", status)
	}
}

// The backend's clock is ahead. A repeat that was dated later than the first asking would name another visit.
func TestEveryAskingOfADeleteHasTheSecondThatItNames(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	s.putOutAsOf("tech", time.Now().Add(2*time.Minute))
	s.keepsOut(0, s.token("tech", -time.Minute))
	if status, _ := s.ask(fmt.Sprint("DELETE /v1/live/c1?as_of=", time.Now().Add(time.Hour).Unix()), s.operator, ""); status != http.StatusBadRequest {
		t.Errorf("one from an hour ahead gave %d", status)
	}
}

// It may have been sent before the token was made, and held up by a proxy.
func TestADeleteThatNamesNoSecondIsRefusedAndVoidsNothing(t *testing.T) {
	f := start(t, 1)
	token := f.token("tech", 0)
	for _, what := range []string{"c1", "c1/tech"} {
		if status, body := f.ask("DELETE /v1/live/"+what, f.operator, ""); status != http.StatusBadRequest || !strings.Contains(body, "add ?as_of=") {
			t.Errorf("it gave %d %s", status, body)
		}
	}
	if w, err := f.Hello(t.Context(), f.addr, token, meet.Hello{}); w.Place == nil {
		t.Errorf("the next visit got %+v, %v", w, err)
	}
}

// The third coordinator is down, so neither of the two can tell which clock is wrong.
func TestOneOfTwoClocksThatIsAheadLocksNobodyOut(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.stopAll()
	s.operator, _ = s.keys.OperatorToken("test", time.Now(), 48*time.Hour) // good by both clocks
	s.configs[1].Store.Skew = 24 * time.Hour
	s.start(0)
	s.start(1)
	s.awaitAnswer(0)
	s.within(time.Minute, "it does not hear the other's clock", func() bool {
		_, body := s.ask(deleting("c1/tech", time.Now()), s.operator, "")
		time.Sleep(100 * time.Millisecond)
		return !strings.Contains(body, "clocks")
	})
	s.startAll()
	s.admits(0, s.token("tech", -time.Minute))
}

// It cannot tell whether as_of is too far ahead before it has heard any other clock.
func TestALoneCoordinatorWhoseDateIsAheadLocksNobodyOut(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.operator, _ = s.keys.OperatorToken("test", time.Now(), 48*time.Hour)
	s.configs[0].Store.Skew = 24 * time.Hour
	s.start(0)
	s.awaitAnswer(0)
	if status, _ := s.ask(deleting("c1/tech", time.Now().Add(24*time.Hour)), s.operator, ""); status != http.StatusServiceUnavailable {
		t.Fatalf("the DELETE gave %d", status)
	}
	s.startAll()
	s.admits(1, s.token("tech", -time.Minute))
}
