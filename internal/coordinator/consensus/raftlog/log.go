// Package raftlog keeps in Pebble what Raft must not forget: its log, its
// votes, and how much of the log it has dropped. Every write is synced.
package raftlog

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus/counted"
	"github.com/harborline/harborline/internal/sys/kv"
)

// A Point is a log entry's place in history.
type Point struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Before reports whether a log that ends at p is less up to date than one that ends at q.
func (p Point) Before(q Point) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) < 0
}

// Empty reports whether a log that ends at p has no history.
func (p Point) Empty() bool { return p.Index == 0 }

// MostNodes is the size of the largest cluster.
const MostNodes = 5

// A Standing is what a node's disk says of its past.
type Standing struct {
	// Cluster tells one cluster's history from another's.
	Cluster uint64  `json:"cluster"`
	Term    uint64  `json:"term"`
	Last    Point   `json:"last"`
	Members Members `json:"members"`
	Tally
}

// Members are the nodes in a log's latest configuration, whether they vote or not.
type Members []string

// Has reports whether a node is one.
func (m Members) Has(id string) bool { return slices.Contains(m, id) }

// HasID is Has, by a node's number.
func (m Members) HasID(id int) bool { return m.Has(strconv.Itoa(id)) }

// Size returns the size of their cluster, or 0 if there are none. Sizes are odd, and one node may be out.
func (m Members) Size() int { return min(len(m), 1) * (len(m) | 1) }

// A Tally shows up a disk that has been rolled back. It is saved with every write.
type Tally struct {
	// Writes counts the log's writes, and Heard is the most that each peer has been heard to count.
	Writes uint64            `json:"writes"`
	Heard  [MostNodes]uint64 `json:"heard"`
	// Mending is set from when the disk was found to be empty or old, until the node has caught up.
	Mending bool `json:"mending"`
	// Promised is the ballot of a history that is being founded, if the node has left its own for it.
	Promised uint32  `json:"promised,omitempty"`
	Witness  Witness `json:"witness,omitzero"`
}

// A Witness says that Heard covers every answer that the node has counted for the entries after From, as long as its log ends at Last.
type Witness struct {
	From Point `json:"from"`
	Last Point `json:"last"`
}

// Unwitnessed returns the last entry of which a node that starts from this disk cannot say who else had it.
func (s Standing) Unwitnessed() Point {
	if s.Witness.Last == s.Last {
		return s.Witness.From
	}
	return s.Last
}

var (
	termKey     = []byte("CurrentTerm") // Raft's own name for it
	clusterKey  = []byte("Cluster")
	snapshotKey = []byte("Snapshot")
	tallyKey    = []byte("Tally")
)

// Entries sort before settings, so that new entries and a changed setting make one narrow range to compact.
func entryKey(index uint64) []byte   { return binary.BigEndian.AppendUint64([]byte("e"), index) }
func membersKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("c"), index) }
func settingKey(name []byte) []byte  { return append([]byte("s"), name...) }

// batches sorts after all that Found deletes.
const batches counted.Keys = "z"

// An entry's value is its term, its type and its data.
const entryHeader = 9

// A Log is Raft's LogStore, StableStore and SnapshotStore.
type Log struct {
	db *pebble.DB
	// check sees each error from the disk. Raft panics on most, so check need not return.
	check func(error) error

	writing      sync.Mutex
	writingSince atomic.Pointer[time.Time]
	// summary is kept in memory, so that it can be told even while the disk hangs.
	summary atomic.Pointer[summary]
	heard   [MostNodes]atomic.Uint64
}

type summary struct {
	cluster, term uint64
	first         uint64
	last          Point
	snapshot      raft.SnapshotMeta
	tally         Tally
	members       Members
	// took is how long the last writes took, as a ring.
	took [15]time.Duration
}

// Open reads the log in db, which may be empty.
func Open(db *pebble.DB, check func(error) error) (*Log, error) {
	l := &Log{db: db, check: check}
	var s summary
	cluster, err1 := l.setting(clusterKey)
	term, err2 := l.setting(termKey)
	s.cluster, s.term = number(cluster), number(term)
	if err := errors.Join(err1, err2, batches.Check(db), l.decode(snapshotKey, &s.snapshot), l.decode(tallyKey, &s.tally), l.findEnds(&s)); err != nil {
		return nil, err
	}
	for id, writes := range s.tally.Heard {
		l.Hear(id, writes)
	}
	l.summary.Store(&s)
	return l, nil
}

