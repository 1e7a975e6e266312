package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/removals"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	removalsFile = "removals.jsonl"
	// oldestToken is how long after it was made a token can still join. A removal is kept a day longer.
	oldestToken = 30 * 24 * time.Hour
	// mostRemovals take about 400 MB. Past that, only an operator may add one.
	mostRemovals = 1_000_000
	// copyPatience is how long a removal waits to be on a majority's disks.
	copyPatience = 2 * time.Second
	// followFor is how long a coordinator's request for another's removals is held, and followAgain the pause after one fails.
	followFor, followAgain = 5 * time.Second, 200 * time.Millisecond
)

// remove puts a party out of a call, or with none named ends the call. Neither need have begun.
func (s *server) remove(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	removal := meet.Removal{Call: r.PathValue("call"), Party: r.PathValue("party"), At: time.Now().Unix()}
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
	// The backend's clock may be ahead of this one.
	removal.At = max(removal.At, requestOf(r).who.Issued.Unix())
	for _, p := range s.lobby.liveCall(removal.Call).Parties {
		if removal.Party == "" || removal.Party == p.Name {
			removal.At = max(removal.At, p.Issued)
		}
	}
	removal.Until = removal.At + int64((oldestToken + 24*time.Hour).Seconds())
	ctx, cancel := context.WithTimeout(r.Context(), copyPatience)
	defer cancel()
	seq, err := s.removals.Add(removal)
	if err == nil && !s.removals.Await(ctx, seq, len(s.peers)/2) {
		err = errors.New("a majority of the coordinators did not answer in time")
	}
	if err != nil {
		return nil, unavailable(fmt.Errorf("it is in force here, but may not outlast this coordinator: %w", err))
	}
	w.WriteHeader(http.StatusNoContent)
	return nil, nil
}

// chargeRemoval counts all backends as one, since one key can sign in any name.
func (s *server) chargeRemoval(who auth.Claims) *refusal {
	if who.Scope != backend.Operator && s.removals.Len() >= mostRemovals {
		return tooMany(time.Hour, "too many removals are being kept")
	}
	if wait := s.limits.removing.Wait(s.lobby.now(), who.Scope); wait > 0 {
		return tooMany(wait, "too many removals at once")
	}
	s.limits.removing.Spend(s.lobby.now(), who.Scope)
	return nil
}

func (s *server) serveRemovals(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var c removals.Cursor
	if refused := readJSON(w, r, maxEntry, &c); refused != nil {
		return nil, refused
	}
	ctx, cancel := context.WithTimeout(r.Context(), followFor)
	defer cancel()
	return s.removals.Next(ctx, c), nil
}

// followRemovals copies another coordinator's, for as long as ctx lasts.
func (s *server) followRemovals(ctx context.Context, addr string, as int, take func(...meet.Removal) (uint64, error)) {
	cursor := removals.Cursor{Follower: as}
	for pause := time.Duration(0); wait.For(ctx, pause); {
		var page removals.Page
		asking, cancel := context.WithTimeout(ctx, 2*followFor)
		err := s.asker.AskPeer(asking, addr, "removals", cursor, &page)
		if cancel(); err == nil {
			_, err = take(page.Removals...)
		}
		if pause = followAgain; err == nil {
			if cursor, pause = page.Next, 0; !page.More {
				s.copied.Store(addr, true)
			}
		}
	}
}

// mayLackRemoval reports whether a token may have been voided by a removal that this coordinator's disk has lost, or never had.
// Only one from before the start can have been, and a majority of the others would know.
func (s *server) mayLackRemoval(issued time.Time) bool {
	copied := 0
	for range s.copied.Range {
		copied++
	}
	return issued.Unix() < s.lobby.born.Unix() && copied < len(s.peers)/2
}
