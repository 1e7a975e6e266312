package coordinator

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// Each is two webhooks, and a stay in the store. The Hellos go to each coordinator in turn, slowly enough for its own limit.
func TestOneTokenJoinsOnlySoOftenWhicheverCoordinatorsItAsks(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	token, began, joins := s.token("tech", 0), time.Now(), 0
	var last meet.Welcome
	for h := (meet.Hello{Stay: 1, Place: []byte("no place")}); ; h.Stay++ {
		w, err := s.Hello(t.Context(), s.addrs[h.Stay%3], token, h)
		if refused, ok := errors.AsType[*client.Error](err); ok && refused.Status == http.StatusTooManyRequests && refused.RetryAfterMs > 1000 {
			break
		} else if w.Place == nil {
			h.Stay--
			time.Sleep(50 * time.Millisecond)
			continue
		}
		if joins, last, h.Replaces = joins+1, w, w.Version; joins > cell.JoinsAtOnce+int(time.Since(began)/cell.JoinEvery)+len(s.addrs) {
			t.Fatalf("it has joined %d times in %v", joins, time.Since(began))
		}
	}
	if _, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Stay: uint64(joins), Place: last.Place}); err != nil || joins < cell.JoinsAtOnce {
		t.Errorf("after %d joins, the stay that has the place is told: %v", joins, err)
	}
	s.admits(0, s.token("clinic", 0))
}
