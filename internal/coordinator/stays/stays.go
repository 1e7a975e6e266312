// Package stays carries the news that a stay has begun from a coordinator's desk, which needs no
// majority, to the store, which does. Until the store has it, it is in memory and in a file.
//
// So a stay that was given a place is always in one of the two. Whoever asks every coordinator's
// Queue and then the store has missed none, unless a disk was lost that alone had it.
package stays

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// A batch is about 500 stays, and no more than the store sends at once on its slowest link.
	batchBytes = 32 << 10
	// batchesAtOnce carry a whole fleet's stays across an ocean, every storeEvery.
	batchesAtOnce, storeEvery = 4, 100 * time.Millisecond
	// mostInMemory is 8 MB, and mostBatches a gigabyte: four hours of a whole fleet with no majority.
	mostInMemory, mostBatches = 256, 32_768
	// savePatience is the most that a slow disk adds to a party's joining. Saves are at least saveGap apart.
	savePatience, saveGap = 100 * time.Millisecond, 2 * time.Millisecond
	// storePatience is the most that a slow store adds, and the most that it may take before nobody waits for it.
	// While parties wait, it is given stays every storeGap.
	storePatience, storeGap = 250 * time.Millisecond, 20 * time.Millisecond
	// hungAfter is how long one save may take before nobody waits for the next.
	hungAfter = time.Second
	// partWithin is how long a coordinator that stops tries to store what it has, since its disk may be replaced next.
	partWithin = time.Second
	// recentStays is a whole fleet's, in about 10 MB.
	recentStays = 1 << 19
)

// A batch is one file: the ids of some stays' reports, a line each.
type batch struct {
	name string
	// lines is nil if they are only in the file, which has the first saved bytes of them, with checksums.
	lines []byte
	saved int
	// A batch that is closed takes no more.
	closed bool
}

// A Queue is safe for concurrent use.
type Queue struct {
	dir  string
	log  *slog.Logger
	seed maphash.Seed
	// wake has the next save begin, and awaited the next flush.
	wake, awaited chan struct{}

	mu      sync.Mutex
	batches []*batch
	next    uint64
	// unsaved have lines that their files lack, and the files of the stored are yet to be deleted.
	unsaved []*batch
	stored  []string
	// saved is closed when the last stay to be added is on the disk. nextSave is for those that no save has taken yet.
	saved, nextSave chan struct{}
	// saving is when the save that is under way began, or zero.
	saving time.Time
	// flushed, nextFlush and flushing are the same for the store. slow is set if the last flush failed, or outlasted storePatience.
	flushed, nextFlush chan struct{}
	flushing           time.Time
	slow               bool
	// recent and older are the stays that need not be added again.
	recent, older map[uint64]struct{}
	// lost is set once a stay may be neither here nor in the store.
	lost bool
}

// Open takes up what an earlier process left. A disk that cannot be read is no error: calls can be set up without one.
func Open(dir string, log *slog.Logger) *Queue {
	q := &Queue{dir: dir, log: log, seed: maphash.MakeSeed(), wake: make(chan struct{}, 1), awaited: make(chan struct{}, 1)}
	q.nextSave, q.nextFlush = make(chan struct{}), make(chan struct{})
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		q.lose(err)
		q.next = uint64(time.Now().UnixNano()) // so as to write over none of them
	}
	for _, f := range files {
		var number uint64
		if _, err := fmt.Sscanf(f.Name(), "%x", &number); err == nil {
			q.batches, q.next = append(q.batches, &batch{name: f.Name(), closed: true}), max(q.next, number+1)
		}
	}
	return q
}

func (q *Queue) lose(why error) {
	if !q.lost {
		q.log.Error("some stays cannot be recorded, so no call is reconciled until this coordinator is restarted", "err", why)
	}
	q.lost = true
}

// Add takes the id that a stay's report will have. It never waits.
func (q *Queue) Add(id string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.has(id) && (len(q.batches) > mostBatches || len(q.unsaved) >= mostInMemory) {
		// What stands for it must outlast this process. That takes a megabyte a day at most.
		q.lose(errors.New("too many are waiting for the store"))
		id = fmt.Sprint(archive.Overflow(archive.CallOf(id)), time.Now().Unix()/(24*60*60), archive.Shown)
	}
	if q.has(id) {
		return
	}
	if n := len(q.batches); n == 0 || q.batches[n-1].closed {
		q.batches = append(q.batches, &batch{name: fmt.Sprintf("%016x", q.next)})
		q.next++
	}
	if q.recent == nil || len(q.recent) >= recentStays {
		q.recent, q.older = map[uint64]struct{}{}, q.recent
	}
	q.recent[maphash.String(q.seed, id)] = struct{}{}
	b := q.batches[len(q.batches)-1]
	b.lines = append(append(b.lines, id...), '\n')
	if b.closed = len(b.lines) >= batchBytes; !slices.Contains(q.unsaved, b) {
		q.unsaved = append(q.unsaved, b)
	}
	q.saved, q.flushed = q.nextSave, q.nextFlush
	rouse(q.wake)
}

func (q *Queue) has(id string) bool {
	hash := maphash.String(q.seed, id)
	_, isRecent := q.recent[hash]
	_, isOlder := q.older[hash]
	return isRecent || isOlder
}

