package coordinator

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// So no crash can lose it. Only an answer that ran out of patience is excused.
func TestAJoinIsOnDiskBeforeItsPartyIsTold(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	t.Cleanup(receiver.Close)
	s.configs[0].Webhook = receiver.URL
	s.startAll()
	s.admits(0, s.token("first", 0))
	for n := range 10 {
		call := fmt.Sprint("visit-", n)
		token, err := s.keys.JoinToken(call, "tech", time.Now(), time.Hour)
		must(t, err)
		began := time.Now()
		if _, err := s.Hello(t.Context(), s.addr, token, meet.Hello{}); err != nil || time.Since(began) >= savePatience {
			continue
		}
		list := func() []string {
			names, _ := filepath.Glob(filepath.Join(s.configs[0].Store.Dir, webhookFolder, "*"))
			return names
		}
		names := list()
		saved := slices.ContainsFunc(names, func(name string) bool {
			text, err := os.ReadFile(name)
			return err != nil || bytes.Contains(text, []byte(call)) // one that has gone was merged into another
		})
		if !saved && slices.Equal(names, list()) {
			t.Errorf("a crash now would lose the join of %s", call)
		}
	}
}
