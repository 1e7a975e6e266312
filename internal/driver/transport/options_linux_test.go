package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestACoordinatorAnswersInSegmentsThatAFullQueueHasRoomFor(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := onLoopback()[0].Dial(t.Context(), "tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	raw, _ := far.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) {
		if size, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG); err != nil || size > smallSegment {
			t.Errorf("its segments are of %d bytes, want at most %d (%v)", size, smallSegment, err)
		}
	})
}
