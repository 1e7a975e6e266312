package raftlog

import (
	"errors"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/harborline/harborline/internal/sys/kv"
	"github.com/hashicorp/raft"
)

// A snapshot here holds no data. It is only a mark, which says that the archive
// has everything up to some entry on disk, so that the log before it may go.

// ErrStaleSnapshot refuses to move the mark back.
var ErrStaleSnapshot = errors.New("a newer snapshot is here already")

// Dropped returns the entry up to which the archive must stand in for the log.
func (l *Log) Dropped() uint64 { return l.summary.Load().snapshot.Index }

// FirstMark is the lowest index for a mark. Raft would send entry 1 to a follower
// without asking what came before it, and a mark's stand-in must never be sent.
const FirstMark = 2

// FirstTerm is the term of the mark that starts a history. No leader ever has it.
const FirstTerm = 1

// Found forgets any history, and starts a cluster's with a mark.
func (l *Log) Found(cluster, index uint64, members raft.Configuration) error {
	for id := range l.heard {
		l.heard[id].Store(0)
	}
	meta := newMeta(index, FirstTerm, members, 1)
	return l.write(func(b *pebble.Batch, s *summary) error {
		*s = summary{snapshot: meta}
		return errors.Join(b.DeleteRange([]byte("a"), []byte("z"), nil),
			s.set(b, clusterKey, encodeNumber(cluster)), s.set(b, termKey, encodeNumber(FirstTerm)),
			encode(b, snapshotKey, meta), putStandIn(b, meta))
	}, l.findEnds)
}

func putStandIn(b *pebble.Batch, meta raft.SnapshotMeta) error {
	return putEntry(b, &raft.Log{Index: meta.Index, Term: meta.Term, Type: raft.LogNoop})
}

// Create implements raft.SnapshotStore.
func (l *Log) Create(_ raft.SnapshotVersion, index, term uint64, members raft.Configuration, membersIndex uint64, _ raft.Transport) (raft.SnapshotSink, error) {
	return sink{l, newMeta(index, term, members, membersIndex)}, nil
}

// List implements raft.SnapshotStore.
func (l *Log) List() ([]*raft.SnapshotMeta, error) {
	if meta := l.summary.Load().snapshot; meta.Index > 0 {
		return []*raft.SnapshotMeta{&meta}, nil
	}
	return nil, nil
}

// Open implements raft.SnapshotStore. The newest mark will do for any older one.
func (l *Log) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta := l.summary.Load().snapshot
	return &meta, io.NopCloser(strings.NewReader("")), nil
}

func newMeta(index, term uint64, members raft.Configuration, membersIndex uint64) raft.SnapshotMeta {
	return raft.SnapshotMeta{
		Version: raft.SnapshotVersionMax, ID: strconv.FormatUint(index, 10),
		Index: index, Term: term, Configuration: members, ConfigurationIndex: membersIndex,
	}
}

// mark saves a snapshot. If the log does not lead up to it, the entries before
// it go in the same write: a crash must not leave them to be taken for history.
// A stand-in entry is left at the mark, since a follower can match a leader's
// entries only against its log.
func (l *Log) mark(meta raft.SnapshotMeta) error {
	stale := false
	err := l.write(func(b *pebble.Batch, s *summary) error {
		if stale = meta.Index < s.snapshot.Index; stale {
			return nil
		}
		s.snapshot = meta
		entry, err := kv.Get(l.db, entryKey(meta.Index))
		if number(entry) != meta.Term {
			err = errors.Join(err, b.DeleteRange(entryKey(0), entryKey(meta.Index), nil), putStandIn(b, meta),
				b.DeleteRange(membersKey(0), membersKey(math.MaxUint64), nil))
		}
		return errors.Join(err, encode(b, snapshotKey, meta))
	}, l.findEnds)
	if stale {
		return ErrStaleSnapshot
	}
	return err
}

type sink struct {
	log  *Log
	meta raft.SnapshotMeta
}

func (s sink) Write(b []byte) (int, error) { return len(b), nil }
func (s sink) ID() string                  { return s.meta.ID }
func (s sink) Cancel() error               { return nil }
func (s sink) Close() error                { return s.log.mark(s.meta) }
