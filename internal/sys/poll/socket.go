// Package poll lets one goroutine serve many TCP connections. Go's own poller wakes a goroutine for each, on any core, and ends each turn
// with a read that finds nothing. For a relay's small packets that costs more than the packets do: see journal/relay-streams.md.
package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// ErrLater ends a turn of reading. It is a timeout, after which crypto/tls and bufio go on where they were.
var ErrLater = os.ErrDeadlineExceeded

var errUnread = errors.New("the peer asks for answers that it does not read")

const (
	// readsPerTurn keeps a connection that floods from holding up the others.
	readsPerTurn = 8
	// mostUnsent is far more than a writer that heeds Flush leaves.
	mostUnsent = 32 << 10
)

// A Socket is an ordinary connection until it is detached. From then on it never waits, and belongs to one goroutine, but for Close.
type Socket struct {
	*net.TCPConn
	fd       int
	detached bool
	// reads are left of this turn, and emptied says that the last found no more.
	reads   int
	emptied bool
	// unsent is what Flush has yet to send. It may lie in a borrowed buffer.
	unsent []byte

	closed atomic.Bool
	mu     sync.Mutex // keeps Close from a descriptor that is changing or gone
}

// Detach takes the socket from Go's poller. Release must follow.
func (s *Socket) Detach() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var dupErr error
	if err := raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil || dupErr != nil {
		return errors.Join(err, dupErr)
	}
	s.detached = true
	return s.TCPConn.Close()
}

// Close ends the connection. If it is detached, its owner is told by a Read that fails.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Swap(true) {
		return nil
	} else if s.detached {
		return unix.Shutdown(s.fd, unix.SHUT_RDWR)
	}
	return s.TCPConn.Close()
}

// Release closes the socket and frees it. No Poller may have it.
func (s *Socket) Release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Store(true); s.detached {
		unix.Close(s.fd)
		s.fd = -1
	}
	s.TCPConn.Close()
}

// Control is as for a syscall.RawConn, once it is detached.
func (s *Socket) Control(f func(fd uintptr)) error {
	f(uintptr(s.fd))
	return nil
}

// BeginTurn allows some reads.
func (s *Socket) BeginTurn() { s.reads, s.emptied = readsPerTurn, false }

// Emptied reports whether this turn has read all that there was.
func (s *Socket) Emptied() bool { return s.emptied }

func (s *Socket) Read(b []byte) (int, error) {
	switch {
	case !s.detached:
		return s.TCPConn.Read(b)
	case s.closed.Load():
		return 0, net.ErrClosed
	case s.reads == 0 || s.emptied:
		return 0, ErrLater
	}
	n, errno := receive(s.fd, b)
	s.reads, s.emptied = s.reads-1, n < len(b)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return 0, ErrLater
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Borrow lends the socket a buffer for what is written until the next Flush, if it has nothing unsent.
func (s *Socket) Borrow(buffer []byte) {
	if len(s.unsent) == 0 {
		s.unsent = buffer[:0]
	}
}

// Write, once the socket is detached, leaves b for Flush.
func (s *Socket) Write(b []byte) (int, error) {
	if !s.detached {
		return s.TCPConn.Write(b)
	}
	if len(s.unsent) > mostUnsent {
		return 0, errUnread
	}
	s.unsent = append(s.unsent, b...)
	return len(b), nil
}

// Unsent counts the bytes that wait for Flush.
func (s *Socket) Unsent() int { return len(s.unsent) }

// Flush gives the kernel as much as it takes. If any is then Unsent, Flush again once the socket is writable.
func (s *Socket) Flush() error {
	rest := s.unsent
	if s.unsent = nil; len(rest) == 0 {
		return nil
	}
	n, errno := send(s.fd, rest)
	if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
		return errno
	}
	s.unsent = append(s.unsent, rest[n:]...)
	return nil
}

// Writable asks the kernel, which goes by the socket's limit on what it holds unsent.
func (s *Socket) Writable() bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLOUT}}, 0)
	return n > 0 || err != nil // which is left for the next write to meet
}
