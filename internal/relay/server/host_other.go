//go:build !linux

package server

// A host counts nothing here.
type host struct{}

func openHost() *host                         { return nil }
func (*host) overflows(dropped uint64) uint64 { return dropped }
func (*host) unsent(func() uint64) uint64     { return 0 }
func (*host) close()                          {}
