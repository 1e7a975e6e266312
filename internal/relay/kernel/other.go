//go:build !linux

package kernel

import (
	"errors"
	"net"

	"github.com/harborline/harborline/internal/relay"
)

// A Forwarder exists only on Linux.
type Forwarder struct{ relay.Offload }

// Attach always fails.
func Attach(Config) (*Forwarder, error) { return nil, errors.New("eBPF needs Linux") }

func (*Forwarder) Interfaces() []net.Interface             { return nil }
func (*Forwarder) Follow() ([]string, error)               { return nil, nil }
func (*Forwarder) Overtake(in, out bool) ([]string, error) { return nil, nil }
func (*Forwarder) Renew()                                  {}
func (*Forwarder) CaughtUp(int)                            {}
func (*Forwarder) Counts() Counts                          { return Counts{} }
func (*Forwarder) Close()                                  {}
