package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

// The endpoint knows a server by one address. A Socket may have two ways to it: any two of IPv4, IPv6 and NAT64.
// It uses one until that stops answering and the other answers. To the relay, that is like a NAT
// that has given the party a new address. To the endpoint it is a failover. See journal/address-families.md.

const (
	// A change of way costs a round trip of media, so loss alone must not bring one about. The two race: a request
	// is sent by both, copies times, and the second wins with enough answers to the first's none.
	copies, enough = 6, 3
	// Pings start a race once in raceEvery at most, which is 3.6 kbit/s. They may run spareRaces ahead of that, so that a false alarm does not slow a true one.
	raceEvery, spareRaces = 2 * time.Second, 2
	// grace is how much longer the first may take. The figure is that of RFC 8305's resolution delay.
	grace = 50 * time.Millisecond
	// A server that is sent nothing for forgetAfter has long forgotten us too. It outlasts the 20 s between knocks at a mirror.
	forgetAfter = time.Minute
	// maxRemotes is well above the servers that one call considers.
	maxRemotes = 64
)

// ways orders a server's addresses for this interface. IPv4 comes first, since a relay's kernel copies packets only within a family.
func (i Interface) ways(addrs []netip.Addr) []netip.Addr {
	fours, sixes := byFamily(addrs)
	prefix, translates := i.nat64()
	for _, four := range fours {
		translated := embed(prefix, four)
		switch {
		case isLocal(four) && i.Addr.Is6():
			sixes = append(sixes, four)
		case !isLocal(four) && translates && !slices.Contains(sixes, translated):
			sixes = append(sixes, translated)
		}
	}
	if i.Addr.Is4() {
		return alternate(append(fours, sixes...))
	}
	return sixes
}

func alternate(addrs []netip.Addr) (all []netip.Addr) {
	fours, sixes := byFamily(addrs)
	for n := range max(len(fours), len(sixes)) {
		all = slices.Concat(all, fours[min(n, len(fours)):min(n+1, len(fours))], sixes[min(n, len(sixes)):min(n+1, len(sixes))])
	}
	return all
}

func byFamily(addrs []netip.Addr) (fours, sixes []netip.Addr) {
	for _, a := range addrs {
		if a.Unmap().Is4() {
			fours = append(fours, a)
		} else if a.IsValid() {
			sixes = append(sixes, a)
		}
	}
	return fours, sixes
}

// A remote is a server that is not simply at the address that the endpoint knows. The Socket's lock guards it.
type remote struct {
	// addr and addr6 are as the endpoint gives them.
	addr  netip.AddrPort
	addr6 netip.Addr
	// ways has one or two, and the first is in use.
	ways []netip.AddrPort
	// used is when it was last sent anything, and carried a sealed packet. The races so far are paid for by raced.
	used, carried, raced time.Time
	// doubt is nil while the first way owes no answer.
	doubt *doubt
	// copied is the counter of the last request that went by the first way again. The endpoint must see that one as lost, not as slow.
	copied uint32
}

// A doubt is a request that a first way has not answered.
type doubt struct {
	request []byte
	counter uint32
	// asked is when it went, and repeated when it last did by either way.
	asked, repeated time.Time
	// answers counts the second way's, since it began racing.
	racing  bool
	answers int
}

// undecided reports that a race may be about to be won, which a new one would undo.
func (o *doubt) undecided(now time.Time) bool {
	return o != nil && o.racing && now.Sub(o.asked) < raceEvery
}

func isControl(packet []byte) bool { return len(packet) > 0 && !wire.Type(packet[0]).Sealed() }

// request returns the counter of a packet that is owed an answer.
func request(packet []byte) (counter uint32, ok bool) {
	if !isControl(packet) {
		return 0, false
	}
	h, m, err := wire.ParseControl(packet)
	join, _ := m.(wire.Join)
	return h.Counter, err == nil && h.Type != wire.TypeLeave && !join.Listen
}

// isPlain reports whether a datagram's address is the only way, and needs no mapping.
func (s *Socket) isPlain(d wire.Datagram) bool {
	to := d.Addr.Addr()
	if d.Addr6.IsValid() || standIns.Contains(to) {
		return false
	}
	_, translates := s.nat64()
	return to.Is6() || !translates
}

