package envelope

import (
	"encoding/binary"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/harborline/harborline/internal/sys/prefetch"
)

// A Link is one goroutine's hold on a session. It has its own copy of the keys, so it can lie wherever that goroutine's other state does.
// The zero value holds none.
type Link struct {
	in         srtpKey
	traffic    *traffic
	session    *session
	generation uint32
	_          [12]byte
	out        srtpKey
}

// traffic is all of a session that changes with each packet. The two ways have cache lines of their own, since different cores may write them.
// Each has the session's generation, which rises when the session loses an address, and so ends the Links that were made before.
type traffic struct {
	mu sync.Mutex
	// heard is when it last sent something authentic, or 0.
	heard atomic.Int64
	// sources has the one that was last heard first, as a page empties one before it begins the next.
	sources          []stream
	at               netip.AddrPort
	firstSource      [1]stream
	inwardGeneration atomic.Uint32
	_                [28]byte

	sent              atomic.Uint64
	outwardGeneration atomic.Uint32
	_                 [52]byte
}

func newTraffic(at netip.AddrPort) *traffic {
	t := &traffic{at: at}
	t.sources = t.firstSource[:0]
	return t
}

func (t *traffic) unlink() {
	t.inwardGeneration.Add(1)
	t.outwardGeneration.Add(1)
}

// Link has l hold the session at an address, and reports whether there is one with keys.
func (d *Sessions) Link(l *Link, at netip.AddrPort) bool {
	l.traffic, l.session = nil, nil
	s := d.byAddr.find(at)
	if s == nil {
		return false
	}
	generation := s.inwardGeneration.Load()
	s.ownMu.Lock()
	defer s.ownMu.Unlock()
	if d.byAddr.find(at) == s { // still, so its generation has yet to rise for that
		*l = s.own
		l.generation = generation
	}
	return l.traffic != nil
}

// Opens reports whether Open may be called. If not, the Link must be made again.
func (l *Link) Opens() bool {
	return l.traffic != nil && l.traffic.inwardGeneration.Load() == l.generation
}

// Seals is the same, for Seal.
func (l *Link) Seals() bool {
	return l.traffic != nil && l.traffic.outwardGeneration.Load() == l.generation
}

// Open returns the packet in an envelope, or nil. It lies in room, which is the datagram itself, or apart from it and no shorter.
// Only a fresh and authentic one moves the session.
func (l *Link) Open(room []byte, from netip.AddrPort, datagram []byte) []byte {
	if len(datagram) < Overhead {
		return nil
	}
	t := l.traffic
	t.mu.Lock()
	defer t.mu.Unlock()
	source := stream{ssrc: binary.BigEndian.Uint32(datagram[8:])}
	at := slices.IndexFunc(t.sources, func(o stream) bool { return o.ssrc == source.ssrc })
	if at >= 0 {
		source = t.sources[at]
	} else if len(t.sources) == mostSources {
		return nil
	}
	index, fresh := source.index(binary.BigEndian.Uint16(datagram[2:]))
	if !fresh {
		return nil
	}
	packet := l.in.open(room, datagram, index)
	if packet == nil {
		return nil
	}
	if source.accept(index); at < 0 {
		at, t.sources = len(t.sources), append(t.sources, stream{})
	}
	t.sources[at] = t.sources[0]
	if t.sources[0] = source; t.at != from {
		t.at = from
	}
	return packet
}

// Seal puts a packet in an envelope, which uses buf's room. The packet lies apart from that, or HeaderSize into it.
func (l *Link) Seal(buf, packet []byte) []byte {
	return l.out.seal(buf, source, l.traffic.sent.Add(1), packet)
}

// heardWithin is how exactly a session knows when it was last heard.
const heardWithin = 10 * time.Millisecond

// hear notes an authentic packet, and reports whether it is the first.
func (t *traffic) hear(now time.Duration) (first bool) {
	last := time.Duration(t.heard.Load())
	return (last == 0 || now-last > heardWithin) && t.heard.Swap(int64(now)) == 0
}

// Footprint lists the memory that opening touches, or else sealing.
func (l *Link) Footprint(opening bool, list *prefetch.List) {
	key := &l.out
	switch {
	case l.traffic == nil:
		return
	case opening:
		key = &l.in
		list.Read(unsafe.Pointer(l), unsafe.Offsetof(l.out))
		list.Write(unsafe.Pointer(l.traffic), unsafe.Offsetof(l.traffic.sent))
	default:
		list.Read(unsafe.Pointer(&l.traffic), unsafe.Sizeof(*l)-unsafe.Offsetof(l.traffic))
		prefetch.Write(list, &l.traffic.sent)
	}
	if tables := reflect.ValueOf(key.aead.Standard()); tables.Kind() == reflect.Pointer {
		list.Read(tables.UnsafePointer(), tables.Type().Elem().Size())
	}
}
