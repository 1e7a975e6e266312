//go:build !linux

package poll

import (
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// A queue is poll(2), which looks at every socket each time. That will do for a relay that is tried out.
type queue struct {
	all []unix.PollFd
	// next is whose turn it is.
	next int
}

func (*queue) open() error { return nil }
func (*queue) close()      {}

func (q *queue) add(fd int) error {
	q.all = append(q.all, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (q *queue) change(fd int, writable bool) error {
	p := &q.all[slices.IndexFunc(q.all, func(p unix.PollFd) bool { return int(p.Fd) == fd })]
	if p.Events = unix.POLLIN; writable {
		p.Events |= unix.POLLOUT
	}
	return nil
}

func (q *queue) remove(fd int) {
	q.all = slices.DeleteFunc(q.all, func(p unix.PollFd) bool { return int(p.Fd) == fd })
}

func (q *queue) wait(most, patienceMs int, tell func(fd int, readable, writable bool)) {
	n, _ := unix.Poll(q.all, patienceMs)
	for left := min(n, most); left > 0; {
		q.next = (q.next + 1) % len(q.all)
		if p := q.all[q.next]; p.Revents != 0 {
			tell(int(p.Fd), p.Revents&^unix.POLLOUT != 0, p.Revents&unix.POLLOUT != 0)
			left--
		}
	}
}

func openBell(ends *[2]int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if err := unix.Pipe(ends[:]); err != nil {
		return err
	}
	unix.CloseOnExec(ends[0])
	unix.CloseOnExec(ends[1])
	return errors.Join(unix.SetNonblock(ends[0], true), unix.SetNonblock(ends[1], true))
}

func receive(fd int, b []byte) (int, unix.Errno) { return outcome(unix.Read(fd, b)) }
func send(fd int, b []byte) (int, unix.Errno)    { return outcome(unix.Write(fd, b)) }

func outcome(n int, err error) (int, unix.Errno) {
	errno, _ := err.(unix.Errno)
	return max(n, 0), errno
}

// Core is not known here.
func (*Socket) Core() int { return -1 }