// sendMapped sends a datagram by the way in use. A request that is overdue there tries the other.
// The relay that carries a call is sent a Ping only when something is amiss. That starts a race at once, as a failover has no time to wait.
func (s *Socket) sendMapped(now time.Time, d wire.Datagram) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.remoteFor(d, now)
	if r == nil {
		return
	}
	counter, owed := request(d.Data)
	if r.used = now; owed || len(r.ways) == 0 {
		s.refresh(r)
	}
	if len(r.ways) > 0 {
		s.sendTo(r.ways[0], d.Data)
	}
	if !isControl(d.Data) {
		r.carried = now
	}
	alarm := owed && wire.Type(d.Data[0]) == wire.TypePing && now.Sub(r.carried) < raceEvery
	switch o := r.doubt; {
	case len(r.ways) < 2:
	case alarm && r.raced.Sub(now) <= spareRaces*raceEvery && !o.undecided(now):
		r.raced = now.Add(max(r.raced.Sub(now), 0) + raceEvery)
		r.doubt = &doubt{request: bytes.Clone(d.Data), counter: counter, asked: now, repeated: now}
		s.race(r)
	case owed && (o == nil || now.Sub(o.asked) > wire.SeatTimeout):
		r.doubt = &doubt{request: bytes.Clone(d.Data), counter: counter, asked: now, repeated: now}
	case o != nil && now.Sub(o.repeated) >= HeadStart:
		o.repeated = now
		s.sendTo(r.ways[1], o.request)
	}
}

func (s *Socket) remoteFor(d wire.Datagram, now time.Time) *remote {
	if i := slices.IndexFunc(s.remotes, func(r *remote) bool { return r.addr == d.Addr && r.addr6 == d.Addr6 }); i >= 0 {
		return s.remotes[i]
	}
	s.remotes = slices.DeleteFunc(s.remotes, func(r *remote) bool { return now.Sub(r.used) > forgetAfter })
	if len(s.remotes) >= maxRemotes {
		return nil
	}
	s.remotes = append(s.remotes, &remote{addr: d.Addr, addr6: d.Addr6})
	return s.remotes[len(s.remotes)-1]
}

// refresh follows a name or a NAT64 prefix that has changed. It keeps to the way in use, if that is still one.
func (s *Socket) refresh(r *remote) {
	addrs := []netip.Addr{r.addr.Addr(), r.addr6}
	if standIns.Contains(addrs[0]) {
		addrs = s.access.StandsFor(r.addr)
	}
	var ways []netip.AddrPort
	for _, a := range s.ways(addrs) {
		ways = append(ways, netip.AddrPortFrom(a, r.addr.Port()))
	}
	if ways = ways[:min(len(ways), 2)]; len(ways) == 2 && len(r.ways) > 0 && r.ways[0] == ways[1] {
		slices.Reverse(ways)
	}
	r.ways = ways
}

// unroute returns the address by which the endpoint knows a packet's sender, or false if the packet is not to be passed on now.
func (s *Socket) unroute(from netip.AddrPort, packet []byte) (netip.AddrPort, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var r *remote
	for _, other := range s.remotes {
		if !slices.Contains(other.ways, from) {
			continue
		}
		// A relay that has been replaced leaves its address to its successor.
		if r == nil || other.used.Sub(r.used) > wire.SeatTimeout {
			r = other
		}
	}
	if r == nil {
		return from, true
	}
	h, err := wire.ParseHeader(packet)
	switch {
	case err != nil || h.Type.Sealed():
		return r.addr, true
	case from == r.ways[0] && h.Type == wire.TypeNotice: // it answers no request
		return r.addr, true
	case from == r.ways[0]:
		r.doubt = nil
		return r.addr, r.copied == 0 || h.Counter != r.copied
	case r.doubt != nil && h.Counter == r.doubt.counter:
		s.answeredBySecond(r, packet)
	}
	return r.addr, false // its cookie is good only for the way that it came by
}

// race sends the doubted request by both ways, unless the system has no route for the second.
func (s *Socket) race(r *remote) {
	r.doubt.racing = true
	for n := 0; n < copies && s.sendTo(r.ways[1], r.doubt.request); n++ {
		s.sendTo(r.ways[0], r.doubt.request)
	}
}

func (s *Socket) answeredBySecond(r *remote, answer []byte) {
	o := r.doubt
	if !o.racing {
		r.copied = o.counter
		s.race(r)
	} else if o.answers++; o.answers == enough && s.ctx.Err() == nil {
		answer := bytes.Clone(answer)
		s.running.Go(func() {
			if wait.For(s.ctx, grace) && s.change(r, o) {
				s.receive(wire.Datagram{Network: s.Name, Addr: r.addr, Switched: true, Data: answer})
			}
		})
	}
}

// change takes to the second way, unless the doubt has been laid.
func (s *Socket) change(r *remote, o *doubt) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.doubt != o {
		return false
	}
	slices.Reverse(r.ways)
	r.doubt = nil
	return true
}
