package reports

import (
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// roomEvery is how often a write tries a full disk again.
const roomEvery = 200 * time.Millisecond

var errFull = errors.New("no space left on this coordinator's disk; it will carry on when there is room")

// A patientFS waits for room. Pebble cannot go on after a write has failed, but it can wait for one as long as it takes.
// A failed fsync is never tried again, since the kernel may have dropped the data.
type patientFS struct {
	vfs.FS
	disk *disk
}

func noRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// withRoom repeats a write while the disk is full, until the store stops.
func (d *disk) withRoom(write func() error) error {
	try := func() error {
		d.writing.RLock()
		defer d.writing.RUnlock()
		return write()
	}
	err := try()
	if noRoom(err) {
		d.full.Add(1)
		defer d.full.Add(-1)
	}
	for noRoom(err) && d.sleep(roomEvery) {
		err = try()
	}
	return err
}

func (p patientFS) file(name string, open func() (vfs.File, error)) (file vfs.File, err error) {
	if p.disk.withRoom(func() error { file, err = open(); return err }) != nil {
		return nil, err
	}
	if file = (patientFile{file, p.disk}); strings.HasSuffix(name, ".log") {
		file = aheadLog{file, p.disk}
	}
	return file, nil
}

func (p patientFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return p.file(name, func() (vfs.File, error) { return p.FS.Create(name, c) })
}

func (p patientFS) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return p.file(name, func() (vfs.File, error) { return p.FS.ReuseForWrite(old, name, c) })
}

func (p patientFS) Rename(old, name string) error {
	return p.disk.withRoom(func() error { return p.FS.Rename(old, name) })
}

func (p patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return p.disk.withRoom(func() error { return p.FS.MkdirAll(dir, mode) })
}

func (p patientFS) Remove(name string) error {
	return p.disk.withRoom(func() error { return p.FS.Remove(name) })
}

func (p patientFS) Lock(name string) (lock io.Closer, err error) {
	p.disk.withRoom(func() error {
		if lock, err = p.FS.Lock(name); err == nil {
			lock = folderLock(sync.OnceValue(lock.Close))
			p.disk.locks = append(p.disk.locks, lock)
		}
		return err
	})
	return lock, err
}

// A folderLock may be closed both by Pebble and by release.
type folderLock func() error

func (unlock folderLock) Close() error { return unlock() }

type patientFile struct {
	vfs.File
	disk *disk
}

func (f patientFile) Write(b []byte) (written int, err error) {
	err = f.disk.withRoom(func() error {
		n, err := f.File.Write(b[written:])
		written += n
		return err
	})
	return written, err
}

// An aheadLog is a write-ahead log, which parks its writer at an error. If Pebble met one
// while it changed to the next log, it would end the process, in a way that no recover can stop.
type aheadLog struct {
	vfs.File
	disk *disk
}

func (f aheadLog) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	return n, f.disk.check(err)
}

func (f aheadLog) Sync() error     { return f.disk.check(f.File.Sync()) }
func (f aheadLog) SyncData() error { return f.disk.check(f.File.SyncData()) }
func (f aheadLog) Close() error    { return f.disk.check(f.File.Close()) }
