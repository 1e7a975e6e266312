package roster

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A snapshot is this line, and then a stream of gobs: a head, and chunks up to one that says it is the last.
// A later release may add fields. If it does more, it writes another number, and still reads this one.
const snapshotFormat = "harborline roster 1\n"

// chunkSize bounds the memory that encoding takes.
const chunkSize = 4096

type head struct {
	History       history
	Date          time.Duration
	At            Point
	Keys          Keys
	Cursors       cursors
	LastRemoval   uint64
	EndedLengths  []int
	Forgotten     int64
	Lives         tokenLives
	Release       int
	NumberLengths []int
}

type chunk struct {
	Calls    []storedCall
	Absent   map[string][]Absent
	Sleepers sleepers
	Removals []Removal
	Events   []Event
	// Ended and Numbers have keys and values in turn, of the generation with that index.
	Ended, Numbers []uint64
	Generation     int
	Folded         folded
	Last           bool
}

// A storedCall has no nil among its members, which gob cannot write.
type storedCall struct {
	Name    string
	Members []*Member
	Version time.Duration
	Visit   uint32
	Counted time.Duration
	Changed uint64
	Heard   [wire.MainPlaces]uint32
	Offered [wire.MainPlaces]bool
	// Extra has the other places, apart, since gob refuses an array of another length.
	Extra []storedExtra
}

type storedExtra struct {
	Member  *Member
	Heard   uint32
	Offered bool
}

// Snapshot returns a function that writes the state as it is now. That may run while later entries are applied.
func (s *State) Snapshot() (write func(io.Writer) error) {
	h := head{History: s.history, Date: s.date, At: s.at, Keys: s.keys, Cursors: s.outbox.cursors, LastRemoval: s.removals.last, Forgotten: s.removals.forgotten}
	h.Cursors.Spilled = maps.Clone(h.Cursors.Spilled)
	h.Lives, h.Release = maps.Clone(s.lives), s.oldest
	absent, asleep, runs := maps.Clone(s.absent), maps.Clone(s.sleepers), s.removals.folded
	calls, removals, events := maps.Clone(s.calls), s.removals.all, s.outbox.events
	ended, numbers := s.ended.frozen(), s.numbers.frozen()
	h.EndedLengths, h.NumberLengths = ended.lengths(), numbers.lengths()
	return func(w io.Writer) error {
		_, err := io.WriteString(w, snapshotFormat)
		out := gob.NewEncoder(w)
		put := func(v any) {
			if err == nil {
				err = out.Encode(v)
			}
		}
		put(h)
		for names := range slices.Chunk(slices.Collect(maps.Keys(calls)), chunkSize) {
			var c chunk
			for _, name := range names {
				c.Calls = append(c.Calls, store(name, calls[name]))
			}
			put(c)
		}
		for some := range inChunks(absent) {
			put(chunk{Absent: some})
		}
		for some := range inChunks(asleep) {
			put(chunk{Sleepers: some})
		}
		for some := range slices.Chunk(removals, chunkSize) {
			put(chunk{Removals: some})
		}
		for one := range slices.Chunk(runs, 1) {
			put(chunk{Folded: one})
		}
		for some := range slices.Chunk(events, chunkSize) {
			put(chunk{Events: some})
		}
		for i, pairs := range ended.pairs {
			put(chunk{Generation: i, Ended: pairs})
		}
		for i, pairs := range numbers.pairs {
			put(chunk{Generation: i, Numbers: pairs})
		}
		put(chunk{Last: true})
		return err
	}
}

func inChunks[V any](all map[string]V) iter.Seq[map[string]V] {
	return func(yield func(map[string]V) bool) {
		for names := range slices.Chunk(slices.Collect(maps.Keys(all)), chunkSize) {
			some := make(map[string]V, len(names))
			for _, name := range names {
				some[name] = all[name]
			}
			if !yield(some) {
				return
			}
		}
	}
}

