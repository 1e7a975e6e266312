package coordinator

import (
	"net"
	"time"

	"github.com/harborline/harborline/internal/coordinator/admission"
)

// A page cannot say what its connection is for, and to hear it out and turn it away costs a sixth of its whole stay. So while newcomers
// queue, the port for browsers goes by the address: one that has lately said Hello is heard, and most others are reset unread.

// resetsPerLap cost about as much as one handshake.
const resetsPerLap = 32

// A strainer is a listener that drops the connections which shed picks.
type strainer struct {
	net.Listener
	shed func(net.Conn) bool
}

func (l strainer) Accept() (net.Conn, error) {
	for resets := 1; ; resets++ {
		conn, err := l.Listener.Accept()
		if err != nil || !l.shed(conn) {
			return conn, err
		}
		conn.(*net.TCPConn).SetLinger(0) // which leaves the kernel nothing to keep
		if conn.Close(); resets%resetsPerLap == 0 {
			admission.Lap()
		}
	}
}

// shedsPage reports whether to drop a connection to the port for browsers.
func (s *server) shedsPage(conn net.Conn) bool {
	if s.pages.Has(sourceOf(conn)) || !s.queue.Sheds() {
		return false
	}
	s.metrics.requests.WithLabelValues("handshake", "busy").Inc()
	return true
}

// turnsNewcomersAway returns for how long it has done that with no pause, to pages or to others.
func (s *server) turnsNewcomersAway() time.Duration {
	return max(s.queue.Status(admission.Newcomer).Refusing, s.queue.Status(admission.Unsorted).Refusing)
}
