package webhook

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/durable"
)

// A spool keeps events on disk until they are delivered, in files that are written once.
type spool struct {
	dir string

	mu      sync.Mutex
	batches []*batch
	bytes   int64
	next    uint64
}

// A batch is one file.
type batch struct {
	name  string
	bytes int64
	// due and tries are the sender's alone, and start again with the process.
	due   time.Time
	tries int
}

// openSpool returns a spool that can be used, whatever the error.
func openSpool(dir string, due time.Time) (*spool, error) {
	s := &spool{dir: dir, next: uint64(time.Now().UnixNano())} // past any file that could not be listed
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, f := range files {
		var number uint64
		_, otherFile := fmt.Sscanf(f.Name(), "%x.json", &number)
		if info, gone := f.Info(); otherFile == nil && gone == nil {
			s.batches = append(s.batches, &batch{name: f.Name(), bytes: info.Size(), due: due})
			s.bytes, s.next = s.bytes+info.Size(), max(s.next, number+1)
		}
	}
	return s, err
}

func (s *spool) size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// add returns once the events are on the disk.
func (s *spool) add(events []backend.Event, due time.Time, tries int) error {
	if len(events) == 0 {
		return nil
	}
	text, err := json.Marshal(events)
	if err != nil {
		return err
	}
	// What a round leaves is merged, and would otherwise grow for as long as the receiver is dead.
	if half := len(events) / 2; len(text) > roundBytes && half > 0 {
		return errors.Join(s.add(events[:half], due, tries), s.add(events[half:], due, tries))
	}
	s.mu.Lock()
	b := &batch{fmt.Sprintf("%016x.json", s.next), int64(len(text)), due, tries}
	s.next++
	s.mu.Unlock()
	if err := durable.WriteFile(filepath.Join(s.dir, b.name), text); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batches, s.bytes = append(s.batches, b), s.bytes+b.bytes
	return nil
}

// due returns the batches whose time has come, oldest first, until they pass most bytes.
func (s *spool) due(now time.Time, most int64) (found []*batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.batches {
		if !b.due.After(now) {
			found = append(found, b)
			if most -= b.bytes; most < 0 {
				break
			}
		}
	}
	return found
}

func (s *spool) read(b *batch) (events []backend.Event, _ error) {
	text, err := os.ReadFile(filepath.Join(s.dir, b.name))
	if err == nil {
		err = json.Unmarshal(text, &events)
	}
	return events, err
}

// remove need not be durable: a file that comes back is only sent again.
func (s *spool) remove(done []*batch) {
	gone := map[*batch]bool{}
	for _, b := range done {
		gone[b] = true
		os.Remove(filepath.Join(s.dir, b.name))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batches = slices.DeleteFunc(s.batches, func(b *batch) bool { return gone[b] })
	for _, b := range done {
		s.bytes -= b.bytes
	}
}
