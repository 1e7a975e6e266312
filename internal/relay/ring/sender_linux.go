package ring

import (
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/safchain/ethtool"
	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/sys/prefetch"
)

const (
	// A Sender holds about 12 ms of a busy core's frames, in 8 MB that stay locked in memory.
	depth, chunkSize = 4096, 2048
	// atOnce is the most frames that the kernel takes in one call. No more are shown to it, so that the rest can be taken back.
	atOnce = 32
	// usualFrame is how much of a chunk is fetched before its turn.
	usualFrame = 1280
)

// A Sender hands whole frames to one of a network card's queues, by AF_XDP. They pass no queueing discipline or filter. It belongs to one goroutine.
// It needs no XDP program, and has the kernel copy each frame, so that every driver will do and none is reset.
type Sender struct {
	fd     int
	chunks []byte
	mapped [][]byte
	out    circle[unix.XDPDesc]
	done   circle[uint64]
	// free is a stack, so that the chunks in use stay in the cache.
	free []uint64
	// waiting holds the frames from first to end that the kernel has yet to be shown.
	waiting    [depth]waiting
	first, end uint32
	broken     bool
}

type waiting struct {
	unix.XDPDesc
	since time.Duration
	udp   uint16 // where its header starts
}

// A circle is a ring that the socket shares with the kernel. at is our own end of it.
type circle[T any] struct {
	producer, consumer *atomic.Uint32
	slots              *[depth]T
	at                 uint32
}

// OpenSender takes the first of a device's queues for sending that no other has.
func OpenSender(device net.Interface) (_ *Sender, err error) {
	s := new(Sender)
	if s.fd, err = unix.Socket(unix.AF_XDP, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); err != nil {
		return nil, err
	}
	if err = s.share(); err == nil {
		err = s.bind(device)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// ErrNoQueue says that other Senders have all of a device's queues.
var ErrNoQueue = errors.New("the network card has fewer queues for sending than the relay has workers")

// sendQueues is how many queues a device sends by, if its driver says. Linux also lets a socket bind to one that only receives.
func sendQueues(device string) uint32 {
	tool, err := ethtool.NewEthtool()
	if err != nil {
		return math.MaxUint32
	}
	defer tool.Close()
	if c, err := tool.GetChannels(device); err == nil && c.TxCount+c.CombinedCount > 0 {
		return c.TxCount + c.CombinedCount
	}
	return math.MaxUint32
}

func (s *Sender) bind(device net.Interface) error {
	for queue := range sendQueues(device.Name) {
		err := unix.Bind(s.fd, &unix.SockaddrXDP{Flags: unix.XDP_COPY, Ifindex: uint32(device.Index), QueueID: queue})
		if errors.Is(err, unix.EINVAL) && queue > 0 {
			return ErrNoQueue
		} else if !errors.Is(err, unix.EBUSY) {
			return err
		}
	}
	return ErrNoQueue
}

func (s *Sender) share() (err error) {
	if s.chunks, err = s.mmap(-1, 0, depth*chunkSize, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return err
	}
	_ = unix.Madvise(s.chunks, unix.MADV_HUGEPAGE) // where there are any
	for i := range uint64(depth) {
		s.free = append(s.free, i*chunkSize)
	}
	area := unix.XDPUmemReg{Addr: uint64(uintptr(unsafe.Pointer(&s.chunks[0]))), Len: depth * chunkSize, Size: chunkSize}
	err = unix.SetsockoptString(s.fd, unix.SOL_XDP, unix.XDP_UMEM_REG, unsafe.String((*byte)(unsafe.Pointer(&area)), unsafe.Sizeof(area)))
	if errors.Is(err, unix.ENOBUFS) {
		return errors.New("the limit on locked memory is too low: each worker needs 8 MB for each interface")
	}
	for _, option := range []int{unix.XDP_UMEM_FILL_RING, unix.XDP_UMEM_COMPLETION_RING, unix.XDP_TX_RING} {
		err = errors.Join(err, unix.SetsockoptInt(s.fd, unix.SOL_XDP, option, depth))
	}
	if err != nil {
		return err
	}
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, depth*chunkSize)
	var at unix.XDPMmapOffsets
	size := uint32(unsafe.Sizeof(at))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_XDP, unix.XDP_MMAP_OFFSETS, uintptr(unsafe.Pointer(&at)), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		return errno
	}
	return errors.Join(s.out.open(s, unix.XDP_PGOFF_TX_RING, at.Tx), s.done.open(s, unix.XDP_UMEM_PGOFF_COMPLETION_RING, at.Cr))
}

