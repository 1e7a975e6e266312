package route

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/seat"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// rttStep and lossStep are the resolution of the measurements that are passed on.
	rttStep  = 4 * time.Millisecond
	lossStep = 0.01
	// thinShift puts View.Thin in the bits of a relay's flags that 2af154d0 ignores.
	thinShift = 5
)

// A where is one party's whereabouts: its lanes, and its relays in the order that it will try them.
// It is state, not history, so any one copy is enough, from a Presence or from a note.
//
//	run(8) version(varint) lanes(1)
//	for each lane:  life(1) flags(1) rtt(1) local public
//	for each relay: id address flags(1) longer(1) loss(1)
//
// A party that offers feature.Legs says more, in bits of the flags that others ignore.
type where struct {
	run     uint64
	version uint32
	lanes   [wire.LanesPerParty]farLane
	relays  []seat.View
}

// RunOf returns the run that a note's whereabouts are of, or 0.
func RunOf(whereabouts []byte) uint64 {
	w, _ := parseWhere(whereabouts)
	return w.run
}

// A farLane is a lane as other parties know it.
type farLane struct {
	exists, tls, metered, dead bool
	// bypasses says that the party finds its leg to the home better than the direct path.
	bypasses bool
	life     uint8
	// rtt is to the nearest relay.
	rtt           time.Duration
	local, public netip.AddrPort
}

func (w *where) lane(l wire.Lane) *farLane { return &w.lanes[l%wire.LanesPerParty] }

// nearest is the party's shortest round trip to a relay, or 0 if it is unknown.
func (w *where) nearest() (rtt time.Duration) {
	for _, l := range w.lanes {
		if l.exists && !l.dead && l.rtt != 0 && (rtt == 0 || l.rtt < rtt) {
			rtt = l.rtt
		}
	}
	return rtt
}

// worthTrying is false for a lane that is dead while another is not.
func (w *where) worthTrying(l wire.Lane) bool {
	return !w.lane(l).dead || !slices.ContainsFunc(w.lanes[:], func(l farLane) bool { return l.exists && !l.dead })
}

func (w *where) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, w.run), uint64(w.version))
	b = append(b, bits(w.lanes[0].exists, w.lanes[1].exists, w.lanes[2].exists, w.lanes[3].exists))
	for _, l := range w.lanes {
		if l.exists {
			b = append(b, l.life, bits(l.tls, l.metered, l.dead, l.bypasses), steps(l.rtt))
			b = appendAddr(appendAddr(b, l.local), l.public)
		}
	}
	for _, s := range w.relays {
		b = appendAddrs(append(append(b, byte(len(s.ID))), s.ID...), s.Addr, s.Addr6)
		b = append(b, bits(s.Invites, s.Barred, s.Shunned, s.Measured, s.Narrow)|s.Thin<<thinShift, byte(min(max(s.Longer/rttStep, -127), 127)), byte(s.Loss/lossStep+0.5))
	}
	return b
}

func parseWhere(b []byte) (where, bool) {
	in := reader{rest: b}
	w := where{run: binary.BigEndian.Uint64(in.take(8)), version: in.varint()}
	exist := in.u8()
	for i := range w.lanes {
		if exist>>i&1 != 0 {
			life, f := in.u8(), in.u8()
			w.lanes[i] = farLane{exists: true, life: life, tls: f&1 != 0, metered: f&2 != 0, dead: f&4 != 0, bypasses: f&8 != 0,
				rtt: time.Duration(in.u8()) * rttStep, local: in.addr(), public: in.addr()}
		}
	}
	relays := make([]seat.View, 0, seat.MaxViews)
	for len(in.rest) > 0 && !in.bad && len(relays) < seat.MaxViews {
		id := string(in.take(int(in.u8())))
		addr, addr6 := in.addrs()
		f := in.u8()
		relays = append(relays, seat.View{ID: id, Addr: addr, Addr6: addr6,
			Invites: f&1 != 0, Barred: f&2 != 0, Shunned: f&4 != 0, Measured: f&8 != 0, Narrow: f&16 != 0, Thin: f >> thinShift,
			Longer: time.Duration(max(int8(in.u8()), -127)) * rttStep, Loss: min(float64(in.u8())*lossStep, 1)})
	}
	w.relays = append(w.relays, relays...)
	return w, !in.bad && w.version != 0
}

func steps(d time.Duration) byte { return byte(min((d+rttStep/2)/rttStep, 255)) }

func bits(set ...bool) (b byte) {
	for i, on := range set {
		if on {
			b |= 1 << i
		}
	}
	return b
}

func appendAddr(b []byte, a netip.AddrPort) []byte { return appendAddrs(b, a, netip.Addr{}) }

func appendAddrs(b []byte, a netip.AddrPort, addr6 netip.Addr) []byte {
	if b = wire.AppendIPs(b, a.Addr(), addr6); !a.IsValid() {
		return b
	}
	return binary.BigEndian.AppendUint16(b, a.Port())
}

// A reader yields zeros once it has gone bad, so that only the end needs a check.
type reader struct {
	rest []byte
	bad  bool
}

func (in *reader) take(n int) []byte {
	if in.bad = in.bad || n > len(in.rest); in.bad {
		return make([]byte, n)
	}
	b := in.rest[:n]
	in.rest = in.rest[n:]
	return b
}

func (in *reader) u8() byte { return in.take(1)[0] }

func (in *reader) varint() uint32 {
	v, n := binary.Uvarint(in.rest)
	in.bad = in.bad || n <= 0 || v>>32 != 0
	in.take(max(n, 0))
	return uint32(v)
}

func (in *reader) addr() netip.AddrPort {
	a, _ := in.addrs()
	return a
}

func (in *reader) addrs() (netip.AddrPort, netip.Addr) {
	ip, addr6, ok := wire.ParseIPs(in.take(int(in.u8())))
	if in.bad = in.bad || !ok; !ip.IsValid() {
		return netip.AddrPort{}, addr6
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(in.take(2))), addr6
}
