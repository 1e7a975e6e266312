package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// oldestToken is how long after it was made a token can still join. Its ticket lasts a day longer.
	oldestToken = meet.RemovalLife - 24*time.Hour
	// mostRemovals take about 400 MB. Past that, only an operator may add one.
	mostRemovals = 1_000_000
	// reachPatience is how long a removal waits to be in force at every coordinator: several round trips across an ocean.
	reachPatience = time.Second
	// undated stands for a DELETE that names no second, and so is dated as it arrives. If it is late, it would end the call's next visit.
	// So it first waits goneWithin, for the end of a connection that its client gave up on, which comes just behind it.
	undated, goneWithin = math.MaxInt64, 50 * time.Millisecond
	// mostAhead is how far a backend's clock may be ahead, as for its tokens.
	mostAhead = 5 * time.Minute
	// readEvery is how often the store is asked for its new removals, and forgetEvery how often the desk looks through all of its own.
	readEvery, forgetEvery = 20 * time.Millisecond, time.Minute
	// caughtUpFile is in a coordinator's folder once it has had all the removals. Without it, the disk is as good as empty.
	caughtUpFile = "caught-up"
)

// remove puts a party out of a call, or with none named ends the call. Neither need have begun.
func (s *server) remove(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	removal := meet.Removal{Call: r.PathValue("call"), Party: r.PathValue("party")}
	err := report.CheckName("call", removal.Call)
	if removal.Party != "" {
		err = errors.Join(err, report.CheckName("party", removal.Party))
	}
	asOf, badSecond := secondOf(r)
	if err = errors.Join(err, badSecond); err != nil {
		return nil, malformed(err)
	}
	if asOf == undated && (!wait.For(r.Context(), goneWithin) || r.Context().Err() != nil) {
		return nil, unavailable(r.Context().Err())
	}
	if refused := s.chargeRemoval(requestOf(r).who); refused != nil {
		return nil, refused
	}
	// The backend's clock may be ahead of ours.
	removal.At = requestOf(r).who.Issued.Unix()
	removal = covering(removal, asOf, s.lobby.withRemovals(removal.Call))
	dates := s.store.Dates()
	if dates.Clocks <= len(s.peers)/2 { // ours may be ahead, and would shut the name out until then
		s.removals.Add(removal)
		return nil, unavailable(errors.New("the parties that this coordinator knows of are out, but it has yet to hear the others' clocks"))
	}
	if asOf == undated {
		removal.At = max(removal.At, dates.Latest.Unix())
	} else if removal.At = asOf; asOf > dates.Latest.Add(mostAhead).Unix() {
		return nil, malformed(errors.New("as_of is too far in the future"))
	}
	ctx, cancel := context.WithTimeout(r.Context(), reachPatience)
	defer cancel()
	var seq uint64
	enact := func(removal meet.Removal) error {
		seq = s.removals.Add(removal)
		return s.store.Remove(r.Context(), removal)
	}
	removal = covering(removal, asOf)
	err = enact(removal)
	var answers map[int]liveAnswer
	if err == nil {
		var theirs []desk.LiveCall
		asking, cancel := context.WithTimeout(r.Context(), reachPatience*3/4)
		defer cancel()
		answers = askEach[liveAnswer](asking, s, "live", liveQuery{Calls: []string{removal.Call}, Removals: true})
		for _, a := range answers {
			theirs = append(theirs, a.Calls...)
		}
		if wider := covering(removal, asOf, theirs...); wider != removal {
			err = enact(wider)
		}
	}
	if err != nil {
		return nil, unavailable(fmt.Errorf("it is in force here, but may not outlast this coordinator: %w", err))
	}
	// One that is cut off goes on setting up calls, and cannot be told from one that is down.
	behind := s.removals.Await(ctx, seq, s.others())
	// One that has not said which tokens it knows may know of one that the removal does not cover.
	unreached := slices.DeleteFunc(s.others(), func(id int) bool {
		_, answered := answers[id]
		return answered && !slices.Contains(behind, id)
	})
	if len(unreached) > 0 {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusAccepted)
		json.NewEncoder(w).Encode(backend.Removal{Unreached: unreached})
		return nil, nil
	}
	w.WriteHeader(http.StatusNoContent)
	return nil, nil
}

// secondOf returns the second up to which a DELETE asks for tokens to be voided.
func secondOf(r *http.Request) (int64, error) {
	query := r.URL.Query()
	if !query.Has("as_of") {
		return undated, nil
	}
	second, err := strconv.ParseUint(query.Get("as_of"), 10, 32)
	if err != nil {
		return 0, errors.New("as_of must be a time in whole Unix seconds")
	}
	return int64(second), nil
}

// covering returns a removal that voids the tokens of its parties that some desks know of, however far ahead those are dated, but none from after asOf.
func covering(r meet.Removal, asOf int64, known ...desk.LiveCall) meet.Removal {
	for _, call := range known {
		for _, p := range call.Parties {
			if r.Party == "" || r.Party == p.Name {
				r.At = max(r.At, p.Issued)
			}
		}
		// An earlier asking may have put those parties out, and then have failed to be stored.
		for _, earlier := range call.Removals {
			if earlier.Party == "" || earlier.Party == r.Party {
				r.At = max(r.At, earlier.At)
			}
		}
	}
	r.At = min(r.At, asOf)
	r.Until = r.At + seconds(meet.RemovalLife)
	return r
}

// chargeRemoval counts all backends as one, since one key can sign in any name.
// What was removed before a key was revoked may be its thief's doing, and is not held against the next.
func (s *server) chargeRemoval(who auth.Claims) *refusal {
	if wait := s.limits.removing.Wait(s.lobby.steady(), who.Scope); wait > 0 {
		return tooMany(wait, "too many removals at once")
	}
	s.limits.removing.Spend(s.lobby.steady(), who.Scope)
	if who.Scope != backend.Operator && s.removals.Has(mostRemovals, s.revokedAt.Load()) {
		return tooMany(time.Hour, "too many removals are being kept")
	}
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

// markCaughtUp is on its own, since the disk may hang. If the file cannot be written, that only costs a wait after a restart.
func (s *server) markCaughtUp(ctx context.Context, path string) {
	for pause := readEvery; wait.For(ctx, pause); {
		if s.lobby.isNovice() {
			continue
		}
		err := durable.WriteFile(path, nil)
		if s.unmarked.Store(false); err == nil {
			return
		}
		pause = time.Second
	}
}

func (l *lobby) isNovice() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.novice
}

// noviceUnready keeps a coordinator with a new disk from seeming ready in the moment before it sets up calls.
func (s *server) noviceUnready() error {
	if s.unmarked.Load() {
		return errDoubted
	}
	return nil
}
