package poll

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// An Event tells of a socket by what it was added with. An error or an end is for a Read to find.
type Event[T any] struct {
	Of                 T
	Readable, Writable bool
}

// A Poller waits for many detached sockets. It belongs to one goroutine, but for Wake.
type Poller[T any] struct {
	queue queue
	// watched is by descriptor.
	watched []T
	// bell is a pipe.
	bell [2]int
}

// New returns one with no sockets.
func New[T any]() (*Poller[T], error) {
	p := new(Poller[T])
	if err := openBell(&p.bell); err != nil {
		return nil, err
	}
	if err := p.queue.open(); err != nil {
		return nil, errors.Join(err, unix.Close(p.bell[0]), unix.Close(p.bell[1]))
	}
	if err := p.queue.add(p.bell[0]); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Add has Wait tell of a socket for as long as it is readable.
func (p *Poller[T]) Add(s *Socket, as T) error {
	if more := s.fd + 1 - len(p.watched); more > 0 {
		p.watched = append(p.watched, make([]T, more)...)
	}
	p.watched[s.fd] = as
	return p.queue.add(s.fd)
}

// AwaitWritable has Wait also tell of a socket while it is writable, or with false no longer.
func (p *Poller[T]) AwaitWritable(s *Socket, on bool) error { return p.queue.change(s.fd, on) }

// Remove forgets a socket.
func (p *Poller[T]) Remove(s *Socket) {
	p.queue.remove(s.fd)
	clear(p.watched[s.fd : s.fd+1])
}

// Wait fills events, as far as it has room. Sockets take turns. It waits for one, or for Wake, but no longer than patience.
func (p *Poller[T]) Wait(events []Event[T], patience time.Duration) []Event[T] {
	events = events[:0]
	p.queue.wait(cap(events), int(patience.Milliseconds()), func(fd int, readable, writable bool) {
		if fd != p.bell[0] {
			events = append(events, Event[T]{p.watched[fd], readable, writable})
			return
		}
		var rings [64]byte
		_, _ = unix.Read(fd, rings[:])
	})
	return events
}

// Wake ends the Wait that is under way, or else the next. It may not follow Close.
func (p *Poller[T]) Wake() { _, _ = unix.Write(p.bell[1], []byte{0}) }

// Close frees the poller, but not its sockets.
func (p *Poller[T]) Close() {
	p.queue.close()
	unix.Close(p.bell[0])
	unix.Close(p.bell[1])
}
