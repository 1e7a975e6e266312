//go:build !linux

package server

import (
	"net"
	"time"
)

// The kernel is not asked here, so no media is held back.

func unacknowledged(*net.TCPConn) int      { return 0 }
func leastTrip(*net.TCPConn) time.Duration { return 0 }
