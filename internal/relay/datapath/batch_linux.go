package datapath

import (
	"errors"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A batchedPort shares one UDP port among workers, which share no socket. Each has
// one for Media and one for all else, so that nothing else ever queues behind Media.
// On the browsers' port each has just one, and the kernel keeps a browser to one of them.
type batchedPort struct {
	ipv6, browsers bool
	number         uint16
	sockets        []int // by worker, and then media before prompt
	// closing is an eventfd that wakes the workers.
	closing int
	stopped atomic.Bool

	mu     sync.RWMutex // keeps descriptors from being closed while in use
	closed bool
}

// ListenBatched opens a port for several workers. addr names its number.
func ListenBatched(addr netip.AddrPort, workers int, browsers bool) (Port, error) {
	closing, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &batchedPort{ipv6: addr.Addr().Is6(), browsers: browsers, number: addr.Port(), closing: closing}
	for i := 0; i < p.each()*workers && err == nil; i++ {
		err = p.open(addr)
	}
	if err == nil && !browsers {
		err = steer(p.sockets[0], workers)
	}
	if err != nil {
		p.Release()
		return nil, err
	}
	return p, nil
}

// each is how many sockets a worker has.
func (p *batchedPort) each() int {
	if p.browsers {
		return 1
	}
	return 2
}

// socketsOf also serves the other port's workers, of which there may be more, to send by.
func (p *batchedPort) socketsOf(worker int) []int {
	return p.sockets[worker*p.each()%len(p.sockets):][:p.each()]
}

func (p *batchedPort) open(addr netip.AddrPort) error {
	family := unix.AF_INET
	if p.ipv6 {
		family = unix.AF_INET6
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	p.sockets = append(p.sockets, fd)
	set := func(level, name, value int) error { return unix.SetsockoptInt(fd, level, name, value) }
	// Only a privileged process may pass the system's limit on buffers.
	enlargeBuffers(uintptr(fd))
	// A packet that may not be fragmented needs no IP id, which the kernel draws from counters that all cores share.
	_ = set(unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	if p.ipv6 {
		_ = set(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
		_ = set(unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE) // or a party's trial of larger packets would pass in fragments
	}
	if err := errors.Join(set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1), set(unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)); err != nil {
		return err
	}
	return unix.Bind(fd, p.sockaddr(addr))
}

func (p *batchedPort) sockaddr(a netip.AddrPort) unix.Sockaddr {
	if p.ipv6 {
		return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
	}
	ip := a.Addr().As16()
	return &unix.SockaddrInet4{Addr: [4]byte(ip[12:]), Port: int(a.Port())}
}

// steer has the kernel choose a packet's socket: the worker by its seat, and
// then by its type. This is classic BPF, which needs no privilege.
func steer(fd, workers int) error {
	const typeOffset, seatOffset = 0, 4
	program, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadAbsolute{Off: seatOffset, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(workers)},
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: 2},
		bpf.TAX{},
		bpf.LoadAbsolute{Off: typeOffset, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpLessOrEqual, Val: uint32(wire.Media), SkipTrue: 4},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(wire.TypeLeave), SkipTrue: 3},
		bpf.TXA{},
		bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: 1},
		bpf.RetA{},
		bpf.TXA{},
		bpf.RetA{},
	})
	if err != nil {
		return err
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
		&unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))})
}

func (p *batchedPort) Serve(plane *Plane) {
	var wg sync.WaitGroup
	workers := len(p.sockets) / p.each()
	for i := range workers {
		wg.Go(p.worker(plane, i, workers).run)
	}
	wg.Wait()
}

func (p *batchedPort) Send(to netip.AddrPort, packet []byte) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.closed {
		return os.ErrClosed
	}
	return unix.Sendto(p.sockets[p.each()-1], packet, 0, p.sockaddr(to))
}

func (p *batchedPort) Number() uint16 { return p.number }

func (p *batchedPort) Overflows() (n uint64) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.closed {
		return 0
	}
	for _, fd := range p.sockets {
		n += socketDrops(uintptr(fd))
	}
	return n
}

// Close ends Serve.
func (p *batchedPort) Close() error {
	p.stopped.Store(true)
	_, err := unix.Write(p.closing, []byte{1, 0, 0, 0, 0, 0, 0, 1})
	return err
}

func (p *batchedPort) Release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, fd := range append(p.sockets, p.closing) {
		unix.Close(fd)
	}
}

// enlargeBuffers asks for socketBuffer each way. With CAP_NET_ADMIN it gets that whatever the system's limit.
func enlargeBuffers(fd uintptr) {
	for _, name := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, name, socketBuffer)
	}
}

// socketDrops counts the packets that a socket has had no room for.
func socketDrops(fd uintptr) uint64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(info[unix.SK_MEMINFO_DROPS])
}
