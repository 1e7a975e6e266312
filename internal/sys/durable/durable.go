// Package durable changes files so that a power cut leaves the old state or the new.
package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// WriteFile replaces a file that only its owner may read, making its folder if need be.
func WriteFile(path string, data []byte) error {
	return replace(path, named, func(f *os.File) error {
		_, err := f.Write(data)
		return errors.Join(err, f.Sync())
	})
}

// Replace is WriteFile with whatever fill writes, which may take long. If that fails, the old file stays.
// So does one that another writer has put there meanwhile, since it may be the newer.
func Replace(path string, fill func(*os.File) error) error {
	before, _ := os.Stat(path)
	return replace(path, unnamed, func(f *os.File) error {
		if err := errors.Join(fill(f), f.Sync()); err != nil {
			return err
		}
		if now, err := os.Stat(path); err == nil && !(os.SameFile(now, before) && now.ModTime().Equal(before.ModTime())) {
			return fmt.Errorf("something else has written %s meanwhile, and that is kept", path)
		}
		return nil
	})
}

// A draft is a file that is being written. It has a name once link has returned that.
type draft struct {
	*os.File
	link func() (string, error)
}

const draftPrefix = ".writing-"

func named(dir string) (draft, error) {
	f, err := os.CreateTemp(dir, draftPrefix+"*")
	return draft{f, func() (string, error) { return f.Name(), nil }}, err
}

func replace(path string, create func(dir string) (draft, error), fill func(*os.File) error) error {
	dir := filepath.Dir(path)
	if err := MakeDir(dir); err != nil {
		return err
	}
	f, err := create(dir)
	if err != nil {
		return err
	}
	err = fill(f.File)
	name, unlinked := f.link()
	defer os.Remove(name)
	if err := errors.Join(err, unlinked, f.Close()); err != nil {
		return err
	}
	return Rename(name, path)
}

// MakeDir makes a folder and its parents.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); err == nil || filepath.Dir(dir) == dir {
		return err
	}
	if err := MakeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(dir))
}

// Rename moves a file or a folder.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// SyncDir saves a folder's list of names.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" { // which refuses to, and journals names by itself
		return nil
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
