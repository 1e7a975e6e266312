package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// oldestToken is how long after it was made a token can still join. Its ticket lasts a day longer.
	oldestToken = meet.RemovalLife - 24*time.Hour
	// mostRemovals take about 400 MB. Past that, only an operator may add one.
	mostRemovals = 1_000_000
	// reachPatience is how long a removal waits to be in force at every coordinator: several round trips across an ocean.
	reachPatience = time.Second
	// readEvery is how often the store is asked for its new removals, and forgetEvery how often the desk looks through all of its own.
	readEvery, forgetEvery = 20 * time.Millisecond, time.Minute
	// caughtUpFile is in a coordinator's folder once it has had all the removals. Without it, the disk is as good as empty.
	caughtUpFile = "caught-up"
)

// remove puts a party out of a call, or with none named ends the call. Neither need have begun.
func (s *server) remove(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	removal := meet.Removal{Call: r.PathValue("call"), Party: r.PathValue("party"), At: s.store.Dates().Latest.Unix()}
	err := report.CheckName("call", removal.Call)
	if removal.Party != "" {
		err = errors.Join(err, report.CheckName("party", removal.Party))
	}
	if err != nil {
		return nil, malformed(err)
	}
	if refused := s.chargeRemoval(requestOf(r).who); refused != nil {
		return nil, refused
	}
	// The backend's clock may be ahead of ours.
	removal.At = max(removal.At, requestOf(r).who.Issued.Unix())
	for _, p := range s.lobby.liveCall(removal.Call).Parties {
		if removal.Party == "" || removal.Party == p.Name {
			removal.At = max(removal.At, p.Issued)
		}
	}
	removal.Until = removal.At + seconds(meet.RemovalLife)
	ctx, cancel := context.WithTimeout(r.Context(), reachPatience)
	defer cancel()
	seq := s.removals.Add(removal)
	if err := s.store.Remove(r.Context(), removal); err != nil {
		return nil, unavailable(fmt.Errorf("it is in force here, but may not outlast this coordinator: %w", err))
	}
	// One that is cut off goes on setting up calls, and cannot be told from one that is down.
	if unreached := s.removals.Await(ctx, seq, s.others()); len(unreached) > 0 {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusAccepted)
		json.NewEncoder(w).Encode(backend.Removal{Unreached: unreached})
		return nil, nil
	}
	w.WriteHeader(http.StatusNoContent)
	return nil, nil
}

// chargeRemoval counts all backends as one, since one key can sign in any name.
func (s *server) chargeRemoval(who auth.Claims) *refusal {
	if who.Scope != backend.Operator && s.removals.Len() >= mostRemovals {
		return tooMany(time.Hour, "too many removals are being kept")
	}
	if wait := s.limits.removing.Wait(s.lobby.steady(), who.Scope); wait > 0 {
		return tooMany(wait, "too many removals at once")
	}
	s.limits.removing.Spend(s.lobby.steady(), who.Scope)
	return nil
}

// followStored takes the store's removals as they come, and forgets those that have expired.
func (s *server) followStored(ctx context.Context, stored *reports.RemovalReader) {
	for swept := time.Now(); wait.For(ctx, readEvery); {
		date := s.store.Dates().Earliest.Unix()
		s.removals.Forget(date)
		if s.takeRemovals(stored.Read()); time.Since(swept) > forgetEvery {
			swept = time.Now()
			s.lobby.forgetRemovals(date)
		}
	}
}

// takeRemovals puts some in force. A coordinator cannot tell that its disk is old, so it doubts the tokens from
// before its start until it has all that the store has, or all that another coordinator has which is past its own doubts.
func (s *server) takeRemovals(some []meet.Removal, complete bool) {
	if s.removals.Add(some...); complete && s.lobby.stopDoubting() {
		s.removals.MarkComplete()
	}
}

// markCaughtUp is on its own, since the disk may hang. If the file is lost, that only costs a wait.
func (l *lobby) markCaughtUp(ctx context.Context, path string) {
	for pause := readEvery; wait.For(ctx, pause); {
		l.mu.Lock()
		novice := l.novice
		l.mu.Unlock()
		if novice {
			continue
		} else if os.WriteFile(path, nil, 0o600) == nil {
			return
		}
		pause = time.Second
	}
}
