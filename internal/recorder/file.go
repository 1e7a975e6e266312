package recorder

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/harborline/internal/sys/durable"
)

// A File is a recording's. While it is being written, its name may be taken from it and given to another.
type File struct{ *os.File }

// Create makes one that only its owner can read, and overwrites nothing.
func Create(name string) (File, error) {
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return File{}, fmt.Errorf("%s exists, and a recording is never overwritten", name)
	} else if err != nil {
		return File{}, err
	}
	if err = durable.SyncDir(filepath.Dir(name)); err != nil {
		File{file}.Discard()
	}
	return File{file}, err
}

// CreateAfter is Create for the next file of a recording. After c1.mkv come c1.2.mkv and c1.3.mkv, or the next names that are free.
func CreateAfter(first string) (File, error) {
	for n, ext := 2, filepath.Ext(first); ; n++ {
		name := fmt.Sprintf("%s.%d%s", strings.TrimSuffix(first, ext), n, ext)
		if _, err := os.Lstat(name); err != nil {
			return Create(name)
		}
	}
}

// named reports whether its name still leads to it.
func (f File) named() bool {
	own, err := f.Stat()
	found, other := os.Stat(f.Name())
	return err == nil && other == nil && os.SameFile(own, found)
}

// Discard closes and removes a file that has nothing in it.
func (f File) Discard() {
	named := f.named()
	if f.Close(); named {
		os.Remove(f.Name())
	}
}

// Find says where the finished recording is. If that has been deleted, it is copied back to its name, or beside whatever has that now.
func (f File) Find() (where string, err error) {
	if f.named() {
		return f.Name(), nil
	}
	if info, err := f.Stat(); err == nil && linked(info) {
		return "the file that was moved from " + f.Name(), nil
	}
	dir, ext := filepath.Dir(f.Name()), filepath.Ext(f.Name())
	os.MkdirAll(dir, 0o700) // or what follows says why not
	saved, err := Create(f.Name())
	if err != nil {
		saved.File, err = os.CreateTemp(dir, strings.TrimSuffix(filepath.Base(f.Name()), ext)+".*"+ext)
	}
	if err == nil {
		_, err = io.Copy(saved, io.NewSectionReader(f, 0, math.MaxInt64))
		err = errors.Join(err, saved.Sync(), saved.Close(), durable.SyncDir(dir))
	}
	if err != nil {
		return "", fmt.Errorf("%s was deleted during the recording, and could not be put back whole: %w", f.Name(), err)
	}
	return saved.Name(), nil
}
