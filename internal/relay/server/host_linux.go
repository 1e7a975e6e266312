package server

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A host counts what this machine drops beyond the sockets' sight.
type host struct {
	mu      sync.Mutex
	netlink *netlink.Handle
	snmp    []*os.File
	// These never fall, and count from the relay's start.
	full, queued rising
}

// A rising adds up the rises of a counter that may wrap or be reset.
type rising struct{ last, sum uint64 }

func (r *rising) follow(n uint64) uint64 {
	r.sum, r.last = r.sum+max(n, r.last)-r.last, n
	return r.sum
}

func openHost() *host {
	h := &host{}
	h.netlink, _ = netlink.NewHandle(unix.NETLINK_ROUTE)
	for _, name := range []string{"snmp", "snmp6"} {
		if f, err := os.Open("/proc/thread-self/net/" + name); err == nil {
			h.snmp = append(h.snmp, f)
		}
	}
	h.overflows(0)
	h.unsent()
	h.full.sum, h.queued.sum = 0, 0
	return h
}

// overflows bounds the sockets' own count of drops by the host's count of full buffers.
// The sockets also count packets with a bad checksum, which anyone can send.
func (h *host) overflows(dropped uint64) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.snmp) == 0 { // too many is better than none
		return dropped
	}
	var full uint64
	for _, f := range h.snmp {
		var buf [16 << 10]byte
		n, _ := f.ReadAt(buf[:], 0)
		lines := strings.Split(string(buf[:n]), "\n")
		for i, line := range lines[:len(lines)-1] {
			names, value := strings.Fields(line), ""
			if at := slices.Index(names, "RcvbufErrors"); at > 0 && names[0] == "Udp:" {
				value = strings.Fields(lines[i+1])[at]
			} else if len(names) == 2 && names[0] == "Udp6RcvbufErrors" {
				value = names[1]
			}
			count, _ := strconv.ParseUint(value, 10, 64)
			full += count
		}
	}
	return min(dropped, h.full.follow(full))
}

// unsent counts what the interfaces' queues have dropped. A sender of UDP is not told of that.
func (h *host) unsent() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.netlink == nil {
		return 0
	}
	queues, err := h.netlink.QdiscList(nil)
	if err != nil {
		return h.queued.sum
	}
	var n uint64
	for _, q := range queues {
		if a := q.Attrs(); a.Parent == netlink.HANDLE_ROOT && a.Statistics != nil && a.Statistics.Queue != nil {
			n += uint64(a.Statistics.Queue.Drops)
		}
	}
	return h.queued.follow(n)
}

func (h *host) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.snmp {
		f.Close()
	}
	if h.netlink != nil {
		h.netlink.Close()
	}
	h.snmp, h.netlink = nil, nil
}
