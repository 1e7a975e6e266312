package server

import (
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/ring"
)

// A trial of two other ways to send frames, for one device and one worker: X_SEND=xdp or X_SEND=txring. AF_XDP leaves the checksum unfinished.
var trialWay = os.Getenv("X_SEND")

const trialDepth = 2048

type trial struct {
	fd                       int
	mem                      []byte
	at, done, n              uint32
	prod, cons, cprod, ccons *atomic.Uint32
	descs                    *[trialDepth]unix.XDPDesc
	comps                    *[trialDepth]uint64
	free                     []uint64
}

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newTrial(device int) *trial {
	t := new(trial)
	const rw = unix.PROT_READ | unix.PROT_WRITE
	if trialWay == "txring" {
		t.fd = ok(ring.OpenSender())
		enlargeBuffers(uintptr(t.fd))
		ok(0, unix.SetsockoptInt(t.fd, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2))
		ok(0, unix.SetsockoptTpacketReq(t.fd, unix.SOL_PACKET, unix.PACKET_TX_RING, &unix.TpacketReq{Block_size: 1 << 17, Block_nr: trialDepth / 64, Frame_size: 2048, Frame_nr: trialDepth}))
		t.mem = ok(unix.Mmap(t.fd, 0, trialDepth*2048, rw, unix.MAP_SHARED))
		ok(0, unix.Bind(t.fd, &unix.SockaddrLinklayer{Ifindex: device}))
		return t
	}
	t.fd = ok(unix.Socket(unix.AF_XDP, unix.SOCK_RAW, 0))
	enlargeBuffers(uintptr(t.fd))
	t.mem = ok(unix.Mmap(-1, 0, trialDepth*2048, rw, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	area := unix.XDPUmemReg{Addr: uint64(uintptr(unsafe.Pointer(&t.mem[0]))), Len: uint64(len(t.mem)), Size: 2048}
	ok(0, unix.SetsockoptString(t.fd, unix.SOL_XDP, unix.XDP_UMEM_REG, unsafe.String((*byte)(unsafe.Pointer(&area)), unsafe.Sizeof(area))))
	for _, o := range []int{unix.XDP_UMEM_FILL_RING, unix.XDP_UMEM_COMPLETION_RING, unix.XDP_TX_RING} {
		ok(0, unix.SetsockoptInt(t.fd, unix.SOL_XDP, o, trialDepth))
	}
	var at unix.XDPMmapOffsets
	size := uint32(unsafe.Sizeof(at))
	unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(t.fd), unix.SOL_XDP, unix.XDP_MMAP_OFFSETS, uintptr(unsafe.Pointer(&at)), uintptr(unsafe.Pointer(&size)), 0)
	tx := ok(unix.Mmap(t.fd, unix.XDP_PGOFF_TX_RING, int(at.Tx.Desc)+16*trialDepth, rw, unix.MAP_SHARED))
	cr := ok(unix.Mmap(t.fd, unix.XDP_UMEM_PGOFF_COMPLETION_RING, int(at.Cr.Desc)+8*trialDepth, rw, unix.MAP_SHARED))
	u := func(b []byte, at uint64) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&b[at])) }
	t.prod, t.cons, t.cprod, t.ccons = u(tx, at.Tx.Producer), u(tx, at.Tx.Consumer), u(cr, at.Cr.Producer), u(cr, at.Cr.Consumer)
	t.descs, t.comps = (*[trialDepth]unix.XDPDesc)(unsafe.Pointer(&tx[at.Tx.Desc])), (*[trialDepth]uint64)(unsafe.Pointer(&cr[at.Cr.Desc]))
	for i := range uint64(trialDepth) {
		t.free = append(t.free, i*2048)
	}
	ok(0, unix.Bind(t.fd, &unix.SockaddrXDP{Ifindex: uint32(device)}))
	return t
}

var theTrial *trial

func (w *worker) addTrial(h *ring.Headers, to relay.Peer, packet []byte) {
	if theTrial == nil {
		theTrial = newTrial(int(h.Address().Ifindex))
	}
	t := theTrial
	write := func(room []byte) int {
		frame := room[:h.Size()+len(w.wrap(room[h.Size():h.Size()], to, packet))]
		h.Put(frame)
		return len(frame)
	}
	if t.descs == nil {
		slot := t.mem[t.at%trialDepth*2048:][:2048]
		hdr := (*unix.Tpacket2Hdr)(unsafe.Pointer(&slot[0]))
		if atomic.LoadUint32(&hdr.Status) != 0 {
			return
		}
		hdr.Len = uint32(write(slot[32:]))
		*(*uint16)(unsafe.Pointer(&slot[34])) = uint16(hdr.Len - 10)
		hdr.Status = unix.TP_STATUS_SEND_REQUEST
	} else {
		if len(t.free) == 0 {
			return
		}
		at := t.free[len(t.free)-1]
		t.free = t.free[:len(t.free)-1]
		t.descs[t.at%trialDepth] = unix.XDPDesc{Addr: at + 10, Len: uint32(write(t.mem[at:][:2048]) - 10)}
	}
	if t.at, t.n = t.at+1, t.n+1; t.n == batchSize {
		t.flush()
	}
}

func (t *trial) flush() {
	if t == nil {
		return
	}
	kick := func() { unix.RawSyscall6(unix.SYS_SENDTO, uintptr(t.fd), 0, 0, unix.MSG_DONTWAIT, 0, 0) }
	if t.n = 0; t.descs == nil {
		kick()
		return
	}
	t.prod.Store(t.at)
	for was := t.cons.Load(); was != t.at; was = t.cons.Load() {
		if kick(); was == t.cons.Load() {
			break
		}
	}
	for end := t.cprod.Load(); t.done != end; t.done++ {
		t.free = append(t.free, t.comps[t.done%trialDepth]&^2047)
	}
	t.ccons.Store(t.done)
}
