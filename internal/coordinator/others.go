package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// othersPatience is how long a silent coordinator may hold up a question to all, and othersRest how long it is then left out.
	othersPatience, othersRest = time.Second, 10 * time.Second
	maxPeerBytes               = 16 << 20
)

// others returns the ids of the other coordinators.
func (s *server) others() (ids []int) {
	for id := range s.peers {
		if id != s.id {
			ids = append(ids, id)
		}
	}
	return ids
}

// rests reports whether a coordinator has lately failed to answer, and has not been heard from since.
func (s *server) rests(id int) bool {
	since, ok := s.silent.Load(id)
	if !ok || time.Since(since.(time.Time)) >= othersRest {
		return false
	}
	s.following.mu.Lock()
	defer s.following.mu.Unlock()
	return !s.following.upTo[id].After(since.(time.Time))
}

// askOthers returns the answers of the other coordinators that give one in time.
func askOthers[T any](ctx context.Context, s *server, what string, question any) []T {
	return slices.Collect(maps.Values(askEach[T](ctx, s, what, question)))
}

// askEach is askOthers, with the answers by id.
func askEach[T any](ctx context.Context, s *server, what string, question any) map[int]T {
	answers := map[int]T{}
	patient, cancel := context.WithTimeout(ctx, othersPatience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for id, addr := range s.peers {
		if id == s.id || s.rests(id) {
			continue
		}
		asking.Go(func() {
			var answer T
			if s.asker.AskPeer(patient, addr, what, question, &answer) == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			} else if patient.Err() != nil && ctx.Err() == nil {
				s.silent.Store(id, time.Now())
			}
		})
	}
	asking.Wait()
	return answers
}
