package poll

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

type queue struct {
	fd     int
	events []unix.EpollEvent
}

func (q *queue) open() (err error) {
	q.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return err
}

func (q *queue) add(fd int) error {
	return unix.EpollCtl(q.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Fd: int32(fd), Events: unix.EPOLLIN})
}

func (q *queue) change(fd int, writable bool) error {
	e := unix.EpollEvent{Fd: int32(fd), Events: unix.EPOLLIN}
	if writable {
		e.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(q.fd, unix.EPOLL_CTL_MOD, fd, &e)
}

func (q *queue) remove(fd int) { _ = unix.EpollCtl(q.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (q *queue) wait(most, patienceMs int, tell func(fd int, readable, writable bool)) {
	if len(q.events) != most {
		q.events = make([]unix.EpollEvent, most)
	}
	n, _ := unix.EpollWait(q.fd, q.events, patienceMs)
	for _, e := range q.events[:max(n, 0)] {
		tell(int(e.Fd), e.Events&^unix.EPOLLOUT != 0, e.Events&unix.EPOLLOUT != 0)
	}
}

func (q *queue) close() { unix.Close(q.fd) }

func openBell(ends *[2]int) error { return unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK) }

// receive and send never wait, so Go's scheduler is not told. Unlike read and write, they pass the layer of files by.
func receive(fd int, b []byte) (int, unix.Errno) { return transfer(unix.SYS_RECVFROM, fd, b, 0) }

func send(fd int, b []byte) (int, unix.Errno) {
	return transfer(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL)
}

func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// Core returns the one on which the kernel last took a packet for the socket, or -1 if that is not known. It is not yet detached.
func (s *Socket) Core() int {
	core := -1
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if n, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_INCOMING_CPU); err == nil {
				core = n
			}
		})
	}
	return core
}
