package consensus

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Without names a safeguard to leave out, "vote guard" or "fsync", to show that the
// fault tests fail without it. Only the linker's -X flag can set it.
var Without string

// withControls returns the file system that a node should use.
func withControls(files vfs.FS) vfs.FS {
	if files == nil {
		files = vfs.Default
	}
	if Without == "fsync" {
		return forgetfulFS{files}
	}
	return files
}

// A forgetfulFS hands writes to the kernel, and never asks for them to be saved.
type forgetfulFS struct{ vfs.FS }

func (f forgetfulFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, c)
	return f.wrap(name, file), err
}

func (f forgetfulFS) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(old, name, c)
	return f.wrap(name, file), err
}

// wrap spares all but the write-ahead logs, so that a node loses entries and still starts.
func (forgetfulFS) wrap(name string, file vfs.File) vfs.File {
	if file == nil || !strings.HasSuffix(name, ".log") {
		return file
	}
	return forgetfulFile{file}
}

type forgetfulFile struct{ vfs.File }

func (forgetfulFile) Sync() error                { return nil }
func (forgetfulFile) SyncData() error            { return nil }
func (forgetfulFile) SyncTo(int64) (bool, error) { return true, nil }
