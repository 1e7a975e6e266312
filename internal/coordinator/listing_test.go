package coordinator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAListingSkipsNothingInSilenceOnceTheStoreIsPutBack(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	filed := 0
	file := func(n int) {
		for range n {
			filed++
			r := report.Report{Call: "c1", Party: fmt.Sprint("p", filed), Started: time.Now()}
			must(t, s.Deliver(t.Context(), s.addrs, s.token(r.Party, 0), r))
		}
	}
	follow := func(after string, want int) string {
		t.Helper()
		page, err := s.Page(t.Context(), s.addr, s.operator, after, false)
		if want < 0 && (err == nil || !strings.Contains(err.Error(), "begin the listing again")) || want >= 0 && (err != nil || page.More || len(page.Reports) != want) {
			t.Fatalf("after %q come %+v and %v, want %d", after, page, err, want)
		}
		return page.Next
	}
	s.startAll()
	start := follow("", 0)
	file(2)
	early := follow(start, 2)
	s.stopAll()
	data, snapshot := s.configs[0].Store.Dir, filepath.Join(t.TempDir(), "snapshot")
	must(t, os.CopyFS(snapshot, os.DirFS(data)))
	s.startAll()
	file(2)
	late := follow(follow(early, 2), 0)

	s.stopAll()
	s.wipeAll()
	must(t, os.CopyFS(data, os.DirFS(snapshot)))
	s.startAll()
	follow(late, -1)
	file(3)
	follow(late, -1)
	follow(early, 3)
}
