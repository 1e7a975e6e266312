//go:build unix

package coordinator

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A write to a pipe that nobody reads hangs, as it does to such a disk.
func TestACoordinatorThatCannotSaveItsPlacesStillSetsUpCalls(t *testing.T) {
	s := newSite(t, 1, time.Hour)
	s.startAll()
	path := filepath.Join(s.configs[0].Store.Dir, placesFile)
	must(t, syscall.Mkfifo(path, 0o600))
	t.Cleanup(func() { // so that it can stop
		pipe, _ := os.OpenFile(path, os.O_RDWR, 0)
		s.stopAll()
		pipe.Close()
	})
	for _, party := range []string{"tech", "clinic", "nurse"} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		h := meet.Hello{Key: make([]byte, 32), Note: meet.Note{Version: 1}}
		w, err := s.Hello(ctx, s.addr, s.token(party, 0), h)
		must(t, err)
		h.Place = w.Place // only a place that has been taken is saved
		_, err = s.Hello(ctx, s.addr, s.token(party, 0), h)
		must(t, err)
	}
}

func TestTheFileOfPlacesIsBoundedAndItsNewestLinesAreRecalled(t *testing.T) {
	dir := t.TempDir()
	must(t, auth.Generate(dir))
	keys, _ := auth.Load(dir, auth.Coordinator)
	path, l := filepath.Join(dir, placesFile), newLobby(keys, nil, nil)
	ended, end := context.WithCancel(t.Context())
	end()
	save := func(call, party string) {
		k := desk.Kept{Call: call, At: l.now()}
		k.Slots[0].Badge.Party = party
		l.keep(k)
		l.savePlaces(ended, path, slog.New(slog.DiscardHandler))
	}
	for _, call := range []string{"forgotten", "older"} {
		save(call, "tech")
		save("changed", "tech")
		must(t, os.Truncate(path, mostPlaceBytes))
	}
	save("changed", "clinic")

	l = newLobby(keys, nil, nil)
	l.recall(path)
	for call, want := range map[string]string{"forgotten": "", "older": "tech", "changed": "clinic"} {
		got := ""
		for _, p := range l.liveCall(call).Parties {
			got += p.Name
		}
		if got != want {
			t.Errorf("%s has %q, want %q", call, got, want)
		}
	}
}

func TestAPlaceWithAFlippedBitIsNotRecalled(t *testing.T) {
	dir := t.TempDir()
	must(t, auth.Generate(dir))
	keys, _ := auth.Load(dir, auth.Coordinator)
	path, l := filepath.Join(dir, placesFile), newLobby(keys, nil, nil)
	ended, end := context.WithCancel(t.Context())
	end()
	k := desk.Kept{Call: "c", At: l.now()}
	k.Slots[0].Badge.Party = "bed-8"
	l.keep(k)
	l.savePlaces(ended, path, slog.New(slog.DiscardHandler))
	text, _ := os.ReadFile(path)
	must(t, os.WriteFile(path, bytes.Replace(text, []byte("bed-8"), []byte("bed-9"), 1), 0o600))
	if recent := l.recall(path); len(recent) > 0 {
		t.Errorf("got %+v", recent)
	}
}
