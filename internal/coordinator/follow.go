package coordinator

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/removals"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// followFor is how long a coordinator's request for another's removals is held. Two of them, and their round trips, are within reachPatience.
	followFor = 200 * time.Millisecond
	// followPatience is for a full page on a lossy link, and followAgain is the pause after a failure.
	followPatience, followAgain = 10 * time.Second, 200 * time.Millisecond
	// A coordinator that is out of touch tries new connections for its Hellos at most every tryEvery, each for long enough to cross an ocean.
	tryEvery, tryFor = 100 * time.Millisecond, 750 * time.Millisecond
)

// news is what a coordinator tells one that follows it: all that has been made void.
type news struct {
	removals.Page
	// OldestKey is its oldest generation of the fleet key.
	OldestKey uint8       `json:"oldest_key"`
	Backends  backendKeys `json:"backends,omitempty"`
}

var errOutdated = errors.New("this coordinator's keys.json is old: another has retired the fleet key that it would make tickets with")

// following is how far this coordinator has got with each of the others' removals.
type following struct {
	mu sync.Mutex
	// as is what to ask each next. It has all that each had at upTo.
	as   map[int]removals.Follower
	upTo map[int]time.Time
	// backends is what each said of the backends' keys then.
	backends map[int]backendKeys
	// next, if a try is due, is closed when that has ended. tried is when the last began.
	next  chan struct{}
	tried time.Time
}

func (s *server) serveRemovals(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var f removals.Follower
	if refused := readJSON(w, r, maxEntry, &f); refused != nil {
		return nil, refused
	}
	ctx, cancel := context.WithTimeout(r.Context(), followFor)
	defer cancel()
	return news{s.removals.Next(ctx, f), s.keys.Generations[0].ID, *s.backends.Load()}, nil
}

// followRemovals copies another coordinator's, for as long as ctx lasts.
func (s *server) followRemovals(ctx context.Context, id int) {
	for pause := time.Duration(0); wait.For(ctx, pause); {
		asking, cancel := context.WithTimeout(ctx, followPatience)
		if pause = 0; s.copyRemovals(asking, s.asker, id, true) != nil {
			pause = followAgain
		}
		cancel()
	}
}

// copyRemovals takes one page from another coordinator.
func (s *server) copyRemovals(ctx context.Context, by *client.Client, id int, hold bool) error {
	f, asked := &s.following, time.Now()
	f.mu.Lock()
	as := f.as[id]
	f.mu.Unlock()
	as.ID, as.Complete = s.id, as.Complete && hold
	var page news
	if err := by.AskPeer(ctx, s.peers[id], "removals", as, &page); err != nil {
		return err
	}
	// A party takes the first ticket that it is given, and no relay would take this one's.
	if int8(page.OldestKey-s.keys.CurrentID) > 0 && !s.outdated.Swap(true) {
		s.log.Error("setting up no more calls", "why", errOutdated.Error(), "coordinator", id)
	}
	s.takeRemovals(page.Removals, page.Complete)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.as[id] = (removals.Follower{Cursor: page.Next, Complete: page.Complete}); !page.More && asked.After(f.upTo[id]) {
		f.upTo[id], f.backends[id] = asked, page.Backends
	}
	return nil
}

// inTouch reports whether this coordinator has heard from a majority too lately for a DELETE to have given up on it since.
func (s *server) inTouch() bool {
	f, heard := &s.following, 1
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, at := range f.upTo {
		if time.Since(at) < reachPatience {
			heard++
		}
	}
	return heard > len(s.peers)/2
}

// getInTouch returns once the others have been heard from, or have been tried since it was called. So a coordinator
// that was paused, or whose cut has just healed, admits nobody who was removed meanwhile, and one that is alone still sets up calls.
func (s *server) getInTouch(ctx context.Context) {
	f := &s.following
	f.mu.Lock()
	if f.next == nil {
		f.next = make(chan struct{})
		time.AfterFunc(tryEvery-time.Since(f.tried), s.tryOthers)
	}
	ended := f.next
	f.mu.Unlock()
	select {
	case <-ended:
	case <-ctx.Done():
	}
}

// tryOthers uses new connections, since those from before a cut may take seconds to recover.
func (s *server) tryOthers() {
	f := &s.following
	f.mu.Lock()
	ended := f.next
	f.next, f.tried = nil, time.Now()
	f.mu.Unlock()
	defer close(ended)
	ctx, cancel := context.WithTimeout(context.Background(), tryFor)
	defer cancel()
	by := client.ForNode(s.keys, nil)
	defer by.End()
	var trying sync.WaitGroup
	for _, id := range s.others() {
		trying.Go(func() {
			if s.copyRemovals(ctx, by, id, false) == nil && s.inTouch() {
				cancel()
			}
		})
	}
	trying.Wait()
}