func store(name string, c Call) storedCall {
	stored := storedCall{Name: name, Version: c.Version, Visit: c.Visit, Counted: c.Counted, Changed: c.Changed}
	copy(stored.Heard[:], c.Heard[:])
	copy(stored.Offered[:], c.Offered[:])
	for slot, m := range c.Slots {
		if m != nil && m.Slot.Extra() {
			stored.Extra = append(stored.Extra, storedExtra{m, c.Heard[slot], c.Offered[slot]})
		} else if m != nil {
			stored.Members = append(stored.Members, m)
		}
	}
	return stored
}

// Restore reads a snapshot.
func Restore(r io.Reader) (*State, error) {
	buffered := bufio.NewReader(r)
	if line, _ := buffered.ReadSlice('\n'); string(line) != snapshotFormat {
		return nil, fmt.Errorf("the roster's snapshot begins %.30q, and this release reads only %q", line, snapshotFormat)
	}
	in, s := gob.NewDecoder(buffered), New()
	var h head
	if err := in.Decode(&h); err != nil {
		return nil, fmt.Errorf("the roster's snapshot: %w", err)
	}
	s.history, s.keys, s.outbox.cursors, s.removals.last = h.History, h.Keys, h.Cursors, h.LastRemoval
	s.date, s.at, s.removals.forgotten, s.oldest = h.Date, h.At, h.Forgotten, h.Release
	maps.Copy(s.lives, h.Lives)
	s.ended, s.numbers = endedOf(h.EndedLengths), endedOf(h.NumberLengths)
	for {
		var c chunk
		if err := in.Decode(&c); err != nil {
			return nil, fmt.Errorf("the roster's snapshot: %w", err)
		} else if c.Last {
			s.recount()
			return s, nil
		}
		s.absorb(c)
	}
}

func (s *State) absorb(c chunk) {
	for _, stored := range c.Calls {
		call := Call{Version: stored.Version, Visit: stored.Visit, Counted: stored.Counted, Changed: stored.Changed}
		copy(call.Heard[:], stored.Heard[:])
		copy(call.Offered[:], stored.Offered[:])
		for _, m := range stored.Members {
			call.Slots[m.Slot] = m
		}
		for _, e := range stored.Extra {
			call.Slots[e.Member.Slot], call.Heard[e.Member.Slot], call.Offered[e.Member.Slot] = e.Member, e.Heard, e.Offered
		}
		s.keep(stored.Name, call)
	}
	maps.Copy(s.absent, c.Absent)
	maps.Copy(s.sleepers, c.Sleepers)
	for _, n := range c.Removals {
		s.removals.add(n)
	}
	s.removals.folded = append(s.removals.folded, c.Folded...)
	s.outbox.events = append(s.outbox.events, c.Events...)
	s.ended.absorb(c.Generation, c.Ended)
	s.numbers.absorb(c.Generation, c.Numbers)
}

// frozen returns a copy that later entries do not change.
func (e ended) frozen() ended {
	if e = slices.Clone(e); len(e) > 0 {
		e[0] = maps.Clone(e[0])
	}
	return e
}

func (e ended) lengths() (all []int) {
	for _, generation := range e {
		all = append(all, len(generation))
	}
	return all
}

// pairs yields each generation's index with some of its keys and values, which must not be kept.
func (e ended) pairs(yield func(int, []uint64) bool) {
	for i, generation := range e {
		var some []uint64
		for key, packed := range generation {
			if some = append(some, key, uint64(packed)); len(some) < chunkSize {
				continue
			} else if !yield(i, some) {
				return
			}
			some = some[:0]
		}
		if !yield(i, some) {
			return
		}
	}
}

func endedOf(lengths []int) (e ended) {
	for _, n := range lengths {
		e = append(e, make(map[uint64]uint32, min(n, mostInGeneration)))
	}
	return e
}

func (e ended) absorb(generation int, pairs []uint64) {
	for i := 0; i+1 < len(pairs); i += 2 {
		e[generation][pairs[i]] = uint32(pairs[i+1])
	}
}
