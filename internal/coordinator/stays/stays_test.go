package stays

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

var quiet = slog.New(slog.DiscardHandler)

// drain returns how many stays a store is given.
func drain(t *testing.T, q *Queue) (n int) {
	var mu sync.Mutex
	q.flush(t.Context(), func(_ context.Context, lines []byte) error {
		mu.Lock()
		defer mu.Unlock()
		n += bytes.Count(lines, []byte("\n"))
		return nil
	})
	q.save()
	return n
}

func TestAStayIsInTheQueueUntilTheStoreHasItWhateverCrashes(t *testing.T) {
	dir := t.TempDir()
	q := Open(dir, quiet)
	for _, id := range []string{"c/a", "cc/b", "c/a", "c/b"} {
		q.Add(id)
		q.save()
	}
	q.flush(t.Context(), func(context.Context, []byte) error { return errors.New("no majority") })
	if ids, all := q.Waiting("c"); !all || !slices.Equal(ids, []string{"c/a", "c/b"}) {
		t.Errorf("%v wait; all: %v", ids, all)
	}
	if err := os.WriteFile(filepath.Join(dir, "ff"), append(checked([]byte("c/d\n")), "c/torn"...), 0o600); err != nil {
		t.Fatal(err)
	}
	q = Open(dir, quiet)
	if _, all := q.Waiting("c"); all {
		t.Error("it vouches for files that it has not read")
	}
	n := drain(t, q)
	files, _ := os.ReadDir(dir)
	if ids, all := q.Waiting("c"); n != 4 || len(ids) > 0 || !all || len(files) > 0 {
		t.Errorf("%d were stored, and %v wait in %d files; all: %v", n, ids, len(files), all)
	}
}

func TestWhatMemoryCannotHoldIsOnDiskOrKnownToBeLost(t *testing.T) {
	const stays = 2 * (mostInMemory + 10)
	for _, sound := range []bool{true, false} {
		q := Open(t.TempDir(), quiet)
		for n := range stays {
			if q.Add(fmt.Sprint(n, "/", strings.Repeat("x", batchBytes/2))); sound && n%100 == 99 {
				q.save()
			}
		}
		if sound {
			q.save()
		}
		held := 0
		for _, b := range q.batches {
			held += len(b.lines)
		}
		if _, all := q.Waiting("c"); all || held > mostInMemory*(batchBytes+100) {
			t.Errorf("it holds %d bytes; all: %v", held, all)
		}
		n := drain(t, q)
		if _, all := q.Waiting("c"); all != sound || sound && n != stays {
			t.Errorf("sound disk: %v; %d were stored; all: %v", sound, n, all)
		}
	}
}

// The disk is emptied next, so whatever is held up is lost.
func TestAFileThatCannotBeReadHoldsUpNoOther(t *testing.T) {
	const stays = 4 * batchesAtOnce
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "0"), 0o700); err != nil {
		t.Fatal(err)
	}
	q := Open(dir, quiet)
	for n := range stays {
		q.Add(fmt.Sprint(n, "/", strings.Repeat("x", batchBytes)))
	}
	n := drain(t, q)
	if _, all := q.Waiting("c"); n != stays || all {
		t.Errorf("%d of %d were stored; all: %v", n, stays, all)
	}
}

func TestNobodyWaitsForAStoreThatHasNoMajority(t *testing.T) {
	for _, hangs := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			q := Open(t.TempDir(), quiet)
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() {
				q.Run(ctx, func(context.Context, []byte) error {
					if hangs {
						time.Sleep(3 * time.Second)
					}
					return errors.New("no majority")
				})
			})
			for n := range 50 {
				q.Add(fmt.Sprint("c/", n))
				began := time.Now()
				if q.AwaitSave(); time.Since(began) > storePatience || n > 0 && time.Since(began) > saveGap {
					t.Errorf("party %d waited %v", n, time.Since(began))
				}
				time.Sleep(170 * time.Millisecond)
			}
			cancel()
			running.Wait()
		})
	}
}

func TestAStayThatFoundNoRoomIsStillMissedAfterARestart(t *testing.T) {
	dir := t.TempDir()
	q := Open(dir, quiet)
	for n := range mostInMemory {
		q.Add(fmt.Sprint(n, "/", strings.Repeat("x", batchBytes)))
	}
	for n := range 1000 {
		q.Add(fmt.Sprint("late/party~1-", n))
	}
	q.save()
	var mu sync.Mutex
	var stored []string
	Open(dir, quiet).flush(t.Context(), func(_ context.Context, lines []byte) error {
		mu.Lock()
		defer mu.Unlock()
		stored = append(stored, strings.Fields(string(lines))...)
		return nil
	})
	stored = slices.DeleteFunc(stored, func(id string) bool { return len(id) > batchBytes })
	if len(stored) == 0 || len(stored) > 2 || !strings.HasPrefix(stored[0], archive.Overflow("late")) || !strings.HasSuffix(stored[0], archive.Shown) {
		t.Errorf("the store is given %q for them", stored)
	}
}

func TestAStayWithAFlippedBitIsNotStored(t *testing.T) {
	q := Open(t.TempDir(), quiet)
	q.Add("c/bed-8")
	q.Add("c/tech")
	q.save()
	path := filepath.Join(q.dir, q.batches[0].name)
	text, _ := os.ReadFile(path)
	os.WriteFile(path, bytes.Replace(text, []byte("bed-8"), []byte("bed-9"), 1), 0o600)
	stored := ""
	Open(q.dir, quiet).flush(t.Context(), func(_ context.Context, lines []byte) error { stored += string(lines); return nil })
	if stored != "c/tech\n" {
		t.Errorf("%q was stored", stored)
	}
}