func rouse(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// AwaitSave returns when what has been added is on the disk and in the store, unless those have failed or are too slow.
func (q *Queue) AwaitSave() {
	began := time.Now()
	lasts := func(since time.Time, d time.Duration) bool { return !since.IsZero() && began.Sub(since) > d }
	q.mu.Lock()
	saved, hung := q.saved, lasts(q.saving, hungAfter)
	flushed, slow := q.flushed, q.slow || lasts(q.flushing, storePatience)
	q.mu.Unlock()
	await := func(done chan struct{}, patience time.Duration) {
		select {
		case <-done:
		case <-time.After(patience - time.Since(began)):
		}
	}
	if flushed != nil && !slow {
		rouse(q.awaited)
		await(flushed, storePatience)
	}
	if saved != nil && !hung {
		await(saved, savePatience)
	}
}

// Waiting returns a call's stays that the store may lack, and whether those are all.
func (q *Queue) Waiting(call string) (ids []string, all bool) {
	q.mu.Lock()
	var texts [][]byte
	all = !q.lost && len(q.batches) <= mostInMemory
	for _, b := range q.batches[:min(len(q.batches), mostInMemory)] {
		texts, all = append(texts, b.lines), all && b.lines != nil
	}
	q.mu.Unlock()
	prefix, overflow := []byte(call+"/"), []byte(archive.Overflow(call))
	for _, text := range texts {
		for line := range bytes.Lines(text) {
			if bytes.HasPrefix(line, prefix) || bytes.HasPrefix(line, overflow) {
				ids = append(ids, string(line[:len(line)-1]))
			}
		}
	}
	return ids, all
}

// Run saves stays and hands them to the store, until ctx ends.
func (q *Queue) Run(ctx context.Context, store func(ctx context.Context, lines []byte) error) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		for ; ctx.Err() == nil; wait.For(ctx, saveGap) {
			select {
			case <-q.wake:
			case <-ctx.Done():
			}
			q.save()
		}
		q.save()
	})
	for wait.For(ctx, storeGap) {
		select {
		case <-q.awaited:
		case <-time.After(storeEvery - storeGap):
		}
		q.flush(ctx, store)
	}
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), partWithin)
	defer cancel()
	q.flush(parting, store)
}

// flush hands the store what has been added so far, until that fails.
func (q *Queue) flush(ctx context.Context, store func(context.Context, []byte) error) {
	q.mu.Lock()
	all, done, failed := slices.Clone(q.batches), q.nextFlush, false
	q.nextFlush, q.flushing = make(chan struct{}), time.Now()
	q.mu.Unlock()
	defer func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.slow, q.flushing = failed || time.Since(q.flushing) > storePatience, time.Time{}
		close(done)
	}()
	for some := range slices.Chunk(all, batchesAtOnce) {
		errs := make([]error, len(some))
		var storing sync.WaitGroup
		for i, b := range some {
			storing.Go(func() { errs[i] = q.hand(ctx, b, store) })
		}
		storing.Wait()
		if failed = errors.Join(errs...) != nil; failed {
			return
		}
	}
}

func (q *Queue) hand(ctx context.Context, b *batch, store func(context.Context, []byte) error) error {
	q.mu.Lock()
	lines := b.lines
	b.closed = true
	q.mu.Unlock()
	if lines == nil {
		text, err := os.ReadFile(filepath.Join(q.dir, b.name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil // it goes on waiting, and holds up no other
		}
		for line := range bytes.Lines(text) {
			if id := durable.ReadLine(line); id != nil { // the last may be torn, and any may be damaged
				lines = append(append(lines, id...), '\n')
			}
		}
	}
	if err := store(ctx, lines); err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	is := func(o *batch) bool { return o == b }
	q.batches, q.unsaved = slices.DeleteFunc(q.batches, is), slices.DeleteFunc(q.unsaved, is)
	if len(q.stored) < mostBatches { // or the disk has hung, and has no such file
		q.stored = append(q.stored, b.name)
	}
	rouse(q.wake)
	return nil
}

// save is all that writes to the disk, so that nothing else waits if that hangs.
func (q *Queue) save() {
	q.mu.Lock()
	unsaved, stored, done := slices.Clone(q.unsaved), q.stored, q.nextSave
	q.stored, q.nextSave, q.saving = nil, make(chan struct{}), time.Now()
	q.mu.Unlock()
	for _, b := range unsaved {
		q.mu.Lock()
		lines := b.lines
		q.mu.Unlock()
		if q.write(b.name, lines, b.saved) != nil {
			break // the store logs a failed disk
		}
		q.mu.Lock()
		if b.saved = len(lines); b.saved == len(b.lines) {
			q.unsaved = slices.DeleteFunc(q.unsaved, func(o *batch) bool { return o == b })
			if b.closed && len(q.batches) > mostInMemory {
				b.lines = nil
			}
		}
		q.mu.Unlock()
	}
	close(done)
	for _, name := range stored {
		os.Remove(filepath.Join(q.dir, name)) // one that comes back is only stored again
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.saving = time.Time{}
}

// checked returns lines as they are in a file.
func checked(lines []byte) (text []byte) {
	for line := range bytes.Lines(lines) {
		text = durable.AppendLine(text, line[:len(line)-1])
	}
	return text
}

// write adds to a file the lines from an offset on.
func (q *Queue) write(name string, lines []byte, from int) error {
	if err := durable.MakeDir(q.dir); err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(q.dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(checked(lines[from:]), int64(len(checked(lines[:from]))))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil || from > 0 {
		return err
	}
	return durable.SyncDir(q.dir)
}
