package reports

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/wait"
)

// The databases' folders.
const (
	logFolder     = consensus.LogFolder
	archiveFolder = "reports"
)

// These fix the archive's memory, however many reports it holds.
const (
	archiveCache    = 128 << 20
	archiveMemTable = 32 << 20
)

// A disk is a node's two databases. After any error it is trusted no more.
type disk struct {
	*consensus.Disk
	log     *raftlog.Log
	archive *archive.Archive
	// db is the archive's.
	db *pebble.DB
}

func newDisk(files vfs.FS, sleep func(time.Duration) bool, onFailure func(error)) *disk {
	return &disk{Disk: consensus.NewDisk(files, sleep, onFailure)}
}

// openOffline is for an operator's command, which has no use for waiting.
func openOffline(dir string) (*disk, error) {
	d := newDisk(nil, func(time.Duration) bool { return false }, func(error) {})
	return d, d.open(dir)
}

// withDisk opens a folder for some work that comes before a node's start. It waits for room, as the node would.
func withDisk(ctx context.Context, c Config, work func(*disk) error) error {
	d := newDisk(c.FS, func(pause time.Duration) bool { return wait.For(ctx, pause) }, func(error) {})
	err := d.open(c.Dir)
	if err == nil {
		err = d.Await(func() error { return work(d) })
	}
	return cmp.Or(err, d.Close(new(sync.WaitGroup)), d.Failure())
}

// open returns an error that wraps consensus.ErrUnusableDir if the process should not start. Any other is the disk's failure.
func (d *disk) open(dir string) error {
	d.PeekState = func() (p consensus.Progress) {
		d.PeekDB(dir, archiveFolder, func(db *pebble.DB) {
			if a, err := archive.Open(db); err == nil {
				p = consensus.Progress{Cluster: a.State().Cluster, Applied: a.State().Applied}
			}
		})
		return p
	}
	return d.Open(dir, func() (err error) {
		options := &pebble.Options{
			CacheSize: archiveCache, MemTableSize: archiveMemTable,
			CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		}
		// Nearly every report is new, and the filters say so without reading the index.
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
		if d.db, err = d.OpenDB(dir, archiveFolder, options); err != nil {
			return err
		}
		d.log = d.Log
		d.archive, err = archive.Open(d.db)
		if _, sound := errors.AsType[*archive.FormatError](err); sound {
			return fmt.Errorf("%w: %w", consensus.ErrUnusableDir, err)
		}
		return err
	})
}

// note takes an error from the archive as the end of the disk, unless it is only that of a refill.
func (d *disk) note(err error) error {
	if err == archive.ErrIncomplete {
		return err
	}
	return d.Note(err)
}

// sync makes the archive survive a power cut.
func (d *disk) sync() error { return d.note(d.Change(d.archive.Sync)) }

func (m machine) Discard() error {
	return errors.Join(m.disk.note(m.disk.Change(m.disk.archive.Discard)), m.disk.sync())
}

// restoredMark is the last byte of the id of a history that follows another, unless a release up to d32179ec began it.
const restoredMark = 0x5e

// mayBeTrial is false for those releases' histories, which have always deleted files by their own retention.
func mayBeTrial(cluster uint64) bool { return byte(cluster) == restoredMark }

// found starts a new history, which follows on from whatever the archive holds.
func (d *disk) found(size int) error {
	cluster := rand.Uint64()
	if earlier := d.archive.State().Cluster; earlier != 0 {
		cluster = earlier>>lineageBits<<lineageBits | uint64(rand.Uint32()<<8) | restoredMark
	}
	return d.foundAs(cluster, size)
}

func (d *disk) foundAs(cluster uint64, size int) error {
	index := max(d.archive.State().Applied, raftlog.FirstMark)
	if err := errors.Join(d.archive.Found(cluster, index), d.archive.Sync()); err != nil {
		return err
	}
	return d.log.Found(cluster, index, consensus.AllOf(size))
}
