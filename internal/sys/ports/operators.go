package ports

import (
	"net"

	"golang.org/x/net/netutil"
)

// operatorConnections is ample for scrapers, probes and pages, and little beside the files that a node keeps for itself.
const operatorConnections = 128

// ForOperators bounds the connections of a metrics port. Further ones wait in the kernel's queue.
func ForOperators(l net.Listener) net.Listener { return netutil.LimitListener(l, operatorConnections) }
