package kernel

import (
	"sync/atomic"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

// These mirror seats.h, which explains them.
type (
	route struct {
		peer      [16]byte
		version   atomic.Uint32
		port      [2]byte
		transport uint16
		learned   uint64
		_         [32]byte
	}
	history struct {
		heard atomic.Uint64
		_     [40]byte
		tally relay.Tally
	}
	party struct {
		key wire.Key
		due atomic.Int64
		_   [40]byte
	}
	seat struct {
		parties   [wire.MaxParties]party
		routes    [wire.MaxParties * wire.LanesPerParty]route
		histories [wire.MaxParties * wire.LanesPerParty]history
	}
	truce struct {
		leaseEnd, wallAhead atomic.Int64
		_                   [48]byte
		asked               [MostWorkers]atomic.Int64
	}
	core struct {
		Outcomes        [outcomes]uint64
		Sent, SentBytes uint64
		Timed, Waited   uint64
		_               [3]uint64
	}
)

const (
	unseated = iota
	overUDP
	overTLS
)

// The outcomes before these are relay.Drops.
const (
	shed = iota + int(relay.NoReceiver) + 1
	unsent
	outcomes
)
