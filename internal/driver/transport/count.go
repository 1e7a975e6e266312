package transport

import (
	"context"
	"time"

	"github.com/harborline/harborline/internal/endpoint/usage"
	"github.com/harborline/harborline/internal/sys/wait"
)

// countEvery is a hundredth of the time over which a limit is kept.
const countEvery = 100 * time.Millisecond

// count adds up what a connection carries until ctx ends, and then closes it.
func (s *Socket) count(ctx context.Context, conn *conn) {
	defer conn.Close()
	var was usage.Bytes
	for open := true; open; {
		open = wait.For(ctx, countEvery)
		if is, known := carried(conn.TCPConn); known {
			s.sentTCP.Add(is.SentBytes - was.SentBytes)
			s.receivedTCP.Add(is.ReceivedBytes - was.ReceivedBytes)
			was = is
		}
	}
}

// TakeTCP returns what the connections to relays have carried since the last call. It is nothing where the system does not say.
func (s *Socket) TakeTCP() usage.Bytes {
	return usage.Bytes{SentBytes: s.sentTCP.Swap(0), ReceivedBytes: s.receivedTCP.Swap(0)}
}