func (s *Sender) mmap(fd int, offset int64, size, flags int) ([]byte, error) {
	memory, err := unix.Mmap(fd, offset, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err == nil {
		s.mapped = append(s.mapped, memory)
	}
	return memory, err
}

func (c *circle[T]) open(s *Sender, offset int64, at unix.XDPRingOffset) error {
	memory, err := s.mmap(s.fd, offset, int(at.Desc)+int(unsafe.Sizeof(*c.slots)), unix.MAP_SHARED)
	if err != nil {
		return err
	}
	c.producer, c.consumer = (*atomic.Uint32)(unsafe.Pointer(&memory[at.Producer])), (*atomic.Uint32)(unsafe.Pointer(&memory[at.Consumer]))
	c.slots = (*[depth]T)(unsafe.Pointer(&memory[at.Desc]))
	return nil
}

// Room returns the buffer to append the next datagram to, or nil if the card is too far behind.
func (s *Sender) Room(h *Headers) []byte {
	if len(s.free) == 0 {
		return nil
	}
	return s.chunks[s.free[len(s.free)-1]:][h.size:h.size:chunkSize]
}

// Add takes the size bytes that were appended to Room.
func (s *Sender) Add(now time.Duration, h *Headers, size int) {
	at := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	if n := len(s.free); n > 1 {
		prefetch.Room(s.chunks[s.free[n-2]:][:usualFrame])
	}
	frame := s.chunks[at:][:int(h.size)+size]
	h.put(frame)
	s.waiting[s.end%depth] = waiting{unix.XDPDesc{Addr: at, Len: uint32(len(frame))}, now, h.size - udpSize}
	s.end++
}

// Flush drops the frames that were added before oldest, and sends as many of the rest as the card takes. If it is behind, Flush again soon.
func (s *Sender) Flush(oldest func() time.Duration) (dropped int, behind bool) {
	for taken := s.out.consumer.Load(); !behind && (s.first != s.end || taken != s.out.at); {
		for limit := oldest(); s.first != s.end && s.waiting[s.first%depth].since < limit; s.first++ {
			s.free, dropped = append(s.free, s.waiting[s.first%depth].Addr), dropped+1
		}
		for ; s.first != s.end && s.out.at-taken < atOnce; s.first, s.out.at = s.first+1, s.out.at+1 {
			next := &s.waiting[s.first%depth]
			finish(s.chunks[next.Addr:][next.udp:next.Len]) // in Add, this would wait for the cipher's last stores
			s.out.slots[s.out.at%depth] = next.XDPDesc
		}
		s.out.producer.Store(s.out.at)
		_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), 0, 0, unix.MSG_DONTWAIT, 0, 0)
		behind, taken = taken == s.out.consumer.Load(), s.out.consumer.Load()
		s.broken = behind && (errno == 0 || errno == unix.ENXIO) // a card that is only busy, or down, says so
	}
	for end := s.done.producer.Load(); s.done.at != end; s.done.at++ {
		s.free = append(s.free, s.done.slots[s.done.at%depth])
	}
	s.done.consumer.Store(s.done.at)
	return dropped, behind
}

// Broken reports that the last Flush found the queue or its device gone.
func (s *Sender) Broken() bool { return s.broken }

// Waiting counts the frames that the card has not taken.
func (s *Sender) Waiting() int { return int(s.end - s.first + s.out.at - s.out.consumer.Load()) }

// Close gives up the queue.
func (s *Sender) Close() {
	for _, memory := range s.mapped {
		_ = unix.Munmap(memory)
	}
	unix.Close(s.fd)
}
