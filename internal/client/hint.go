package client

import (
	"errors"
	"math/rand/v2"
	"net"
	"time"
)

// turnedAway stands for the hint that a refused handshake cannot carry.
const turnedAway = time.Second

// Hint returns how long a busy coordinator asked to be left alone.
func Hint(err error) time.Duration {
	if e, ok := errors.AsType[*Error](err); ok {
		return time.Duration(e.RetryAfterMs) * time.Millisecond
	}
	if e, ok := errors.AsType[*net.OpError](err); ok && e.Op == "remote error" { // a TLS alert
		return turnedAway + rand.N(turnedAway)
	}
	return 0
}
