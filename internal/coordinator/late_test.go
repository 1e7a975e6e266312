package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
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
	s.putOut(fmt.Sprint("tech?as_of=", asked.Unix()))
	s.keepsOut(0, last)
	s.admits(0, next)
	if status, _ := s.ask("DELETE /v1/live/c1?as_of=soon", s.operator, ""); status != http.StatusBadRequest {
		t.Errorf("one that names no second gave %d", status)
	}
}

// It names no second, but its connection's end comes just behind it. This server has nothing to remove with.
func TestADeleteWhoseClientHasGoneIsNotCarriedOut(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	leave()
	r := httptest.NewRequestWithContext(ctx, "DELETE", "/v1/live/c1", nil)
	r.SetPathValue("call", "c1")
	if _, refused := new(server).remove(httptest.NewRecorder(), r); refused == nil {
		t.Error("it was not refused")
	}
}

// The backend's clock is ahead. A repeat that was dated later than the first asking would name another visit.
func TestEveryAskingOfADeleteHasTheSecondThatItNames(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	s.putOut(fmt.Sprint("tech?as_of=", time.Now().Add(2*time.Minute).Unix()))
	s.keepsOut(0, s.token("tech", -time.Minute))
	if status, _ := s.ask(fmt.Sprint("DELETE /v1/live/c1?as_of=", time.Now().Add(time.Hour).Unix()), s.operator, ""); status != http.StatusBadRequest {
		t.Errorf("one from an hour ahead gave %d", status)
	}
}

// It names no second, was sent before the token was made, and a proxy held it up. To refuse it would pass.
func TestALateDeleteThatNamesNoSecondVoidsNoLaterToken(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "G20")
	s := newSite(t, 1, time.Hour)
	s.startAll()
	next := s.token("tech", 0)
	s.admits(0, next)
	s.within(time.Minute, "it is neither carried out nor refused", func() bool {
		status, _ := s.ask("DELETE /v1/live/c1", s.operator, "")
		return status == http.StatusNoContent || status == http.StatusBadRequest
	})
	if w, _ := s.Hello(t.Context(), s.addrs[0], next, meet.Hello{}); w.Refused == meet.CallEnded {
		t.Error("the next visit is ended")
	}
}
