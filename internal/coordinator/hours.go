package coordinator

import (
	"context"
	"encoding/json"
	"math/bits"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/admission"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A relay cannot renew its identity while the coordinators are down. So for a renewal, only the hours in which most of them ran count towards its day.

const (
	hoursFile = "hours.json"
	hoursPath = "hours"
	// hoursEvery is short, so that a cluster which ran only briefly has an hour to show.
	hoursEvery = 2 * time.Second
	// dayOfHours is fewer than are noted in a day of running, so that nothing is excused after one.
	dayOfHours = int(auth.IdentityLife/time.Hour) - 2
)

// hours has a date from each of the last hours in which this coordinator ran among a majority. It is safe for concurrent use.
type hours struct {
	mu    sync.Mutex
	dates []time.Time
}

// note returns the file's new text, if it has changed.
func (h *hours) note(now time.Time) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := len(h.dates); n > 0 && now.Sub(h.dates[n-1]).Abs() < time.Hour {
		return nil
	}
	h.dates = append(h.dates[max(len(h.dates)-dayOfHours, 0):], now)
	text, _ := json.Marshal(h.dates)
	return text
}

// excuses reports that this coordinator had run before an identity expired, and has not run for a day since it was issued.
func (h *hours) excuses(expiry time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	since := slices.DeleteFunc(slices.Clone(h.dates), expiry.Add(-auth.IdentityLife).After)
	return slices.ContainsFunc(h.dates, expiry.After) && len(since) < dayOfHours
}

func (h *hours) keep(ctx context.Context, path string, date func() time.Time, counts func() bool) {
	text, _ := os.ReadFile(path)
	h.mu.Lock()
	if json.Unmarshal(text, &h.dates) != nil {
		h.dates = nil // which excuses nothing
	}
	h.mu.Unlock()
	var unsaved []byte
	for due := true; due; due = wait.For(ctx, hoursEvery) {
		if !counts() {
			continue
		} else if text := h.note(date()); text != nil {
			unsaved = text
		}
		if unsaved != nil && durable.WriteFile(path, unsaved) == nil {
			unsaved = nil
		}
	}
}

func (s *server) amongMost() bool { return bits.OnesCount8(s.group.Answered()) >= len(s.peers)/2 }

// plead renews an expired identity that most of the coordinators of every cell excuse. One alone, or one cell, may only have been away itself.
func (s *server) plead(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var plea auth.Plea
	if refused := readJSON(w, r, maxEntry, &plea); refused != nil {
		return nil, refused
	} else if refused := s.awaitTurn(r, admission.Urgent, 0); refused != nil {
		return nil, refused
	}
	grant, expiry, err := s.keys.CheckPlea(plea)
	if err != nil {
		return nil, refuse(http.StatusForbidden, "forbidden", "%v", err)
	} else if refused := s.admit(r, auth.Claims{Scope: "plea", Party: grant.ID}); refused != nil {
		return nil, refused
	} else if !s.mostExcuse(r.Context(), expiry) {
		return nil, refuse(http.StatusForbidden, "forbidden", "relay %s's identity has expired: if most coordinators are up, make another with `harborline keys relay`", grant.ID)
	}
	s.log.Info("renewing an identity that expired while the coordinators were down", "relay", grant.ID, "from", r.RemoteAddr)
	return s.certify(grant, plea.PublicKey)
}

func (s *server) mostExcuse(ctx context.Context, expiry time.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	var asking sync.WaitGroup
	var refused atomic.Bool
	for _, peers := range s.peersByCell() {
		asking.Go(func() {
			if !s.mostOfCellExcuse(ctx, peers, expiry) {
				refused.Store(true)
			}
		})
	}
	asking.Wait()
	return !refused.Load() && s.staleMap() == nil
}

func (s *server) mostOfCellExcuse(ctx context.Context, peers []string, expiry time.Time) bool {
	votes := make(chan bool, len(peers))
	for _, peer := range peers {
		go func() {
			var excused bool
			votes <- s.asker.AskPeer(ctx, peer, hoursPath, expiry, &excused) == nil && excused
		}()
	}
	ayes := 0
	for range peers {
		if <-votes {
			ayes++
		}
		if ayes > len(peers)/2 {
			return true
		}
	}
	return false
}

func (s *server) serveHours(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var expiry time.Time
	if refused := readJSON(w, r, maxEntry, &expiry); refused != nil {
		return nil, refused
	}
	return s.hours.excuses(expiry), nil
}