// Standing returns what the disk holds, without touching it.
func (l *Log) Standing() Standing {
	s := l.summary.Load()
	last := s.last
	if dropped := (Point{s.snapshot.Term, s.snapshot.Index}); last.Before(dropped) {
		last = dropped
	}
	return Standing{s.cluster, s.term, last, s.members, l.withHeard(s.tally)}
}

// Hear notes how many writes a peer has made.
func (l *Log) Hear(id int, writes uint64) {
	for old := l.heard[id].Load(); writes > old && !l.heard[id].CompareAndSwap(old, writes); {
		old = l.heard[id].Load()
	}
}

func (l *Log) withHeard(t Tally) Tally {
	for id := range t.Heard {
		t.Heard[id] = l.heard[id].Load()
	}
	return t
}

// Join records a cluster as the node's own, and moves its term and its count of writes up to those given.
// Raft must not be running.
func (l *Log) Join(cluster, term, writes uint64, mending bool) error {
	return l.write(func(b *pebble.Batch, s *summary) error {
		s.tally.Writes, s.tally.Mending = max(s.tally.Writes, writes), mending
		return errors.Join(s.set(b, clusterKey, encodeNumber(cluster)), s.set(b, termKey, encodeNumber(max(term, s.term))))
	}, nil)
}

// Promise records a ballot, until the next Found.
func (l *Log) Promise(ballot uint32) error {
	return l.write(func(_ *pebble.Batch, s *summary) error { s.tally.Promised = ballot; return nil }, nil)
}

// Attest saves a Witness, and with it all that the node has heard.
func (l *Log) Attest(w Witness) error {
	return l.write(func(_ *pebble.Batch, s *summary) error { s.tally.Witness = w; return nil }, nil)
}

// SaveHeard writes only if the node has heard more since its last write.
func (l *Log) SaveHeard() error {
	if saved := l.summary.Load().tally; saved == l.withHeard(saved) {
		return nil
	}
	return l.write(func(*pebble.Batch, *summary) error { return nil }, nil)
}

// Mended records that the node has caught up.
func (l *Log) Mended() error {
	return l.write(func(_ *pebble.Batch, s *summary) error { s.tally.Mending = false; return nil }, nil)
}

