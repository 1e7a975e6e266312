//go:build !linux

package transport

import (
	"net"

	"github.com/harborline/harborline/internal/endpoint/usage"
)

func carried(*net.TCPConn) (all usage.Bytes, known bool) { return all, false }
