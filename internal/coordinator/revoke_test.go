package coordinator

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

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

// revocations has a party join, and returns a count of the coordinators that tell it that it is out.
func (s *site) revocations() func() int {
	token, h := s.token("tech", 0), meet.Hello{Key: make([]byte, 32)}
	w, err := s.greet(s.t.Context(), s.addrs[len(s.addrs)-1], token, h)
	must(s.t, err)
	h.Place = w.Place
	return func() (n int) {
		time.Sleep(100 * time.Millisecond)
		for _, addr := range s.addrs {
			if w, _ := s.Hello(s.t.Context(), addr, token, h); w.Refused == meet.Removed || len(w.Revoked) > 0 {
				n++
			}
		}
		return n
	}
}

// The files of just under half still have the key throughout.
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

// Only a key that a majority had can have let anyone in.
func TestAKeyThatNoneSawGoIsRevokedThoughACoordinatorIsDown(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	s := layOut(t, 3, time.Hour)
	s.startAll()
	token := s.token("tech", 0)
	w, err := s.greet(t.Context(), s.addr, token, meet.Hello{})
	must(t, err)
	s.stop(2)
	s.awaitReady(s.addrs[:2])
	own := s.keys.Backends()[0]
	for _, h := range []meet.Hello{meet.Hello{Place: w.Place}.Watching(2, own, "gone"), {Place: w.Place, Met: []string{own, "gone"}}} {
		s.within(time.Minute, "the thief's peer is not told of just the one key", func() bool {
			time.Sleep(100 * time.Millisecond)
			w, _ := s.Hello(t.Context(), s.addr, token, h)
			return slices.Equal(w.Revoked, []string{"gone"})
		})
	}
}

func TestAKeyThatOnlyOneCoordinatorHasLetsNobodyIn(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	for id, file := range s.ownKeys()[:2] {
		replaceKey(t, file)
		s.configs[id].Keys.Reload()
		s.configs[id].Keys.Reload()
	}
	s.startAll()
	if w, err := s.Hello(t.Context(), s.addrs[2], s.token("tech", 0), meet.Hello{}); err == nil || !strings.Contains(err.Error(), "backends.pem at a majority") {
		t.Errorf("it got %+v, %v", w, err)
	}
}

func TestAThiefsRemovalsDoNotCountOnceItsKeyIsRevoked(t *testing.T) {
	need.TimeOrCI(t)
	config := newSite(t, 1, time.Hour).configs[0]
	for _, party := range []string{"", "eve"} {
		s := &server{limits: newLimits(), cell: newCell(config)}
		all, now := rosterOf(s.cell), s.cell.Now()
		all.Apply(now, roster.Entry{Keys: &roster.Listed{Trusted: []string{"stolen"}}})
		for i := range mostRemovals {
			all.Apply(now, roster.Entry{Remove: []meet.Removal{{Call: strconv.Itoa(i), Party: party, At: seconds(now)}}})
		}
		may := func() bool {
			return s.chargeRemoval(auth.Claims{Scope: backend.Calls}, meet.Removal{Party: party}) == nil
		}
		if may() {
			t.Fatalf("there is no limit for %q", party)
		}
		if all.Apply(now, roster.Entry{Keys: &roster.Listed{Trusted: []string{"new"}}}); !may() {
			t.Errorf("the new key may not remove %q", party)
		}
	}
}

func TestACoordinatorThatCannotTellWhetherAKeyWasRevokedSaysSo(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	token := s.token("tech", 0)
	w, err := s.greet(t.Context(), s.addr, token, meet.Hello{})
	must(t, err)
	s.stop(1)
	s.stop(2)
	if w, err := s.Hello(t.Context(), s.addr, token, meet.Hello{Place: w.Place, Met: []string{"gone"}}); err == nil {
		t.Errorf("it says that the revoked keys are %q", w.Revoked)
	}
}

