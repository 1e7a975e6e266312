package coordinator

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// watch holds a party's request until its call has a removal that it has not been told of. It changes nothing at the desk.
// The place is proof enough, whatever has become of the token.
func (s *server) watch(r *http.Request, who desk.Caller, h meet.Hello) (any, *refusal) {
	call := desk.Caller{Call: who.Call}
	held := s.lobby.hold(call) // first, lest a removal come between
	defer s.lobby.leave(call, held)
	w, ok := s.lobby.removals(who, h)
	if !ok {
		return nil, refuse(http.StatusUnauthorized, "token_forged", "a watch needs a place")
	} else if refused := s.admit(r, auth.Claims{Call: who.Call, Party: who.Party, Issued: time.Unix(0, int64(who.Issued))}); refused != nil {
		return nil, refused
	}
	forgotten := s.forgotten(r.Context(), h.Met)
	if w.Revoked = slices.Concat(w.Revoked, forgotten); s.offerWatch(w).Watch == h.Watch {
		select {
		case <-held.woken:
		case <-time.After(meet.MaxWait):
		case <-r.Context().Done():
		case <-s.stopping:
		}
		w, _ = s.lobby.removals(who, h)
		w.Revoked = slices.Concat(w.Revoked, forgotten)
	}
	return s.offerWatch(w), nil
}

// offerWatch lets the party that gets a Welcome watch for what follows, if there is room.
func (s *server) offerWatch(w meet.Welcome) meet.Welcome {
	if w.Refused != meet.Removed && w.Refused != meet.CallEnded && s.door.roomy() {
		w.Watch = crc32.ChecksumIEEE(fmt.Append(nil, w.Removals, w.Revoked)) | 1
	}
	return w
}

func (l *lobby) hold(who desk.Caller) *hold {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.await(place{who.Call, who.Party})
}

// waiting counts the parties whose Hello is being held, without those that only watch. It needs the lock.
func (l *lobby) waiting() (n int) {
	for p := range l.held {
		if p.party != "" {
			n++
		}
	}
	return n
}
