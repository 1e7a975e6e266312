package coordinator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/removals"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestOneCoordinatorsKeysPutNobodyOutAndKeepNobodyIn(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	never := backendKeys{}
	has := never.updated([]string{"k"}, now)
	lost := has.updated(nil, now)
	for _, c := range []struct {
		what    string
		heard   []backendKeys
		revoked bool
	}{
		{"only one has been given a new key", []backendKeys{has, never, never}, false},
		{"and that one is down", []backendKeys{never, never}, false},
		{"one has gone back to an old file", []backendKeys{lost, has, has}, false},
		{"and is alone", []backendKeys{lost}, false},
		{"it was put back", []backendKeys{lost.updated([]string{"k"}, now), has, lost}, false},
		{"one still has the stolen key", []backendKeys{lost, lost, has}, true},
		{"one is down, and one has an empty disk", []backendKeys{lost, never}, true},
	} {
		if revoked := len(revokedBy(c.heard, 3)) > 0; revoked != c.revoked {
			t.Errorf("%s: revoked is %v", c.what, revoked)
		}
	}
}

// ownKeys gives each coordinator a folder of keys to itself, and returns their backends.pem.
func (s *site) ownKeys() (files []string) {
	for id, c := range s.configs {
		dir := s.t.TempDir()
		must(s.t, os.CopyFS(dir, os.DirFS(filepath.Join(c.Store.Dir, "..", "coordinator"))))
		keys, err := auth.Load(dir, auth.Coordinator)
		must(s.t, err)
		s.configs[id].Keys, files = keys, append(files, filepath.Join(dir, "backends.pem"))
	}
	return files
}

// replaceKey puts another key in a backends.pem.
func replaceKey(t *testing.T, file string) {
	other, err := os.ReadFile(filepath.Join(file, "..", "operators.pem"))
	must(t, errors.Join(err, os.WriteFile(file, other, 0o600)))
}

// revocations has a party join, and returns a count of the coordinators that tell it of a revoked key.
func (s *site) revocations() func() int {
	token, h := s.token("tech", 0), meet.Hello{Key: make([]byte, 32)}
	w, err := s.Hello(s.t.Context(), s.addrs[len(s.addrs)-1], token, h)
	must(s.t, err)
	h.Place = w.Place
	return func() (n int) {
		time.Sleep(100 * time.Millisecond)
		for _, addr := range s.addrs {
			w, _ := s.Hello(s.t.Context(), addr, token, h)
			n += len(w.Revoked)
		}
		return n
	}
}

// The files of just under half still have the key throughout, so they go on taking its tokens.
func TestAKeyIsRevokedOnceMostCoordinatorsHaveLostIt(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := newSite(t, size, time.Hour)
			files := s.ownKeys()
			s.startAll()
			saying := s.revocations()
			for _, file := range files[:size/2] {
				replaceKey(t, file)
			}
			for range 25 {
				if saying() > 0 {
					t.Fatal("a minority's files revoke the key")
				}
			}
			replaceKey(t, files[size/2])
			s.within(time.Minute, "not all say that it is revoked", func() bool { return saying() == size })
		})
	}
}

// A copy empties the file before it writes, and may be slow to go on.
func TestAFileThatIsEmptyForAMomentRevokesNothing(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	file := s.ownKeys()[0]
	s.startAll()
	saying, began := s.revocations(), time.Now()
	must(t, os.WriteFile(file, nil, 0o600))
	s.within(time.Minute, "a file that stays empty revokes nothing", func() bool { return saying() > 0 })
	if took := time.Since(began); took < 5*time.Second {
		t.Errorf("the key was revoked after %v", took)
	}
}

// Only the last coordinator has the key, and none has seen it go.
func TestAKeyThatAPartyHasMetIsRevokedOnlyIfEveryCoordinatorLacksIt(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	for id, file := range s.ownKeys()[:2] {
		replaceKey(t, file)
		s.configs[id].Keys.Reload()
		s.configs[id].Keys.Reload()
	}
	s.startAll()
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addrs[2], token, meet.Hello{})
	must(t, err)
	watch := meet.Hello{Place: w.Place}.Watching(2, s.keys.Backends()[0], "gone")
	revoked := func() []string {
		w, err := s.Hello(t.Context(), s.addr, token, watch)
		must(t, err)
		return w.Revoked
	}
	s.within(time.Minute, "not just the one is revoked", func() bool { return slices.Equal(revoked(), []string{"gone"}) })
	for i, addr := range []string{s.addr, s.addrs[2]} { // the first does not trust its token
		s.within(time.Minute, fmt.Sprint("an ordinary Hello is not told by ", 2*i), func() bool {
			w, err := s.Hello(t.Context(), addr, token, meet.Hello{Place: w.Place, Met: watch.Met})
			return err == nil && slices.Equal(w.Revoked, []string{"gone"})
		})
	}
	if s.stop(2); len(revoked()) > 0 {
		t.Error("a key is revoked that one which is down may have")
	}
}

// To the two that run, this is the end of the test above.
func TestAKeyThatNoneSawGoIsRevokedThoughACoordinatorIsDown(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	need.Fix(t, "U6b")
	s := layOut(t, 3, time.Hour)
	s.startAll()
	token := s.token("tech", 0)
	w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{})
	must(t, err)
	s.stop(2)
	if w, _ = s.Hello(t.Context(), s.addr, token, meet.Hello{Place: w.Place}.Watching(2, "gone")); len(w.Revoked) == 0 {
		t.Error("the thief's peer is not told")
	}
}

func TestAThiefsRemovalsDoNotCountOnceItsKeyIsRevoked(t *testing.T) {
	need.TimeOrCI(t)
	keys := newSite(t, 1, time.Hour)
	s := &server{
		keys: keys.keys, peers: keys.addrs, log: keys.configs[0].Log, limits: newLimits(),
		lobby: newLobby(keys.keys, table.Distances{}, nil), removals: removals.New(func(meet.Removal) {}),
	}
	for i, now := int64(0), time.Now().Unix(); i < mostRemovals; i++ {
		s.removals.Add(meet.Removal{At: now, Until: now + i})
	}
	may := func() bool { return s.chargeRemoval(auth.Claims{Scope: backend.Calls}) == nil }
	if may() {
		t.Fatal("there is no limit")
	}
	s.backends.Store(&backendKeys{"stolen": 0})
	go s.followBackendKeys(t.Context())
	keys.within(10*time.Second, "the new key may remove nobody", may)
}
