// Package ports finds loopback addresses that are free for both TCP and UDP.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
)

const (
	lowest = 10000
	// usualEnd is below every system's default range for outgoing connections.
	usualEnd = 32000
	// leastChoice keeps processes that draw at the same time apart.
	leastChoice = 4000
	draws       = 100
)

// Free returns n addresses in a row. They are below the ports that outgoing
// connections take, so none is taken while its node starts or restarts.
func Free(n int) (addrs []string, err error) {
	end := usualEnd
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		fmt.Sscan(string(text), &end)
		end = min(max(end, lowest+leastChoice), usualEnd)
	}
	for range draws {
		first := lowest + rand.N(end-n-lowest)
		if err = claim(first, n); err != nil { // before it is tried, which would take it from its node for a moment
			continue
		} else if addrs, err = From(first, n); err == nil {
			return addrs, nil
		}
	}
	return nil, err
}

// claims are kept until the process ends.
var claims sync.Map

// claim keeps Free, in any process, from giving out addresses again while their nodes are down.
// Only Linux has names for sockets that go with their process, and are a network namespace's own.
func claim(first, n int) error {
	for port := first; port < first+n; port++ {
		addr := loopback(port)
		if runtime.GOOS != "linux" {
			break
		} else if conn, err := net.ListenPacket("unixgram", "@harborline-"+addr); err == nil {
			claims.Store(addr, conn)
		} else if errors.Is(err, syscall.EADDRINUSE) {
			return err
		}
	}
	return nil
}

// From returns n addresses in a row from port first, if all are free.
func From(first, n int) (addrs []string, err error) {
	for port := first; port < first+n; port++ {
		addr := loopback(port)
		if err := try(addr); err != nil {
			return nil, err
		}
		addrs = append(addrs, addr)
	}
	return addrs, nil
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func try(addr string) error {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	return udp.Close()
}
