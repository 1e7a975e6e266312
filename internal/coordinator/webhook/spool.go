package webhook

import (
	"cmp"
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
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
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

// An event is a webhook that waits. Position is its report's place in the store, if it has one.
type event struct {
	backend.Event
	Position archive.Position `json:"position,omitempty"`
	// Told is the latest that a join or leave can have been heard, in Unix seconds.
	Told int64 `json:"told,omitempty"`
}

// nameFormat is a file's number, and its first report.
const nameFormat = "%016x-%d.json"

// A batch is one file.
type batch struct {
	name  string
	bytes int64
	// first is the earliest of its reports, or 0 if it has none.
	first archive.Position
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
		var first archive.Position
		_, otherFile := fmt.Sscanf(f.Name(), nameFormat, &number, &first)
		if info, gone := f.Info(); otherFile == nil && gone == nil {
			s.batches = append(s.batches, &batch{name: f.Name(), bytes: info.Size(), first: first, due: due})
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

// reportBytes is the part of size that reports take.
func (s *spool) reportBytes() (n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.batches {
		if b.first > 0 {
			n += b.bytes
		}
	}
	return n
}

// add returns once the events are on the disk.
func (s *spool) add(events []event, due time.Time, tries int) error {
	if len(events) == 0 {
		return nil
	}
	// A file has only reports or none, so that each kind has its own room.
	isReport := func(e event) bool { return e.Position > 0 }
	if others := slices.DeleteFunc(slices.Clone(events), isReport); 0 < len(others) && len(others) < len(events) {
		reports := slices.DeleteFunc(slices.Clone(events), func(e event) bool { return !isReport(e) })
		return errors.Join(s.add(others, due, tries), s.add(reports, due, tries))
	}
	text, err := json.Marshal(events)
	if err != nil {
		return err
	}
	// What a round leaves is merged, and would otherwise grow for as long as the receiver is dead.
	if half := len(events) / 2; len(text) > roundBytes && half > 0 {
		return errors.Join(s.add(events[:half], due, tries), s.add(events[half:], due, tries))
	}
	text = durable.AppendLine(nil, text)
	var first archive.Position
	for _, e := range events {
		first = earlier(first, e.Position)
	}
	s.mu.Lock()
	b := &batch{fmt.Sprintf(nameFormat, s.next, first), int64(len(text)), first, due, tries}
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

// firstReport returns the earliest report that waits, or 0.
func (s *spool) firstReport() (first archive.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.batches {
		first = earlier(first, b.first)
	}
	return first
}

// earlier takes 0 for no position.
func earlier(a, b archive.Position) archive.Position { return cmp.Or(min(a, b), a, b) }

// after returns the batches that were begun after the named one, in that order.
func (s *spool) after(name string) []*batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := slices.DeleteFunc(slices.Clone(s.batches), func(b *batch) bool { return b.name <= name })
	slices.SortFunc(found, func(a, b *batch) int { return cmp.Compare(a.name, b.name) })
	return found
}

// precedes reports whether a name comes after every one that the spool has given so far.
func (s *spool) precedes(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return name >= fmt.Sprintf(nameFormat, s.next, 0)
}

// due returns the batches whose time has come, the untried and then the rest, oldest first, until they pass most bytes.
func (s *spool) due(now time.Time, most int64) (found []*batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, tried := range []bool{false, true} {
		for _, b := range s.batches {
			if b.tries > 0 == tried && !b.due.After(now) {
				found = append(found, b)
				if most -= b.bytes; most < 0 {
					return found
				}
			}
		}
	}
	return found
}

func (s *spool) read(b *batch) (events []event, _ error) {
	text, err := os.ReadFile(filepath.Join(s.dir, b.name))
	if err != nil {
		return nil, err
	} else if text = durable.ReadLine(text); text == nil {
		return nil, errors.New("its checksum is wrong")
	}
	err = json.Unmarshal(text, &events)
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
