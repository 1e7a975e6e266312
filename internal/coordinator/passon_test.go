package coordinator

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestACoordinatorWhoseDiskHasFailedStillSetsUpCalls(t *testing.T) {
	need.Time(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.stop(2)
	must(t, os.WriteFile(filepath.Join(s.configs[2].Store.Dir, cell.Folder, "snapshot"), []byte("rubbish"), 0o600))
	s.start(2)
	s.within(time.Minute, "its disk has not failed", func() bool {
		status, _ := s.Status(t.Context(), s.addrs[2])
		return strings.Contains(status.Why, "disk has failed")
	})
	call, err := harborline.Join(t.Context(), s.addrs[2], s.token("tech", 0), harborline.Options{Outbox: t.TempDir()})
	must(t, err)
	defer call.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, call.Accepted(ctx))
	clinic := s.token("clinic", 0)
	s.within(time.Minute, "a second party is not told of the first", func() bool {
		w, _ := s.Hello(t.Context(), s.addrs[2], clinic, meet.Hello{Stay: 1})
		return len(w.Notes) == 1 && w.Notes[0].Party == "tech" && w.Partial
	})
	s.putOut("thief")
	s.keepsOut(2, s.token("thief", time.Minute))
}

func TestACoordinatorWhoseDiskHangsStillSetsUpCalls(t *testing.T) {
	need.Time(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	// A peer asks for the snapshot, and opening a pipe hangs until that has a writer.
	snapshot := filepath.Join(s.configs[2].Store.Dir, cell.Folder, "snapshot")
	must(t, errors.Join(os.Remove(snapshot), syscall.Mkfifo(snapshot, 0o600)))
	defer func() {
		pipe, err := os.OpenFile(snapshot, os.O_RDWR, 0)
		must(t, errors.Join(err, os.Remove(snapshot), pipe.Close()))
	}()
	go client.ForNode(s.keys, nil).AskPeer(t.Context(), s.addrs[2], cell.Path+"snapshot?1", nil, nil)
	s.within(time.Minute, "its disk does not hang", func() bool {
		status, _ := s.Status(t.Context(), s.addrs[2])
		return strings.Contains(status.Why, "disk hangs")
	})
	tech := s.token("tech", 0)
	s.within(time.Minute, "no other coordinator was asked for the place", func() bool {
		w, _ := s.Hello(t.Context(), s.addrs[2], tech, meet.Hello{Stay: 1})
		_, page := s.ask("GET /metrics", s.operator, "")
		return w.Place != nil && !strings.Contains(page, `{result="ok",route="POST /v1/hello"} 0`)
	})
}
