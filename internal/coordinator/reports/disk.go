package reports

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
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/counted"
	"github.com/harborline/harborline/internal/coordinator/reports/raftlog"
)

// The databases' folders.
const (
	logFolder     = "log"
	archiveFolder = "reports"
)

// These fix a node's memory, however many reports it holds.
const (
	archiveCache    = 128 << 20
	archiveMemTable = 32 << 20
	logCache        = 32 << 20
	logMemTable     = 8 << 20
)

var errUnusableDir = errors.New("cannot use the data folder")

// A disk is a node's two databases. After any error it is trusted no more.
type disk struct {
	log     *raftlog.Log
	archive *archive.Archive
	fs      vfs.FS
	dbs     []*pebble.DB
	// opened is set once log and archive are. full counts the writes that wait for room.
	opened atomic.Bool
	full   atomic.Int32
	// sleep reports false if a write should not wait for room.
	sleep func(time.Duration) bool
	// writing is shared by all changes to files, and taken for good by release. locks are those on the folders.
	writing sync.RWMutex
	locks   []io.Closer

	onFailure func(error)
	failOnce  sync.Once
	// failure is set before failed is closed.
	failure error
	failed  chan struct{}
}

func newDisk(files vfs.FS, sleep func(time.Duration) bool, onFailure func(error)) *disk {
	d := &disk{sleep: sleep, onFailure: onFailure, failed: make(chan struct{})}
	d.fs = patientFS{withControls(files), d}
	return d
}

// openOffline is for an operator's command, which has no use for waiting.
func openOffline(dir string) (*disk, error) {
	d := newDisk(nil, func(time.Duration) bool { return false }, func(error) {})
	return d, d.open(dir)
}

func (d *disk) open(dir string) error {
	err := d.await(func() error {
		err := d.openBoth(dir)
		if err != nil {
			d.close()
		}
		return err
	})
	switch {
	case err == nil:
		d.opened.Store(true)
	case errors.Is(err, syscall.EAGAIN):
		return fmt.Errorf("%w: another coordinator is running in %s", errUnusableDir, dir)
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ENOTDIR):
		return fmt.Errorf("%w: %w", errUnusableDir, err)
	}
	return err
}

func (d *disk) openBoth(dir string) error {
	db, err := d.openDB(dir, logFolder, &pebble.Options{CacheSize: logCache, MemTableSize: logMemTable})
	if err != nil {
		return err
	}
	if d.log, err = raftlog.Open(db, d.check); err != nil {
		return err
	}
	options := &pebble.Options{
		CacheSize: archiveCache, MemTableSize: archiveMemTable,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	// Nearly every report is new, and the filters say so without reading the index.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if db, err = d.openDB(dir, archiveFolder, options); err != nil {
		return err
	}
	d.archive, err = archive.Open(db)
	return err
}

func (d *disk) openDB(dir, name string, o *pebble.Options) (*pebble.DB, error) {
	o.FS, o.Logger, o.FormatMajorVersion = d.fs, pebbleLog{d}, pebble.FormatWALSyncChunks
	o.Merger = counted.Merger
	o.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) { d.note(err) },
		WALCreated:      func(info pebble.WALCreateInfo) { d.check(info.Err) }, // as aheadLog says
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.note(fmt.Errorf("%s is corrupt: %w", info.Path, info.Details))
		},
	}
	db, err := pebble.Open(d.fs.PathJoin(dir, name), o)
	if err == nil {
		d.dbs = append(d.dbs, db)
	}
	return db, err
}

func (d *disk) close() (err error) {
	for _, db := range d.dbs {
		err = errors.Join(err, db.Close())
	}
	d.dbs = nil
	return err
}

// release gives up the folders, which a parked Pebble would keep. First it
// bars all writes, since what is left of that Pebble must not touch them again.
func (d *disk) release() (err error) {
	d.writing.Lock()
	for _, lock := range d.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// note takes an error from the disk as the end of it.
func (d *disk) note(err error) error {
	if err != nil && err != archive.ErrIncomplete {
		d.failOnce.Do(func() {
			d.failure = err
			d.onFailure(err)
			close(d.failed)
		})
	}
	return err
}

// check is note for callers inside Raft and Pebble, which would panic or exit
// if it returned an error. It parks them instead, and the process goes on setting up calls.
func (d *disk) check(err error) error {
	if d.note(err) != nil {
		select {}
	}
	return nil
}

// parkedAfter is how long work may go on after a failure before it is taken to be parked.
const parkedAfter = 3 * time.Second

// await runs work that check may park, and returns the disk's failure if it does.
func (d *disk) await(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- d.change(work) }()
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

func (d *disk) hasFailed() bool {
	select {
	case <-d.failed:
		return true
	default:
		return false
	}
}

// change runs a write to the archive. Pebble panics at some errors.
func (d *disk) change(write func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("writing the reports: %v", p)
		}
	}()
	return write()
}

// sync makes the archive survive a power cut.
func (d *disk) sync() error { return d.note(d.change(d.archive.Sync)) }

// pebbleLog drops Pebble's chatter. Its errors come through the event listener.
type pebbleLog struct{ disk *disk }

func (pebbleLog) Infof(string, ...any)                {}
func (pebbleLog) Errorf(string, ...any)               {}
func (l pebbleLog) Fatalf(format string, args ...any) { l.disk.check(fmt.Errorf(format, args...)) }
