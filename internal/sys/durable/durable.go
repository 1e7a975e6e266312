// Package durable changes files so that a power cut leaves the old state or the new.
package durable

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
)

// WriteFile replaces a file that only its owner may read, making its folder if need be.
func WriteFile(path string, data []byte) error {
	return Replace(path, func(f *os.File) error { _, err := f.Write(data); return err })
}

// Replace is WriteFile with whatever fill writes. If that fails, the old file stays.
func Replace(path string, fill func(*os.File) error) error {
	dir := filepath.Dir(path)
	if err := MakeDir(dir); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, ".writing-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := errors.Join(fill(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	return Rename(f.Name(), path)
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
