package coordinator

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A backend's key that is taken out of backends.pem is revoked: the parties that joined by it are put out of their calls.
// One coordinator's file may be old, or new, so it takes one that has seen the key go, and a majority that lack it.

const (
	// backendsFile lets a coordinator see a key go while it was stopped.
	backendsFile = "backends.json"
	// judgeEvery is little beside the time in which a changed file is noticed.
	judgeEvery = 100 * time.Millisecond
	// summonWithin keeps an old revocation from summoning every call whenever a majority forms again.
	summonWithin = 2 * meet.CheckInEvery
	// emptyFor is how long a file with no key is taken to be one that is being written, as by a slow or failed copy.
	emptyFor = 10 * time.Second
)

// backendKeys has each key that a coordinator trusts, with 0, and each that it has seen go, with that second. It is never changed.
type backendKeys map[string]int64

func readBackendKeys(path string) (k backendKeys) {
	text, _ := os.ReadFile(path)
	json.Unmarshal(text, &k)
	return k
}

// updated forgets a key that has been gone for as long as any badge lasts.
func (k backendKeys) updated(trusted []string, now time.Time) backendKeys {
	next := backendKeys{}
	for key, gone := range k {
		if gone == 0 {
			next[key] = now.Unix()
		} else if now.Unix()-gone < seconds(meet.RemovalLife) {
			next[key] = gone
		}
	}
	for _, key := range trusted {
		next[key] = 0
	}
	return next
}

// revokedBy returns the keys that some of a cluster's coordinators revoke between them, each with the last second at which one saw it go.
func revokedBy(some []backendKeys, cluster int) backendKeys {
	revoked := backendKeys{}
	for _, k := range some {
		for key, gone := range k {
			revoked[key] = max(revoked[key], gone)
		}
	}
	maps.DeleteFunc(revoked, func(key string, gone int64) bool {
		lack := 0
		for _, k := range some {
			if gone, had := k[key]; !had || gone != 0 {
				lack++
			}
		}
		return gone == 0 || lack <= cluster/2
	})
	return revoked
}

// followBackendKeys tells the desk which are revoked, as far as the coordinators that are in touch can say.
func (s *server) followBackendKeys(ctx context.Context) {
	for was, filled := (backendKeys{}), time.Now(); wait.For(ctx, judgeEvery); {
		now, trusted := s.lobby.date(), s.keys.Backends()
		if len(trusted) > 0 {
			filled = time.Now()
		}
		s.noteBackendKeys(trusted, time.Since(filled))
		revoked, news := revokedBy(s.allBackendKeys(time.Now().Add(-reachPatience)), len(s.peers)), false
		for key, gone := range revoked {
			s.revokedAt.Store(max(s.revokedAt.Load(), gone))
			if was[key] == 0 && now.Unix()-gone < seconds(summonWithin) {
				news = true
				s.log.Warn("putting out the parties of a backend's key that was taken out", "key", key)
			}
		}
		if !maps.Equal(was, revoked) {
			s.lobby.revoke(slices.Sorted(maps.Keys(revoked)), news)
		}
		was = revoked
	}
}

// noteBackendKeys takes those that are in the file, and for how long it has had none.
func (s *server) noteBackendKeys(trusted []string, empty time.Duration) {
	if len(trusted) > 0 || empty > emptyFor {
		s.backends.Store(new(s.backends.Load().updated(trusted, s.lobby.date())))
	}
}

// forgotten returns those of a party's keys that no coordinator has, though none has seen them go: their disks may all be new.
// That party has met a badge with each, so it was trusted once. It may lie, so only it is told.
func (s *server) forgotten(ctx context.Context, met []string) []string {
	keep := func(unknown []string, k backendKeys) []string {
		return slices.DeleteFunc(unknown, func(key string) bool { _, known := k[key]; return known })
	}
	asked, unknown := time.Now(), keep(slices.Clone(met), *s.backends.Load())
	if len(unknown) == 0 || !wait.For(ctx, reachPatience) { // another may only just have been given it
		return nil
	}
	all := s.allBackendKeys(asked.Add(2 * judgeEvery))
	for _, k := range all {
		if unknown = keep(unknown, k); len(k) == 0 || len(all) < len(s.peers) {
			return nil
		}
	}
	return unknown
}

// allBackendKeys returns this coordinator's, and those that others have told of since some time.
func (s *server) allBackendKeys(since time.Time) []backendKeys {
	some := []backendKeys{*s.backends.Load()}
	f := &s.following
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, at := range f.upTo {
		if at.After(since) {
			some = append(some, f.backends[id])
		}
	}
	return some
}

// saveBackendKeys is on its own, since the disk may hang.
func (s *server) saveBackendKeys(ctx context.Context, path string) {
	for saved, more := readBackendKeys(path), true; more; more = wait.For(ctx, reloadEvery) {
		if k := *s.backends.Load(); !maps.Equal(k, saved) {
			if text, _ := json.Marshal(k); durable.WriteFile(path, text) == nil {
				saved = k
			}
		}
	}
}

func (l *lobby) revoke(keys []string, news bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.desk.Revoke(l.now(), keys, news); news {
		l.wakeAll()
	}
}
