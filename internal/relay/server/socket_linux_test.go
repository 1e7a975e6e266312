package server

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestALaneThatIsBehindGetsNoMoreMediaUntilItCatchesUp(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	party := must(net.Dial("tcp", listener.Addr().String()))
	defer party.Close()
	conn := must(listener.Accept()).(*net.TCPConn)
	defer conn.Close()
	b, ready := signallingBacklog()
	raw := must(conn.SyscallConn())
	defer b.watch(raw)()

	// The party reads nothing, so in the end its kernel acknowledges nothing.
	media := append([]byte{byte(wire.Media)}, make([]byte, 1000)...)
	conn.SetWriteDeadline(time.Now().Add(10 * time.Second))
	const now = time.Second
	for strandOf(raw).Unacknowledged < 200_000 {
		if _, err := conn.Write(media); err != nil {
			t.Fatal(err)
		}
		b.unacknowledged += len(media)
	}
	b.push(now, media)
	b.push(now, []byte{byte(wire.Feedback)})
	if got, _ := b.pop(now); len(got) != wire.PrefixSize+1 {
		t.Fatalf("in place of the feedback came %d bytes", len(got))
	}
	if got, _ := b.pop(now); got != nil {
		t.Fatal("media was not held back")
	}

	go io.Copy(io.Discard, party)
	for timeout := time.After(10 * time.Second); ; {
		select {
		case <-ready:
			if got, _ := b.pop(now); got != nil {
				return
			}
		case <-timeout:
			t.Fatal("the media never left")
		}
	}
}

func signallingBacklog() (*backlog, chan struct{}) {
	ready := make(chan struct{}, 1)
	return newBacklog(func() {
		select {
		case ready <- struct{}{}:
		default:
		}
	}), ready
}

// A firewall may forget one of a lane's connections. What that one holds is then never acknowledged.
func TestOneDeadConnectionDoesNotKeepMediaFromTheRestOfItsLane(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	party := must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	defer party.Close()
	dead := must(listener.Accept()).(*net.TCPConn)
	defer dead.Close()
	b, ready := signallingBacklog()
	defer b.watch(must(dead.SyscallConn()))()

	var err error
	must(party.SyscallConn()).Control(func(fd uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if err != nil {
		t.Skip("this kernel filters no socket:", err)
	}
	b.unacknowledged = must(dead.Write(make([]byte, 12_000)))
	const now = time.Second
	b.push(now, []byte{byte(wire.Media)})
	for timeout := time.After(10 * time.Second); ; {
		select {
		case <-ready:
			if got, _ := b.pop(now); got != nil {
				return
			}
		case <-timeout:
			t.Fatal("the media never left")
		}
	}
}
