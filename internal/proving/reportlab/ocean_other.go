//go:build !linux

package reportlab

import "errors"

var errNoOcean = errors.New("a distance between coordinators needs Linux")

func favour() (relax func()) { return func() {} }

func newOcean(string, Distance) (place, error) { return nil, errNoOcean }

// Ferry carries an ocean's packets, on Linux.
func Ferry(string) error { return errNoOcean }
