package unqueued

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAWriteLeavesNothingUnsentInTheKernel(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	reader, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()

	// The reader starts late, so its window closes, and a write must wait for it.
	time.AfterFunc(200*time.Millisecond, func() { io.Copy(io.Discard, reader) })
	c := &Conn{TCPConn: dialled.(*net.TCPConn)}
	c.Limit(0)
	c.SetDeadline(time.Now().Add(time.Minute))
	raw, _ := c.SyscallConn()
	for range 5000 {
		if _, err := c.Write(make([]byte, 1000)); err != nil {
			t.Fatal(err)
		}
		unsent := 0
		raw.Control(func(fd uintptr) { unsent, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD) })
		if unsent > 0 {
			t.Fatalf("a write returned with %d bytes unsent", unsent)
		}
	}
}
