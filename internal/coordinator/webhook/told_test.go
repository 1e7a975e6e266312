package webhook

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
)

// After a restore no coordinator has a cursor, and the outboxes empty into the store as soon as it opens.
func TestEveryReportIsToldThoughEveryDiskIsNew(t *testing.T) {
	need.TimeOrCI(t)
	const burst = int(2500 * followEvery / time.Second)
	r := newRig(t, nil)
	s, err := Open(r.config)
	if err != nil {
		t.Fatal(err)
	}
	var opened atomic.Bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.Run(t.Context(), func(ctx context.Context, after archive.Position) (archive.Page, error) {
			if !opened.Swap(true) {
				r.locked(func() { r.reports = burst })
				return archive.Page{}, errors.New("catching up")
			}
			return r.page(ctx, after)
		})
	}()
	t.Cleanup(func() { <-done })
	r.until("the last report", func() bool { return r.got[fmt.Sprint("reporter-", burst)] > 0 && s.Waiting() == 0 })
	r.locked(func() {
		if len(r.got) != burst {
			t.Errorf("told of %d reports of %d", len(r.got), burst)
		}
	})
}

// The coordinators skip an event whose id they have delivered, and receivers are told to do the same.
func TestAReportUnderTheIDOfOneThatExpiredIsAnotherEvent(t *testing.T) {
	first := archive.Record{Position: 1, Stored: time.Now().AddDate(0, 0, -31).UnixMilli(), ID: "room/nurse", Body: []byte(`{"call":"room","party":"nurse","seconds":1}`)}
	later := archive.Record{Position: 900, Stored: time.Now().UnixMilli(), ID: "room/nurse", Body: []byte(`{"call":"room","party":"nurse","seconds":2}`)}
	if id := storedEvent(first).ID; id == storedEvent(later).ID {
		t.Errorf("both are %s", id)
	}
}

// Each round reads, parses and writes again whole files, on the disk that Raft's log is on.
func TestADeadReceiverDoesNotMakeRoundsGrow(t *testing.T) {
	need.TimeOrCI(t)
	r := newRig(t, func(backend.Event) bool { return true })
	s, stop := r.start()
	for n := range 600 {
		tell(s, fmt.Sprint(strings.Repeat("p", 40), n, "-"), 100)
		time.Sleep(saveEvery)
	}
	stop()
	files, _ := os.ReadDir(r.config.Dir)
	for _, f := range files {
		if info, err := f.Info(); err == nil && info.Size() > 3*roundBytes {
			t.Errorf("%d bytes wait, and %d of them are in one file", s.Waiting(), info.Size())
		}
	}
}
