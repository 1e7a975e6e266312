package raftlog

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/hashicorp/raft"
)

// A tail has all that five nodes can have on their way when a leader loses its followers.
const tailEntries, tailBytes = 1024, 8 << 20

// A Tail is the last entries of a log, in order. The first only says what the rest follow, since it may be a mark's stand-in.
type Tail []*raft.Log

func pointOf(e *raft.Log) Point { return Point{e.Term, e.Index} }

func (t Tail) find(p Point) int {
	return slices.IndexFunc(t, func(e *raft.Log) bool { return pointOf(e) == p })
}

// From leaves out what comes before an entry, if it has that.
func (t Tail) From(p Point) Tail { return t[max(t.find(p), 0):] }

// Between is empty unless it reaches one entry. It then goes on towards another, but stops short of any change of members.
func (t Tail) Between(least, most Point) Tail {
	end := slices.IndexFunc(t, func(e *raft.Log) bool { return !pointOf(e).Before(least) }) + 1
	for end > 0 && end < len(t) {
		if t[end].Type == raft.LogConfiguration || most.Before(pointOf(t[end])) {
			break
		}
		end++
	}
	return t[:end]
}

// Tail goes back to an entry, or as far as a Tail may.
func (l *Log) Tail(from Point) (t Tail) {
	view := l.db.NewSnapshot() // a new leader may be replacing these entries
	defer view.Close()
	for index, size := l.Standing().Last.Index, 0; len(t) < tailEntries && size < tailBytes; index-- {
		e := new(raft.Log)
		if l.read(view, index, e) != nil {
			break
		}
		if t, size = append(t, e), size+len(e.Data); pointOf(e) == from {
			break
		}
	}
	slices.Reverse(t)
	return t
}

// Splice makes the log a copy of one that is more up to date, in one write. It does nothing unless they share an entry of the tail.
// Raft must not be running.
func (l *Log) Splice(t Tail) error {
	if len(t) == 0 || !l.Standing().Last.Before(pointOf(t[len(t)-1])) {
		return nil
	}
	for i := len(t) - 2; i >= 0 && t[i].Index >= l.Dropped(); i-- {
		if own := new(raft.Log); l.GetLog(t[i].Index, own) == nil && own.Term == t[i].Term {
			return l.write(func(b *pebble.Batch, s *summary) error {
				return errors.Join(deleteEntries(b, own.Index+1, math.MaxUint64), s.store(b, t[i+1:]))
			}, l.findEnds)
		}
	}
	return nil
}
