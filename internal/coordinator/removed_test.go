//go:build unix

package coordinator

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// putOut has the first coordinator acknowledge the removal of a party from call c1.
func (s *site) putOut(party string) {
	s.t.Helper()
	if status, body := s.ask("DELETE /v1/live/c1/"+party, s.operator, ""); status != http.StatusNoContent {
		s.t.Fatal(status, body)
	}
}

// keepsOut requires a coordinator to refuse a token soon.
func (s *site) keepsOut(id int, token string) {
	s.t.Helper()
	s.within(5*time.Second, fmt.Sprintf("coordinator %d still lets the removed party in", id), func() bool {
		w, err := s.Hello(s.t.Context(), s.addrs[id], token, meet.Hello{Key: make([]byte, 32)})
		must(s.t, err)
		time.Sleep(100 * time.Millisecond) // a token may ask only so often
		return w.Refused == meet.Removed && len(w.Key) == 0
	})
}

// It follows "Back up and restore" in docs/reports.md.
func TestARemovalOutlastsABackupAndRestore(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	token := s.token("tech", time.Minute)
	s.putOut("tech")
	s.keepsOut(0, token)

	var backup bytes.Buffer
	must(t, s.Backup(t.Context(), s.addr, s.operator, &backup))
	s.wipeAll()
	_, err := reports.Restore(s.configs[0].Store.Dir, 3, &backup)
	must(t, err)
	s.startAll()
	s.keepsOut(0, token)
}

func (s *site) removalsFile(id int) string {
	return filepath.Join(s.configs[id].Store.Dir, "removals.jsonl")
}

// A write to a pipe that nobody reads hangs, as it does to such a disk.
func TestACoordinatorWhoseDiskHangsStillKeepsRemovedPartiesOut(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.putOut("first")
	s.within(time.Minute, "the removal is not saved", func() bool { return os.Remove(s.removalsFile(2)) == nil })
	must(t, syscall.Mkfifo(s.removalsFile(2), 0o600))
	t.Cleanup(func() { // so that it can stop
		pipe, _ := os.OpenFile(s.removalsFile(2), os.O_RDWR, 0)
		s.stopAll()
		pipe.Close()
	})
	for _, party := range []string{"second", "third"} {
		s.putOut(party)
		s.keepsOut(2, s.token(party, time.Minute))
	}
}

// A folder in the file's place makes every save fail, as a full disk does. The cluster has kept a thousand removals.
func TestACoordinatorWhoseDiskIsFullStillKeepsRemovedPartiesOut(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	var earlier []byte
	for n := range 1000 {
		earlier = fmt.Appendf(earlier, `{"call":"old-%d","at":1,"until":%d}`+"\n", n, time.Now().Add(time.Hour).Unix())
	}
	for id := range 2 {
		must(t, os.MkdirAll(s.configs[id].Store.Dir, 0o700))
		must(t, os.WriteFile(s.removalsFile(id), earlier, 0o600))
	}
	must(t, os.MkdirAll(s.removalsFile(2), 0o700))
	s.startAll()
	s.putOut("tech")
	s.keepsOut(2, s.token("tech", time.Minute))
}
