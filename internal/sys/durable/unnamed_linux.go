package durable

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// unnamed returns a draft that goes with its process, if the file system has such files.
func unnamed(dir string) (draft, error) {
	f, err := os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return named(dir)
	}
	self := fmt.Sprint("/proc/self/fd/", f.Fd())
	if _, err := os.Stat(self); err != nil {
		f.Close()
		return named(dir)
	}
	return draft{f, func() (string, error) {
		name := filepath.Join(dir, draftPrefix+rand.Text())
		return name, os.NewSyscallError("linkat", unix.Linkat(unix.AT_FDCWD, self, unix.AT_FDCWD, name, unix.AT_SYMLINK_FOLLOW))
	}}, nil
}
