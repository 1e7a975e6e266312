package consensus

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/harborline/internal/coordinator/consensus/counted"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// LogFolder is the log's place in a node's folder.
const LogFolder = "log"

// These fix the log's memory.
const (
	logCache    = 32 << 20
	logMemTable = 8 << 20
)

// ErrUnusableDir is for a folder that is no disk's fault. An operator must act, so the process should not start.
var ErrUnusableDir = errors.New("cannot use the data folder")

// A Disk is a node's log, and the files of its state. After any error it is trusted no more.
type Disk struct {
	Log *raftlog.Log
	// PeekState, if set, says how far the state has got, without writing.
	PeekState func() Progress
	// FS waits for room.
	FS  vfs.FS
	dbs []*pebble.DB
	// opened is set once the log and the state are. full counts the writes that wait for room.
	opened  atomic.Bool
	full    atomic.Int32
	reserve *reserve // or nil
	pending pending
	// peeked is what the log held before it was opened, or nil if it is blank or cannot be read.
	peeked atomic.Pointer[raftlog.Standing]
	// peekedTail is how it ended, until it is open.
	peekedTail atomic.Pointer[raftlog.Tail]
	// peekedState is how far the state had got, if the log could not say or the disk was full.
	peekedState atomic.Pointer[Progress]
	// sleep reports false if a write should not wait for room.
	sleep func(time.Duration) bool
	// writing is shared by all changes to files, and taken for good by release. locks are those on the folders.
	writing     sync.RWMutex
	locks       []io.Closer
	releaseOnce sync.Once

	onFailure func(error)
	failOnce  sync.Once
	// failure is set before failed is closed.
	failure error
	failed  chan struct{}
}

// NewDisk returns a disk that is not open yet. With no files it is the real one.
func NewDisk(files vfs.FS, sleep func(time.Duration) bool, onFailure func(error)) *Disk {
	d := &Disk{sleep: sleep, onFailure: onFailure, failed: make(chan struct{})}
	d.FS = patientFS{withControls(files), d}
	return d
}

// Open opens the log, and then has openState open the rest.
func (d *Disk) Open(dir string, openState func() error) error {
	err := d.Await(func() error {
		d.peek(dir)
		err := d.openLog(dir)
		if err == nil {
			err = openState()
		}
		if err != nil {
			d.CloseDBs()
		}
		return err
	})
	switch {
	case err == nil:
		d.opened.Store(true)
		d.peekedTail.Store(nil)
	case errors.Is(err, syscall.EAGAIN):
		return fmt.Errorf("%w: another coordinator is running in %s", ErrUnusableDir, dir)
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ENOTDIR):
		return fmt.Errorf("%w: %w", ErrUnusableDir, err)
	}
	return err
}

// OpenSoon is Open for a node that starts, which then runs as one of some workers. It does not wait for a full disk,
// and returns only an ErrUnusableDir: after any other error the node tells of it, and the process does its other work.
func (d *Disk) OpenSoon(workers *sync.WaitGroup, open func() error, run func()) error {
	opened := make(chan error, 1)
	workers.Go(func() {
		err := open()
		if !errors.Is(err, ErrUnusableDir) {
			d.Note(err)
		}
		if opened <- err; err == nil {
			run()
		}
	})
	for !d.Full() {
		select {
		case err := <-opened:
			if errors.Is(err, ErrUnusableDir) {
				return err
			}
			return nil
		case <-time.After(PollEvery):
		}
	}
	return nil
}

// Opened reports whether Open has succeeded.
func (d *Disk) Opened() bool { return d.opened.Load() }

// Full reports whether a write waits for room.
func (d *Disk) Full() bool { return d.full.Load() > 0 }

func (d *Disk) openLog(dir string) error {
	db, err := d.OpenDB(dir, LogFolder, &pebble.Options{CacheSize: logCache, MemTableSize: logMemTable})
	if err == nil {
		d.Log, err = raftlog.Open(db, d.Check)
	}
	return err
}

// OpenDB opens a database that shares the disk's fate.
func (d *Disk) OpenDB(dir, name string, o *pebble.Options) (*pebble.DB, error) {
	o.FS, o.Logger, o.FormatMajorVersion = d.FS, pebbleLog{d}, pebble.FormatWALSyncChunks
	o.Merger = counted.Merger
	o.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) { d.Note(err) },
		WALCreated:      func(info pebble.WALCreateInfo) { d.Check(info.Err) }, // as aheadLog says
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.Note(fmt.Errorf("%s is corrupt: %w", info.Path, info.Details))
		},
	}
	db, err := pebble.Open(d.FS.PathJoin(dir, name), o)
	if err == nil {
		d.dbs = append(d.dbs, db)
	}
	return db, err
}

// Close waits for the disk's users, unless they are parked, and gives up the folders. It may be called twice.
func (d *Disk) Close(users *sync.WaitGroup) error {
	err := d.Await(func() error {
		users.Wait()
		return d.CloseDBs()
	})
	d.releaseOnce.Do(func() { err = errors.Join(err, d.Await(d.release)) })
	if d.HasFailed() || noRoom(err) {
		return nil // the node has told of it
	}
	return err
}

// CloseDBs is all the closing that an operator's command needs.
func (d *Disk) CloseDBs() (err error) {
	for _, db := range d.dbs {
		err = errors.Join(err, db.Close())
	}
	d.dbs = nil
	return err
}

// release gives up the folders, which a parked Pebble would keep. First it
// bars all writes, since what is left of that Pebble must not touch them again.
func (d *Disk) release() (err error) {
	d.writing.Lock()
	for _, lock := range d.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// Note takes an error from the disk as the end of it.
func (d *Disk) Note(err error) error {
	if err != nil {
		d.failOnce.Do(func() {
			d.failure = err
			d.onFailure(err)
			close(d.failed)
		})
	}
	return err
}

// Check is Note for callers inside Raft and Pebble, which would panic or exit
// if it returned an error. It parks them instead, and the process goes on setting up calls.
func (d *Disk) Check(err error) error {
	if d.Note(err) != nil {
		select {}
	}
	return nil
}

// parkedAfter is how long work may go on after a failure before it is taken to be parked.
const parkedAfter = 3 * time.Second

// Await runs work that Check may park, and returns the disk's failure if it does.
func (d *Disk) Await(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- d.Change(work) }()
	select {
	case err := <-done:
		return err
	case <-d.failed:
	}
	select {
	case err := <-done:
		return err
	case <-time.After(parkedAfter):
		return d.failure
	}
}

// Failure returns the error that ended the disk, if one has.
func (d *Disk) Failure() error {
	if !d.HasFailed() {
		return nil
	}
	return d.failure
}

// HasFailed reports whether any error has been noted.
func (d *Disk) HasFailed() bool {
	select {
	case <-d.failed:
		return true
	default:
		return false
	}
}

// Change runs a write to the state. Pebble panics at some errors.
func (d *Disk) Change(write func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("writing to the disk: %v", p)
		}
	}()
	return write()
}

// pebbleLog drops Pebble's chatter. Its errors come through the event listener.
type pebbleLog struct{ disk *Disk }

func (pebbleLog) Infof(string, ...any)                {}
func (pebbleLog) Errorf(string, ...any)               {}
func (l pebbleLog) Fatalf(format string, args ...any) { l.disk.Check(fmt.Errorf(format, args...)) }