func TestNoNumberOfEndedCallsKeepsABackendFromRemovingAParty(t *testing.T) {
	need.TimeOrCI(t)
	s := &server{limits: newLimits(), cell: newCell(newSite(t, 1, time.Hour).configs[0])}
	for i := range mostRemovals {
		rosterOf(s.cell).Apply(s.cell.Now(), roster.Entry{Remove: []meet.Removal{{Call: strconv.Itoa(i), At: 1}}})
	}
	who := auth.Claims{Scope: backend.Calls}
	if s.chargeRemoval(who, meet.Removal{}) == nil || s.chargeRemoval(who, meet.Removal{Party: "eve"}) != nil {
		t.Error("endings have no limit, or a party cannot be removed")
	}
}

func TestARevokedKeyOpensNothingAtACoordinatorWhoseFileIsOld(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	files := s.ownKeys()
	s.startAll()
	calls, err := s.keys.Sign(backend.Claims{Scope: backend.Calls}, "thief", time.Now(), time.Hour)
	must(t, err)
	saying := s.revocations()
	replaceKey(t, files[1])
	replaceKey(t, files[2])
	s.within(time.Minute, "not all say that it is revoked", func() bool { return saying() == 3 })
	for _, request := range []string{"GET /v1/live", deleting("c1", time.Now())} {
		if status, _ := s.ask(request, calls, ""); status != http.StatusUnauthorized {
			t.Errorf("%s gets %d", request, status)
		}
	}
	if token := s.token("invented", 0); !client.Final(s.Deliver(t.Context(), s.addrs[:1], token, stayOf(token, 1))) {
		t.Error("its report is stored")
	}
}

// A roster that was restored has no record of a revocation, and so is like one that never had the key.
func TestAKeyThatOnlyOneCoordinatorHasOpensNothingThere(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	for id, file := range s.ownKeys() {
		if id > 0 {
			replaceKey(t, file)
			var err error
			s.configs[id].Keys, err = auth.Load(filepath.Dir(file), auth.Coordinator)
			must(t, err)
		}
	}
	s.startAll()
	calls, err := s.keys.Sign(backend.Claims{Scope: backend.Calls}, "thief", time.Now(), time.Hour)
	must(t, err)
	for _, request := range []string{"GET /v1/live", deleting("c1", time.Now())} {
		if status, _ := s.ask(request, calls, ""); status != http.StatusServiceUnavailable {
			t.Errorf("%s gets %d", request, status)
		}
	}
}

// One of three has the key, one lacks it and one is down, so the roster can neither trust it nor say that a majority lack it.
func TestAKeyThatNoMajorityHasRemovesNobody(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	s := layOut(t, 3, time.Hour)
	files := s.ownKeys()
	original, err := os.ReadFile(files[0])
	must(t, err)
	for id, file := range files {
		replaceKey(t, file)
		s.configs[id].Keys, err = auth.Load(filepath.Dir(file), auth.Coordinator)
		must(t, err)
	}
	s.startAll()
	s.stop(2)
	s.awaitReady(s.addrs[:2])
	calls, err := s.keys.Sign(backend.Claims{Scope: backend.Calls}, "thief", time.Now(), time.Hour)
	must(t, err)
	removes := func() bool {
		status, _ := s.ask(deleting("c1", time.Now()), calls, "")
		return status == http.StatusNoContent
	}
	addKey := func(file string) {
		has, err := os.ReadFile(file)
		must(t, errors.Join(err, os.WriteFile(file, append(has, original...), 0o600)))
	}
	addKey(files[0])
	s.within(time.Minute, "the first coordinator has not read its file", func() bool { return len(s.configs[0].Keys.Backends()) == 2 })
	for began := time.Now(); time.Since(began) < 13*time.Second; time.Sleep(100 * time.Millisecond) { // the third one's word counts for 10 s
		if removes() {
			t.Fatal("one coordinator's key ends a call")
		}
	}
	addKey(files[1])
	s.within(time.Minute, "a majority have the key, and it ends no call", removes)
}
