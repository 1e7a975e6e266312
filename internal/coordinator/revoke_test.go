package coordinator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/meet"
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

// The last coordinator's file still has the key throughout, so it goes on taking its tokens.
func TestAKeyIsRevokedOnceMostCoordinatorsHaveLostIt(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	var files []string
	for id, c := range s.configs {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(filepath.Join(c.Store.Dir, "..", "coordinator"))))
		keys, err := auth.Load(dir, auth.Coordinator)
		must(t, err)
		s.configs[id].Keys, files = keys, append(files, filepath.Join(dir, "backends.pem"))
	}
	s.startAll()
	token, h := s.token("tech", 0), meet.Hello{Key: make([]byte, 32)}
	w, err := s.Hello(t.Context(), s.addrs[2], token, h)
	must(t, err)
	h.Place = w.Place
	saying := func() (n int) {
		time.Sleep(100 * time.Millisecond)
		for _, addr := range s.addrs {
			w, _ := s.Hello(t.Context(), addr, token, h)
			n += len(w.Revoked)
		}
		return n
	}
	must(t, os.WriteFile(files[0], nil, 0o600))
	for range 25 {
		if saying() > 0 {
			t.Fatal("one coordinator's file revokes the key")
		}
	}
	must(t, os.WriteFile(files[1], nil, 0o600))
	s.within(time.Minute, "not all say that it is revoked", func() bool { return saying() == 3 })
}
