package bundle

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

const (
	// longestArrivals is about 150 ms of a card's work. A longer queue would keep an overload going.
	longestArrivals = 3 << 19
	// weighEvery is two of a thin call's beats, so that each stream counts about as often in every weighing.
	weighEvery = 320 * time.Millisecond
	// firstParty is the address of party 0, 127.1.0.0, and partyPort every party's port. Nothing is ever sent there.
	firstParty, partyPort = 127<<24 | 1<<16, 9
)

// A Place is what stands between one relay and its parties.
type Place struct {
	// Start is the scenario's 0 s.
	Start time.Time
	// Delays are one way, to the parties of each region.
	Delays []time.Duration
	// Events are the relay's, in order. Cuts, degradings and their healing are applied.
	Events []scenario.Event
	// Carries is how many calls at full rate the machine has time for. It loses what their Weights ask beyond that, unless this is 0.
	Carries float64
}

// A Relay takes one packet, and gives what comes of it to send. It may overwrite the packet.
type Relay func(now time.Time, from netip.AddrPort, packet []byte, send func(to netip.AddrPort, packet []byte))

// A Card is a relay's network card, for bundles. Each party has an address of its own behind it.
type Card struct {
	*Socket
	// In counts the packets given to the relay, Out those taken from it, and Swamped those lost to the media that they stand for.
	In, Out, Swamped atomic.Int64
	// Lag is how long packets have waited, and Busy the most of the machine's time that media has asked for, in percent.
	Lag, Busy Peak

	place    Place
	arrivals Queue
	// asides are from the relay's other goroutines.
	asides Queue
	// homes has the number of the peer that each party's packets last came from, and its region. Only the pages that are touched take memory.
	homes []atomic.Uint32

	in, out delayLine
	fault   scenario.Event
	// weight is that of the packet in hand, and weighed that of the copies sent since weighedAt.
	weight, weighed, weighedAt time.Duration
	busy                       float64
}

// NewCard listens for bundles. Run must follow.
func NewCard(addr netip.AddrPort, p Place) (*Card, error) {
	s, err := Listen(addr)
	c := &Card{Socket: s, place: p, homes: make([]atomic.Uint32, 1<<24)}
	c.arrivals.Limit, c.asides.Limit = longestArrivals, longestArrivals
	return c, err
}

func addrOf(party uint32) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], firstParty+party)
	return netip.AddrPortFrom(netip.AddrFrom4(ip), partyPort)
}

func partyAt(addr netip.AddrPort) (party uint32, ok bool) {
	if !addr.Addr().Is4() || addr.Port() != partyPort {
		return 0, false
	}
	ip := addr.Addr().As4()
	party = binary.BigEndian.Uint32(ip[:]) - firstParty
	return party, party < MaxParties
}

// Send reports whether the address is a party's, and if so sends it the packet. It may be called from any goroutine.
func (c *Card) Send(to netip.AddrPort, packet []byte) bool {
	party, ok := partyAt(to)
	if ok {
		c.asides.Put(Packet{Party: party, Data: packet})
	}
	return ok
}

// Run serves the relay until ctx ends.
func (c *Card) Run(ctx context.Context, r Relay) {
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() { c.Socket.Run(ctx, c.arrive) })
	began := time.Now()
	for tick, last := time.Tick(step), began; ctx.Err() == nil; <-tick {
		woke := time.Now()
		c.pass(woke, woke.Sub(began), r)
		c.Lag.Note(time.Since(last).Milliseconds())
		last = woke
	}
}

func (c *Card) arrive(from *Peer, packets []byte) {
	for p := range Packets(packets) {
		if home := from.number<<8 | uint32(p.Region); c.homes[p.Party].Load() != home {
			c.homes[p.Party].Store(home)
		}
	}
	c.arrivals.PutAll(packets)
}

// pass degrades packets on their way in, as the simulator does.
func (c *Card) pass(date time.Time, now time.Duration, r Relay) {
	for events := &c.place.Events; len(*events) > 0 && date.Sub(c.place.Start) >= (*events)[0].At; *events = (*events)[1:] {
		c.fault = (*events)[0]
	}
	c.weigh(now)
	for p := range c.out.due(now) {
		if to := c.Numbered(c.homes[p.Party].Load() >> 8); to != nil {
			to.Send(p)
		}
	}
	var in, out, swamped int64
	send := func(to netip.AddrPort, packet []byte) {
		if party, ok := partyAt(to); ok {
			if out, c.weighed = out+1, c.weighed+c.weight; c.busy > 1 && rand.Float64()*c.busy > 1 {
				swamped++
			} else {
				c.leave(Packet{Party: party, Data: packet})
			}
		}
	}
	for p := range c.in.due(now) {
		if c.fault.Do != scenario.Cut || c.fault.OneWay {
			in, c.weight = in+1, p.Weight
			r(date, addrOf(p.Party), p.Data, send)
		}
	}
	for p := range Packets(c.asides.Take()) {
		c.leave(p)
	}
	for p := range Packets(c.arrivals.Take()) {
		if c.fault.LossPct == 0 || 100*rand.Float64() >= c.fault.LossPct {
			c.in.add(c.delay(p.Region)+c.fault.Delay, p)
		}
	}
	c.In.Add(in)
	c.Out.Add(out)
	c.Swamped.Add(swamped)
}

func (c *Card) leave(p Packet) {
	if c.fault.Do != scenario.Cut {
		c.out.add(c.delay(uint8(c.homes[p.Party].Load())), p)
	}
}

func (c *Card) delay(region uint8) time.Duration {
	return c.place.Delays[min(int(region), len(c.place.Delays)-1)]
}

// weigh sets how much of the machine's time the media of its calls would take.
func (c *Card) weigh(now time.Duration) {
	if since := now - c.weighedAt; since >= weighEvery && c.place.Carries > 0 {
		c.busy = float64(c.weighed) / float64(since) / c.place.Carries
		c.weighed, c.weighedAt = 0, now
		c.Busy.Note(int64(100 * c.busy))
	}
}
