package reports

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/consensus/link"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A delay says which messages are held up: requests for a path, and their answers.
type delay func(from, to int, path string) bool

// between holds up all that passes between some nodes and the rest.
func between(some ...int) delay {
	return func(from, to int, _ string) bool { return slices.Contains(some, from) != slices.Contains(some, to) }
}

// delaying gives every node its own way to each other. What is held up is never lost: it arrives once
// the delay is changed, though its sender has given up, and though either end has restarted.
func (r *rig) delaying() (set func(delay)) {
	keys, err := auth.Load(filepath.Dir(r.configs[0].Dir), auth.Coordinator)
	r.must(err)
	var holds atomic.Pointer[delay]
	set = func(d delay) { holds.Store(&d) }
	set(between())
	for from := range r.configs {
		r.configs[from].Peers = nil
		for to := range r.configs {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				pass := func(from, to int) bool {
					for (*holds.Load())(from, to, strings.TrimPrefix(req.URL.Path, PeerPrefix)) && wait.For(r.t.Context(), 20*time.Millisecond) {
					}
					return r.t.Context().Err() == nil
				}
				body, err := io.ReadAll(req.Body)
				answer, late := httptest.NewRecorder(), req.WithContext(r.t.Context())
				late.Body = io.NopCloser(bytes.NewReader(body))
				if err == nil && pass(from, to) {
					if s := r.node(to); s != nil {
						s.ServeHTTP(answer, late)
						pass(to, from)
						w.WriteHeader(answer.Code)
						w.Write(answer.Body.Bytes())
						return
					}
				}
				http.Error(w, "down", http.StatusBadGateway)
			}))
			server.TLS, server.Config.ErrorLog = keys.ServerTLS(), slog.NewLogLogger(slog.DiscardHandler, 0)
			server.StartTLS()
			r.configs[from].Peers = append(r.configs[from].Peers, server.Listener.Addr().String())
			r.t.Cleanup(func() { server.Config.Close() })
		}
	}
	return set
}

// try offers a report for a few elections' time, and reports whether it was acknowledged.
func (r *rig) try(i int, id string) bool {
	ctx, cancel := context.WithTimeout(r.t.Context(), 4*consensus.ElectionTimeout)
	defer cancel()
	report := submission(id)
	return nodetest.Retry(ctx, time.Minute, func(ctx context.Context) error { _, err := r.node(i).Submit(ctx, report); return err }) == nil
}

// oneIsOut waits until some nodes all have four members.
func (r *rig) oneIsOut(ids ...int) {
	r.eventually(func(context.Context) error {
		for _, i := range ids {
			if members := r.node(i).disk.log.Standing().Members; len(members) != 4 {
				return fmt.Errorf("node %d has %v", i, members)
			}
		}
		return nil
	})
}

// cutOff starts five nodes, holds up the messages of some until one is out, and stores reports without them.
// It returns the leader, and another node with a way to put back its disk from before.
func (r *rig) cutOff(hold func(delay), silent ...int) (leader, old int, rollBack func()) {
	r.start(0, 1, 2, 3, 4)
	r.submit(0, 10)
	r.haveAll(0, 1, 2, 3, 4)
	rollBacks := []func(){r.remember(0), r.remember(1)}
	hold(between(silent...))
	r.oneIsOut(0, 1, 2)
	r.submit(0, 10)
	if leader = r.leader(); leader == 0 {
		old = 1
	}
	return leader, old, rollBacks[old]
}

// Nodes 3 and 4 have not heard that one of them is out, and the old disk has forgotten. So those three take themselves for a majority.
func TestOneOfFiveThatPassedTheVoteGuardBesideTwoSilentDoesNotSideWithThem(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r := newRig(t, 5)
	hold := r.delaying()
	_, old, rollBack := r.cutOff(hold, 3, 4)
	rollBack()
	// It copies the reports from the two others, but gets none of their entries.
	hold(func(from, to int, path string) bool {
		return between(3, 4)(from, to, path) || to == old && path == "raft"
	})
	r.start(old)
	r.eventually(func(context.Context) error {
		if err := r.node(old).shut(); err != nil && !strings.Contains(err.Error(), "catching up") {
			return err
		}
		return nil
	})
	hold(between(old, 3, 4))
	if r.try(3, "other/1") || r.try(4, "other/2") {
		t.Fatal("a report is acknowledged without those that hold the others")
	}
	hold(between())
	r.submit(4, 10)
	r.haveAll(0, 1, 2, 3, 4)
}

// An acknowledgement that the old disk has forgotten is on its way to the leader, which then falls silent.
func TestOneOfFiveWaitsForASilentLeaderWhoseMessagesAreLate(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r := newRig(t, 5)
	hold := r.delaying()
	leader, old, rollBack := r.cutOff(hold, 4)
	hold(func(from, to int, _ string) bool { return from != leader || to != old })
	late := make(chan bool, 1)
	go func() { late <- r.try(leader, "late/1") }()
	time.Sleep(consensus.ElectionTimeout / 10)
	rollBack()
	hold(func(from, to int, path string) bool {
		return from == 4 || to == 4 || between(leader)(from, to, path) || path != "standing"
	})
	r.start(old)
	time.Sleep(link.Timeout + consensus.AskTimeout) // which is more than one survey takes
	if other := r.node(1 - old); !r.node(old).node.Answer().Starting && other.node.Answer().Led == leader {
		t.Error("it has passed the gate without the leader")
	}
	hold(between())
	if <-late {
		r.acked = append(r.acked, "late/1")
	}
	r.submit(old, 10)
	r.haveAll(0, 1, 2, 3, 4)
}
