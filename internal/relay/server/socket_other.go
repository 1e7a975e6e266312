//go:build !linux

package server

import (
	"net"

	"github.com/harborline/harborline/internal/relay"
)

// strandOf does not ask the kernel here, so no media is held back.
func strandOf(*net.TCPConn) relay.Strand { return relay.Strand{} }