// Stalled returns how long the write in progress has taken.
func (l *Log) Stalled() time.Duration {
	if since := l.writingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// WriteTime returns the median of the last writes.
func (l *Log) WriteTime() time.Duration {
	took := l.summary.Load().took
	slices.Sort(took[:])
	return took[len(took)/2]
}

// QuickestWithin returns the shortest of the last writes that together took some time, or 0 if they have not taken so long.
// A disk that has just turned slow shows here within that time, where the median would wait for eight of its writes.
func (l *Log) QuickestWithin(span time.Duration) time.Duration {
	s, inHand := l.summary.Load(), l.Stalled()
	if inHand >= span {
		return inHand
	}
	quickest, n := time.Duration(math.MaxInt64), uint64(len(s.took))
	for back := range n {
		took := s.took[(s.tally.Writes+n-back)%n]
		if quickest, inHand = min(quickest, took), inHand+took; inHand >= span {
			return quickest
		}
	}
	return 0
}

// FirstIndex implements raft.LogStore.
func (l *Log) FirstIndex() (uint64, error) { return l.summary.Load().first, nil }

// LastIndex implements raft.LogStore.
func (l *Log) LastIndex() (uint64, error) { return l.summary.Load().last.Index, nil }

// GetLog implements raft.LogStore. Raft's shutdown does not wait for its metrics, which may call this once the database has closed.
func (l *Log) GetLog(index uint64, out *raft.Log) (err error) {
	defer func() {
		if p := recover(); p != nil {
			if err, _ = p.(error); !errors.Is(err, pebble.ErrClosed) {
				panic(p)
			}
		}
	}()
	return l.read(l.db, index, out)
}

func (l *Log) read(r pebble.Reader, index uint64, out *raft.Log) error {
	value, err := kv.Get(r, entryKey(index))
	if err != nil {
		return l.check(err)
	} else if len(value) < entryHeader {
		return raft.ErrLogNotFound
	}
	*out = raft.Log{Index: index, Term: number(value), Type: raft.LogType(value[8]), Data: value[entryHeader:]}
	return nil
}

// StoreLog implements raft.LogStore.
func (l *Log) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

// StoreLogs implements raft.LogStore.
func (l *Log) StoreLogs(entries []*raft.Log) error {
	return l.write(func(b *pebble.Batch, s *summary) error { return s.store(b, entries) }, nil)
}

func (s *summary) store(b *pebble.Batch, entries []*raft.Log) (err error) {
	for _, e := range entries {
		err = errors.Join(err, putEntry(b, e))
		s.first, s.last = cmp.Or(s.first, e.Index), Point{e.Term, e.Index}
		if e.Type == raft.LogConfiguration {
			s.members, err = membersOf(raft.DecodeConfiguration(e.Data)), errors.Join(err, b.Set(membersKey(e.Index), e.Data, nil))
		}
	}
	return err
}

// DeleteRange implements raft.LogStore.
func (l *Log) DeleteRange(first, last uint64) error {
	return l.write(func(b *pebble.Batch, _ *summary) error {
		return deleteEntries(b, first, last+1)
	}, l.findEnds)
}

func deleteEntries(b *pebble.Batch, first, below uint64) error {
	return errors.Join(b.DeleteRange(entryKey(first), entryKey(below), nil), b.DeleteRange(membersKey(first), membersKey(below), nil))
}

// Get implements raft.StableStore.
func (l *Log) Get(name []byte) ([]byte, error) {
	value, err := l.setting(name)
	return value, l.check(err)
}

// GetUint64 implements raft.StableStore.
func (l *Log) GetUint64(name []byte) (uint64, error) {
	value, err := l.Get(name)
	return number(value), err
}

// Set implements raft.StableStore.
func (l *Log) Set(name, value []byte) error {
	return l.write(func(b *pebble.Batch, s *summary) error { return s.set(b, name, value) }, nil)
}

func (s *summary) set(b *pebble.Batch, name, value []byte) error {
	switch string(name) {
	case string(termKey):
		s.term = number(value)
	case string(clusterKey):
		s.cluster = number(value)
	}
	return b.Set(settingKey(name), value, nil)
}

// SetUint64 implements raft.StableStore.
func (l *Log) SetUint64(name []byte, n uint64) error { return l.Set(name, encodeNumber(n)) }

// write commits what edit does, lets after look at the result, and only then shows the new summary.
func (l *Log) write(edit func(*pebble.Batch, *summary) error, after func(*summary) error) (err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.writingSince.Store(new(time.Now()))
	defer l.writingSince.Store(nil)
	defer func() {
		if p := recover(); p != nil { // as Pebble does when it cannot start a new file
			err = fmt.Errorf("writing the log: %v", p)
		}
		err = l.check(err)
	}()

	b, s := l.db.NewBatch(), *l.summary.Load()
	defer b.Close()
	s.tally = l.withHeard(s.tally)
	err = edit(b, &s)
	s.tally.Writes++
	if err = errors.Join(err, encode(b, tallyKey, s.tally)); err == nil {
		err = batches.Commit(l.db, b, pebble.Sync)
	}
	if err == nil && after != nil {
		err = after(&s)
	}
	if err == nil {
		s.took[s.tally.Writes%uint64(len(s.took))] = l.Stalled()
		l.summary.Store(&s)
	}
	return err
}

func putEntry(b *pebble.Batch, e *raft.Log) error {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, entryHeader+len(e.Data)), e.Term)
	return b.Set(entryKey(e.Index), append(append(value, byte(e.Type)), e.Data...), nil)
}

func (l *Log) findEnds(s *summary) error {
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(0), UpperBound: entryKey(math.MaxUint64)})
	if err != nil {
		return err
	}
	s.first, s.last = 0, Point{}
	if it.First() {
		s.first = number(it.Key()[1:])
	}
	if it.Last() {
		s.last = Point{number(it.Value()), number(it.Key()[1:])}
	}
	s.members = membersOf(s.snapshot.Configuration)
	if it.SetBounds(membersKey(s.snapshot.Index+1), membersKey(math.MaxUint64)); it.Last() {
		s.members = membersOf(raft.DecodeConfiguration(it.Value()))
	}
	return it.Close()
}

func membersOf(c raft.Configuration) (m Members) {
	for _, server := range c.Servers {
		m = append(m, string(server.ID))
	}
	return m
}

func (l *Log) setting(name []byte) ([]byte, error) { return kv.Get(l.db, settingKey(name)) }

func encode(b *pebble.Batch, name []byte, from any) error {
	value, err := json.Marshal(from)
	return errors.Join(err, b.Set(settingKey(name), value, nil))
}

func (l *Log) decode(name []byte, into any) error {
	value, err := l.setting(name)
	if value == nil {
		return err
	}
	return json.Unmarshal(value, into)
}

func encodeNumber(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// number reads the start of a value, and is 0 for none.
func number(b []byte) uint64 {
	if len(b) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(b)
}
