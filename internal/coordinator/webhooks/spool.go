package webhooks

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/durable"
)

// A filed event is one of a file's, which is a checksummed line with a JSON array of them.
type filed struct {
	backend.Event
	// Position is set by an earlier release for a report, which is read from the store instead.
	Position uint64 `json:"position,omitempty"`
	// Told is the latest that it can have happened, in Unix seconds.
	Told int64 `json:"told,omitempty"`
}

func encodeFile(events []filed) []byte {
	text, _ := json.Marshal(events)
	return durable.AppendLine(nil, text)
}

var errNoCopy = errors.New("the file is damaged or missing")

func decodeFile(text []byte) (events []filed, _ error) {
	if json.Unmarshal(durable.ReadLine(text), &events) != nil {
		return nil, errNoCopy
	}
	return events, nil
}

// A label is what a file's name says of its events, so that they can be told of though it is damaged. Its dates are in Unix seconds.
type label struct {
	from, until, count int64
	id                 uint64
}

const labelFormat = "%d-%d-%d-%x.json"

func labelOf(events []filed) label {
	f := label{from: math.MaxInt64, count: int64(len(events)), id: rand.Uint64()}
	for _, e := range events {
		at := max(e.Timestamp.Unix(), 0)
		if f.from, f.until = min(f.from, at), max(f.until, at); e.Type == backend.EventsLost {
			f.from = min(f.from, max(e.Data.From.Unix(), 0))
		}
	}
	return f
}

func (f label) String() string { return fmt.Sprintf(labelFormat, f.from, f.until, f.count, f.id) }

func parseLabel(name string) (f label, ok bool) {
	fmt.Sscanf(name, labelFormat, &f.from, &f.until, &f.count, &f.id)
	return f, f.String() == name
}

// rememberFor is how long a file is known to be done with. A coordinator that has been away for longer only has it sent again.
const rememberFor = 24 * time.Hour

// A spool is one coordinator's files. Every copy of a file has at least those of its events that are still owed.
// It is safe for concurrent use, and holds no lock while it waits for the disk.
type spool struct {
	dir string

	mu       sync.Mutex
	held     map[string]label
	finished map[string]time.Time
	// version changes whenever those do.
	version uint64
}

func openSpool(dir string, log *slog.Logger) *spool {
	s := &spool{dir: dir, held: map[string]label{}, finished: map[string]time.Time{}, version: rand.Uint64()}
	entries, _ := os.ReadDir(dir) // usually there is none
	for _, e := range entries {
		if f, ok := parseLabel(e.Name()); ok {
			s.held[e.Name()] = f
		} else if filepath.Ext(e.Name()) != ".json" {
			continue
		} else if err := s.relabel(filepath.Join(dir, e.Name())); err != nil {
			log.Error("a file of webhooks cannot be read, and waits for the next start", "file", e.Name(), "err", err)
		}
	}
	return s
}

// relabel takes in a file of an earlier release, whose name another coordinator may have given to other events.
func (s *spool) relabel(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	f := label{until: time.Now().Unix(), count: 1, id: rand.Uint64()}
	if events, err := decodeFile(text); err == nil {
		f = labelOf(events)
	}
	if err = os.Rename(path, filepath.Join(s.dir, f.String())); err == nil {
		s.held[f.String()] = f
	}
	return err
}

func (s *spool) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *spool) list() (names []string) {
	s.locked(func() { names = slices.Collect(maps.Keys(s.held)) })
	return names
}

func (s *spool) state(name string) (held, finished bool) {
	s.locked(func() {
		_, held = s.held[name]
		_, finished = s.finished[name]
	})
	return held, finished
}

// sum returns the label that one file of all their events would have.
func (s *spool) sum() label {
	all := label{from: math.MaxInt64}
	s.locked(func() {
		for _, f := range s.held {
			all.from, all.until, all.count = min(all.from, f.from), max(all.until, f.until), all.count+f.count
		}
	})
	return all
}

// read returns a file's text, if it is sound.
func (s *spool) read(name string) ([]byte, error) {
	text, err := os.ReadFile(filepath.Join(s.dir, name))
	if errors.Is(err, os.ErrNotExist) || err == nil && durable.ReadLine(text) == nil {
		return nil, errNoCopy
	}
	return text, err
}

func (s *spool) write(name string, text []byte) error {
	if err := durable.WriteFile(filepath.Join(s.dir, name), text); err != nil {
		return err
	}
	s.locked(func() {
		s.held[name], _ = parseLabel(name)
		s.version++
	})
	if _, finished := s.state(name); finished {
		s.finish(name)
	}
	return nil
}

// finish deletes some files, here and so in time everywhere. If that fails, they are only sent again.
func (s *spool) finish(names ...string) {
	for _, name := range names {
		s.locked(func() {
			delete(s.held, name)
			s.finished[name] = time.Now()
			s.version++
		})
		os.Remove(filepath.Join(s.dir, name))
	}
}

// describe lists the files, unless they are as at some version.
func (s *spool) describe(seen uint64) (a Answer) {
	s.locked(func() {
		if a.Version = s.version; seen != s.version {
			maps.DeleteFunc(s.finished, func(_ string, at time.Time) bool { return time.Since(at) > rememberFor })
			a.Held, a.Finished = slices.Collect(maps.Keys(s.held)), slices.Collect(maps.Keys(s.finished))
		}
	})
	return a
}
