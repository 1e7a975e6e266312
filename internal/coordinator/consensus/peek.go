package consensus

import (
	"cmp"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/harborline/internal/coordinator/consensus/counted"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// peek reads the log without writing, since opening it needs room. A full disk has lost nothing, and may be the only one to know that another is old.
// If the log is damaged, or cut short on a disk that will not open yet, the state still shows how much was committed.
func (d *Disk) peek(dir string) {
	d.PeekDB(dir, LogFolder, func(db *pebble.DB) {
		log, err := raftlog.Open(db, func(err error) error { return err })
		if err == nil && log.Standing().Cluster != 0 {
			defer d.peeked.Store(new(log.Standing())) // last, and whatever the entries are like
			d.peekedTail.Store(new(log.Tail(raftlog.Point{})))
		}
	})
	if d.PeekState != nil && (d.peeked.Load() == nil || !d.writable()) {
		d.peekedState.Store(new(d.PeekState()))
	}
}

// LogEnd returns the last entry of a stopped node's log, or 0 if it cannot be read. It writes nothing.
func LogEnd(dir string) uint64 {
	d := NewDisk(nil, func(time.Duration) bool { return false }, func(error) {})
	d.peek(dir)
	return cmp.Or(d.peeked.Load(), new(raftlog.Standing)).Last.Index
}

// PeekDB reads a database if it can. Any error is left for the opening to meet.
func (d *Disk) PeekDB(dir, name string, read func(*pebble.DB)) {
	d.Change(func() error {
		db, err := pebble.Open(d.FS.PathJoin(dir, name), &pebble.Options{
			ReadOnly: true, FS: peekingFS{d.FS.(patientFS).FS}, Logger: pebbleLog{d}, Merger: counted.Merger,
			EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
		})
		if err != nil {
			return err
		}
		defer db.Close()
		read(db)
		return nil
	})
}

// A peekingFS does without a lock that cannot be written, as on a disk that is full or read-only.
type peekingFS struct{ vfs.FS }

func (p peekingFS) Lock(name string) (io.Closer, error) {
	lock, err := p.FS.Lock(name)
	if noRoom(err) || errors.Is(err, syscall.EROFS) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}
