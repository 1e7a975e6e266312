package consensus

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

// ErrFull is the state of a node whose writes wait for room.
var ErrFull = errors.New("no space left on this coordinator's disk; it will carry on when there is room")

// A patientFS waits for room. Pebble cannot go on after a write has failed, but it can wait for one as long as it takes.
// A failed fsync is never tried again, since the kernel may have dropped the data.
type patientFS struct {
	vfs.FS
	disk *Disk
}

func noRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Spare has writes to a folder wait, as if its disk were full, while that has under some bytes free, or a twentieth if that is less.
// It must be called before Open.
func (d *Disk) Spare(dir string, bytes uint64) { d.reserve = &reserve{dir: dir, bytes: bytes} }

// A reserve is room that is left for others.
type reserve struct {
	dir   string
	bytes uint64

	mu     sync.Mutex
	looked time.Time
	spent  bool
}

// checkRoom looks at the disk only now and then: a node writes a few megabytes in between.
func (d *Disk) checkRoom() error {
	r := d.reserve
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.looked) > roomEvery/4 {
		usage, err := d.FS.GetDiskUsage(r.dir)
		r.looked, r.spent = time.Now(), err == nil && usage.AvailBytes < min(r.bytes, usage.TotalBytes/20)
	}
	if r.spent {
		return syscall.ENOSPC
	}
	return nil
}

// writable reports whether a write is likely to succeed.
func (d *Disk) writable() bool { return !d.HasFailed() && !d.Full() && d.checkRoom() == nil }

// withRoom repeats a write while the disk is full, until the node stops.
func (d *Disk) withRoom(write func() error) error {
	try := func() error {
		d.writing.RLock()
		defer d.writing.RUnlock()
		return write()
	}
	err := try()
	if noRoom(err) {
		d.full.Add(1)
		defer d.full.Add(-1)
		defer d.pending.begin()()
	}
	for noRoom(err) && d.sleep(roomEvery) {
		err = try()
	}
	return err
}

func (p patientFS) file(name string, open func() (vfs.File, error)) (file vfs.File, err error) {
	if p.disk.withRoom(func() error { file, err = p.opened(open); return err }) != nil {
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

func (p patientFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer p.disk.pending.begin()()
	return p.opened(func() (vfs.File, error) { return p.FS.Open(name, options...) })
}

func (p patientFS) OpenDir(name string) (vfs.File, error) {
	return p.opened(func() (vfs.File, error) { return p.FS.OpenDir(name) })
}

// opened waits while the process has too many files open, which is no fault of the disk.
func (p patientFS) opened(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := open()
	for (errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)) && p.disk.sleep(roomEvery) {
		file, err = open()
	}
	if err != nil {
		return nil, err
	}
	return timedFile{file, &p.disk.pending}, nil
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
	disk *Disk
}

func (f patientFile) Write(b []byte) (written int, err error) {
	err = f.disk.withRoom(func() error {
		if err := f.disk.checkRoom(); err != nil {
			return err
		}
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
	disk *Disk
}

func (f aheadLog) Write(b []byte) (int, error) {
	n, err := f.File.Write(b)
	return n, f.disk.Check(err)
}

func (f aheadLog) Sync() error     { return f.disk.Check(f.File.Sync()) }
func (f aheadLog) SyncData() error { return f.disk.Check(f.File.SyncData()) }
func (f aheadLog) Close() error    { return f.disk.Check(f.File.Close()) }
