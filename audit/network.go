//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// router is this namespace's own address. Nodes are in 10.1/16, and parties in 10.2/16.
const router = "10.0.0.1"

const firewall = `table ip outside {
	set direct { type ipv4_addr; }
	set mute { type ipv4_addr; }
	set deaf { type ipv4_addr; }
	set narrow { type ipv4_addr; }
	set apart { type ipv4_addr . ipv4_addr; }
	chain in {
		type filter hook prerouting priority 0;
		ip saddr 10.2.0.0/16 ip daddr 10.2.0.0/16 ip saddr != @direct drop
		ip saddr @mute drop
		ip saddr @narrow ip length > 400 drop
		ip saddr . ip daddr @apart drop
	}
	chain out {
		type filter hook postrouting priority 0;
		ip daddr @deaf drop
	}
}`

// Weather is what one direction of a link does.
type Weather struct {
	Kbps, Loss, DelayMs, QueueKB int
	NoUDP                        bool
	// HoldMs delays Feedback and ProbeReply over UDP, and nothing else.
	HoldMs int
}

// A Host is a network namespace. All its sockets share one link.
type Host struct {
	Addr     string
	pid      string
	link     int64 // its devices are nearN at the router, and wanN at the host
	enter    []string
	up, down atomic.Pointer[Weather]
	queues   [2]queue // up and down
}

// A queue counts the packets that one direction of a link was offered, and those that it had no room for, and the bytes of UDP.
type queue struct{ offered, overflowed, bytes atomic.Int64 }

// queuedUntil is when the last packet that any link has taken leaves its queue, in Unix nanoseconds.
var queuedUntil atomic.Int64

var hosts atomic.Int64

// here is the namespace of this process.
var here = &Host{Addr: "127.0.0.1", enter: []string{"env"}}

// newHost makes a namespace behind a link, or with none behind a veth, on which a relay can forward in the kernel.
func newHost(net int, w *Weather, log record) *Host {
	holder := exec.Command("unshare", "--net", "sleep", "infinity")
	check(holder.Start())
	pid := fmt.Sprint(holder.Process.Pid)
	for ours, _ := os.Readlink("/proc/self/ns/net"); ; time.Sleep(2 * time.Millisecond) {
		if its, _ := os.Readlink("/proc/" + pid + "/ns/net"); its != ours {
			break
		}
	}
	return newLink(pid, net, w, log)
}

// newLink gives a namespace a link. Of several, the earliest is its default route.
func newLink(pid string, net int, w *Weather, log record) *Host {
	n := hosts.Add(1)
	addr := func(i int64) string { return fmt.Sprintf("10.%d.%d.%d", net, n/64, n%64*4+i) }
	h := &Host{Addr: addr(2), pid: pid, link: n, enter: []string{"nsenter", "--target", pid, "--net"}}
	near, far := fmt.Sprint("near", n), fmt.Sprint("eth", n) // a TUN of any other name is taken for a VPN, which rules out a second network
	if w == nil {
		run("ip", "link", "add", near, "type", "veth", "peer", "name", far)
	} else {
		h.Set(*w, *w)
		outer, inner := tun(near), tun(far)
		go carry(inner, outer, &h.up, &h.queues[0], log)
		go carry(outer, inner, &h.down, &h.queues[1], log)
	}
	run("sh", "-ec", fmt.Sprintf(`ip link set %[5]s netns %[1]s; ip address add %[2]s/30 dev %[3]s; ip link set %[3]s txqueuelen 5000 up
		nsenter --target %[1]s --net sh -ec 'echo 1 >/proc/sys/net/ipv6/conf/all/disable_ipv6 || true; ip link set lo up; ip address add %[4]s/30 dev %[5]s
			ip link set %[5]s txqueuelen 5000 up; ip route add default via %[2]s metric %[6]d'`, pid, addr(1), near, h.Addr, far, n))
	return h
}

// Set changes the link.
func (h *Host) Set(up, down Weather) {
	h.up.Store(&up)
	h.down.Store(&down)
}

func (h *Host) command(args ...string) *exec.Cmd {
	return exec.Command(h.enter[0], append(h.enter[1:len(h.enter):len(h.enter)], args...)...)
}

func tun(name string) *os.File {
	request := struct {
		name  [16]byte
		flags [12]uint16
	}{flags: [12]uint16{syscall.IFF_TUN | syscall.IFF_NO_PI}}
	copy(request.name[:], name)
	fd := must(syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0))
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		log.Panic("opening a TUN: ", errno)
	}
	return os.NewFile(uintptr(fd), name)
}

// carry queues, loses and delays one direction, in order. It notes when the machine makes it late.
func carry(from, to *os.File, weather *atomic.Pointer[Weather], q *queue, log record) {
	type flight struct {
		packet []byte
		lands  time.Time
	}
	air, held := make(chan flight, 8192), make(chan flight, 8192)
	fly := func(air chan flight) {
		var told, last time.Time
		for f := range air {
			if f.lands.After(last) {
				last = f.lands
			}
			time.Sleep(time.Until(last))
			to.Write(f.packet)
			if late := time.Since(last); late > 100*time.Millisecond && time.Since(told) > time.Second {
				told = time.Now()
				log.put("stall", micros(last))
			}
		}
	}
	go fly(air)
	go fly(held)
	var free time.Time
	for buffer := make([]byte, 2000); ; {
		size, err := from.Read(buffer)
		w, t := weather.Load(), time.Now()
		if err != nil || size < 28 || buffer[0] != 0x45 || w.NoUDP && buffer[9] == syscall.IPPROTO_UDP || w.Loss >= 100 {
			continue
		}
		request := binary.BigEndian.Uint16(buffer[20:]) == 7400 || binary.BigEndian.Uint16(buffer[22:]) == 7400 // to or from a coordinator
		q.bytes.Add(int64(size * bit(buffer[9] == syscall.IPPROTO_UDP || !request)))
		if free.Before(t) {
			free = t
		}
		perByte := 8 * time.Millisecond / time.Duration(w.Kbps)
		if q.offered.Add(1); free.Sub(t) > time.Duration(w.QueueKB)*1000*perByte {
			q.overflowed.Add(1)
			continue
		}
		if free = free.Add(time.Duration(size) * perByte); rand.N(100) >= w.Loss {
			if free.UnixNano() > queuedUntil.Load() {
				queuedUntil.Store(free.UnixNano())
			}
			way, delay := air, w.DelayMs
			if w.HoldMs > 0 && buffer[9] == syscall.IPPROTO_UDP && size > 28 && (buffer[28] == 0x81 || buffer[28] == 0x93) {
				way, delay = held, delay+w.HoldMs
			}
			select {
			case way <- flight{append([]byte(nil), buffer[:size]...), free.Add(time.Duration(delay) * time.Millisecond)}:
			default:
			}
		}
	}
}

func run(name string, args ...string) string {
	out, err := exec.Command(name, args...).CombinedOutput()
	if err != nil {
		log.Panicf("%s %q: %v: %s", name, args, err, out)
	}
	return strings.TrimSpace(string(out))
}
