// Package kernel forwards a relay's sealed packets inside Linux, with an eBPF
// program at tc ingress. The process still admits calls and answers requests,
// and gets every packet that the program cannot finish, such as one for a TLS lane.
//
// The program works under a lease, so a relay that is stopped stops forwarding,
// and is detached when the process ends. The packets that it forwards obey the
// host's queueing disciplines, but not its firewall. It needs Linux 6.6,
// CAP_BPF, CAP_NET_ADMIN and CAP_PERFMON, and an Ethernet interface.
package kernel

import (
	"net/netip"
	"time"
)

//go:generate ./compile.sh

// Lease is how long the program goes on after the last Renew.
const Lease = 300 * time.Millisecond

// MostWorkers bounds Config.Workers.
const MostWorkers = 64

// Config is what a relay's program must know.
type Config struct {
	// Listen is the relay's UDP address, which may be unspecified.
	Listen netip.AddrPort
	// WebPort is the browsers', at the same address, or 0.
	WebPort  uint16
	Capacity int
	// Workers read the requests, each for the seats that leave its number when divided by Workers.
	Workers int
	// Now is the relay's clock, which the program's stamps follow. It must keep pace with the monotonic one.
	Now func() time.Duration
}

// Counts is what the program has done since it was attached.
type Counts struct {
	Forwarded, Sent, SentBytes uint64
	// SeenIn and SeenOut count the packets of the relay's ports that it was shown, on their way in and on their way out from a socket.
	SeenIn, SeenOut uint64
	// Waited is the time that Timed packets spent waiting for a core, together.
	Timed  uint64
	Waited time.Duration
	// Lost is what the host had no time or room for: Media that was shed, and
	// packets that a queue refused.
	Lost uint64
	// Drops is by reason, and includes those.
	Drops map[string]uint64
}
