package transport

import (
	"context"
	"net"
	"time"

	"github.com/harborline/harborline/internal/endpoint/usage"
	"github.com/harborline/harborline/internal/sys/wait"
)

// countEvery is a hundredth of the time over which a limit is kept.
const countEvery = 100 * time.Millisecond

// count adds up what a connection carries until ctx ends, and then closes it.
func (s *Socket) count(ctx context.Context, conn *conn) {
	defer conn.Close()
	var was usage.TCP
	for open := true; open; {
		open = wait.For(ctx, countEvery)
		if is, known := carried(conn.TCPConn); known {
			s.sentTCP.Add(is.SentBytes - was.SentBytes)
			s.receivedTCP.Add(is.ReceivedBytes - was.ReceivedBytes)
			s.resentTCP.Add(max(is.ResentBytes-was.ResentBytes, 0)) // the count wraps on Windows
			was = is
		}
	}
}

// carried returns what the system says of a connection's bytes so far.
func carried(conn *net.TCPConn) (all usage.TCP, known bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return all, false
	}
	far, _ := conn.RemoteAddr().(*net.TCPAddr)
	raw.Control(func(fd uintptr) { all, known = systemCount(fd, usage.SegmentSize(far.AddrPort().Addr().Unmap().Is6())) })
	return all, known
}

// TakeTCP returns what the connections to relays have carried since the last call. It is nothing where the system does not say.
func (s *Socket) TakeTCP() usage.TCP {
	return usage.TCP{SentBytes: s.sentTCP.Swap(0), ReceivedBytes: s.receivedTCP.Swap(0), ResentBytes: s.resentTCP.Swap(0)}
}
