//go:build !linux

package server

import "github.com/harborline/harborline/internal/relay"

// strandOf does not ask the kernel here, so no media is held back.
func strandOf(rawConn) relay.Strand { return relay.Strand{} }
