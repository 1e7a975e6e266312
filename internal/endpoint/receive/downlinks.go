package receive

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// A downlink that a sender has left is reported on for lingers, and forgotten after forgotten.
	lingers   = 1.0
	forgotten = 20.0
	// Even audio alone comes oftener than longestGap, so a longer one is a stall, which a sender will come back from.
	longestGap = 0.05
	// mostDownlinks is more than a party's lanes and relays call for.
	mostDownlinks = 16
)

const ( // searched
	sizeWeight = 0.25
	// A sender's use of a downlink is its mean over useMemory. It is left room to grow by headroom.
	useMemory = 0.3
	headroom  = 2.6
	// What it has used is kept for it for claimMemory, since one that has paused for a queue will be back when that has drained.
	claimMemory = 2.0
	// A file that yields leaves the others yieldRoom times what they use, but has leastYielded of the leg.
	yieldRoom, leastYielded = 1.15, 0.05
)

// Downlinks estimates a party's downlinks from the stamps on all that comes by them, whoever sent it,
// and divides each among its senders. It is not safe for concurrent use.
type Downlinks struct {
	// Maker makes what estimates each.
	Maker forecast.Maker
	// Queued, if set, says how much longer than a probe a packet took from its relay.
	Queued func(at time.Duration, by route.Path, stamp wire.Stamp) time.Duration
	// Relief, if set, gives the forecast.Hints.Relief of a new downlink.
	Relief func(by route.Path) forecast.Rate
	links  []*downlink
}

// A downlink is the leg from one relay to one of our lanes, or one direct path.
type downlink struct {
	forecast.Estimator
	key route.Path // with no Far unless it is direct
	// The last packet was the count-th, and had the given stamp and arrival.
	count            uint16
	entered, arrived forecast.Seconds
	senders          [wire.Places]sender
	// size is that of a recent packet, and so the best guess at a lost one's.
	size float64
	// control is the bytes of all but media in about the second before controlAt. No sender allows for those.
	control, controlAt float64
}

// A sender is the newest packet from one party, and the rate at which its packets come.
type sender struct {
	counter       uint32
	stamp         uint16
	wait, arrived forecast.Seconds
	use           forecast.Rate
	// claim is the largest part of the leg that it has lately used.
	claim float64
	// Until yieldsUntil it is sending a file that may have only what the others leave. That is no part of its use.
	yieldsUntil forecast.Seconds
}

func (s *sender) useAt(now forecast.Seconds) forecast.Rate {
	return s.use * math.Exp(-min(now-s.arrived, longestGap)/useMemory)
}

func (s *sender) active(now forecast.Seconds) bool { return s.use != 0 && now-s.arrived < lingers }

func keyOf(by route.Path) route.Path {
	if by.Relay != "" {
		by.Far = route.Leg{}
	}
	return by
}

// Control takes a packet that is not Media. It took its turn on the link, but may have been held up before it.
func (d *Downlinks) Control(at time.Duration, by route.Path, stamp wire.Stamp, bytes int) {
	i := slices.IndexFunc(d.links, func(k *downlink) bool { return k.key == keyOf(by) })
	if i < 0 {
		return
	}
	k, now := d.links[i], at.Seconds()
	entered := k.clock(now, stamp)
	if by.Relay != "" {
		k.control, k.controlAt = k.control*math.Exp(k.controlAt-now)+float64(bytes), now
	}
	if by.Relay == "" { // it has no stamp, so take it to have waited as long as the last packet
		entered = k.entered + max(now-k.arrived-float64(bytes)/k.Model().Rate, 0)*max(1-k.senders[by.Far.Lane.Slot()].wait/forecast.Horizon, 0)
	}
	if entered >= k.entered {
		k.Observe(forecast.Sample{Entered: entered, Bytes: float64(bytes), Fate: forecast.Unknown})
	}
}

// clock unwraps the time in a stamp.
func (k *downlink) clock(now forecast.Seconds, stamp wire.Stamp) forecast.Seconds {
	const span = forecast.Seconds(wire.StampTick<<wire.StampClockBits) / 1e9
	t := float64(stamp.Clock) * wire.StampTick.Seconds()
	return t + math.Round((k.entered+now-k.arrived-t)/span)*span
}

// Media takes a Media packet of the given size on the wire. It reports whether any before it are missing.
func (d *Downlinks) Media(at time.Duration, by route.Path, counter uint32, stamp wire.Stamp, bytes int, tls bool) (hole bool) {
	const countSpan = 1 << wire.StampCountBits
	now := at.Seconds()
	k := d.link(now, keyOf(by), stamp)
	k.Hints().Reliable = tls
	entered := k.clock(now, stamp)
	missing := int(stamp.Count-k.count-1) % countSpan
	if missing > countSpan-64 {
		k.Overtaken()
		return false
	}
	const mostMissing = 40 // more is an outage, and they say no more
	for i := range min(missing, mostMissing) {
		k.Observe(forecast.Sample{Entered: k.entered + (entered-k.entered)*float64(i+1)/float64(missing+1), Bytes: k.size, Unsure: max(body.MaxPiece-k.size, 0), Fate: forecast.Lost})
	}
	sample := forecast.Sample{Entered: entered, Arrived: now, Bytes: float64(bytes)}
	if _, known := k.Base(); !known && d.Queued != nil {
		sample.Queued = d.Queued(at, by, stamp).Seconds()
	}
	k.Observe(sample)
	k.count, k.entered, k.arrived = stamp.Count, entered, now
	k.size += (float64(bytes) - k.size) * sizeWeight

	base, _ := k.Base()
	s := &k.senders[by.Far.Lane.Slot()]
	*s = sender{
		counter: counter, stamp: uint16(stamp.Clock), wait: max(now-entered-base, 0), arrived: now, yieldsUntil: s.yieldsUntil,
		use:   s.useAt(now) + float64(bytes*(1+min(missing, 1)))/useMemory,
		claim: s.claim * math.Exp(-min(now-s.arrived, longestGap)/claimMemory),
	}
	return missing > 0
}

// Yield says that so many bytes, which Media has just taken, were of a file that is in no hurry.
func (d *Downlinks) Yield(by route.Path, bytes int) {
	for _, k := range d.links {
		if s := &k.senders[by.Far.Lane.Slot()]; k.key == keyOf(by) {
			s.use, s.yieldsUntil = max(s.use-float64(bytes)/useMemory, 1), s.arrived+lingers
		}
	}
}

// link returns a downlink. A new one starts from what another relay has shown of the same network.
func (d *Downlinks) link(now forecast.Seconds, key route.Path, stamp wire.Stamp) *downlink {
	var last *downlink
	for _, k := range d.links {
		if k.key == key && now-k.arrived < forgotten {
			return k
		}
	}
	for _, k := range d.links {
		if k.key.Near == key.Near && (last == nil || k.arrived > last.arrived) {
			last = k
		}
	}
	d.links = slices.DeleteFunc(d.links, func(k *downlink) bool { return now-k.arrived >= forgotten })
	if len(d.links) == mostDownlinks {
		d.links = d.links[1:]
	}
	k := &downlink{Estimator: d.Maker.NewEstimator(forecast.Guess()), key: key, count: stamp.Count - 1, arrived: now, size: body.MaxPiece / 2}
	if last != nil && last.key.Relay != "" && key.Relay != "" {
		k.Estimator = last.Successor()
		for slot, s := range last.senders { // the others are on their way too
			if last.arrived-s.arrived < lingers {
				k.senders[slot] = sender{use: s.useAt(last.arrived), arrived: now}
			}
		}
	} else if last != nil {
		k.Estimator = d.Maker.NewEstimator(last.Model())
	}
	if d.Relief != nil {
		k.Hints().Relief = d.Relief(key)
	}
	d.links = append(d.links, k)
	return k
}

// Forget drops what is known of a slot's packets, since its next holder counts afresh.
func (d *Downlinks) Forget(slot wire.Slot) {
	d.links = slices.DeleteFunc(d.links, func(k *downlink) bool {
		k.senders[slot] = sender{}
		return k.key.Relay == "" && k.key.Far.Lane.Slot() == slot
	})
}

// Leap forgets every downlink, since each was measured by a clock that has leapt.
func (d *Downlinks) Leap() { d.links = nil }

// Describe adds to a sender's report the downlinks that its packets have lately come by. Newest is its highest counter.
func (d *Downlinks) Describe(at time.Duration, newest uint32, r *body.Report) {
	now := at.Seconds()
	var room [mostDownlinks]*downlink
	for _, k := range d.lately(room[:0], r.For, newest) {
		s := &k.senders[r.For]
		hints := k.Hints()
		hints.Senders = 0
		for i := range k.senders {
			if k.senders[i].active(now) {
				hints.Senders++
			}
		}
		m := k.Model()
		whole := m.Level
		if m.Limit > 0 {
			whole = min(whole, m.Limit)
		}
		share := k.share(now, r.For, whole) * max(1-k.control/whole, 0.5)
		m.Last, m.Rate, m.Level, m.Usual, m.Limit = share*m.Last, share*m.Rate, share*m.Level, share*m.Usual, share*m.Limit
		if m.Depth < forecast.Deepest { // it has overflowed, and the senders' frames may come all at once
			m.Depth *= share
		}
		r.Legs = append(r.Legs, body.Leg{
			Lane: k.key.Near.Lane, Behind: uint16(newest - s.counter), Stamp: s.stamp,
			Wait: time.Duration((s.wait + 0.0005) * 1e9), Since: time.Duration((now - s.arrived) * 1e9), Model: body.Model(m),
		})
	}
}

// lately appends the downlinks that a sender's packets last came by, newest first, and no more than a report holds.
func (d *Downlinks) lately(links []*downlink, from wire.Slot, newest uint32) []*downlink {
	latest := 0.0
	for _, k := range d.links {
		if s := &k.senders[from]; s.counter != 0 && newest-s.counter <= math.MaxUint16 {
			links, latest = append(links, k), max(latest, s.arrived)
		}
	}
	links = slices.DeleteFunc(links, func(k *downlink) bool { return latest-k.senders[from].arrived > lingers })
	slices.SortStableFunc(links, func(a, b *downlink) int { return cmp.Compare(b.senders[from].arrived, a.senders[from].arrived) })
	return links[:min(len(links), body.MaxLegs)]
}

// headroomOf is little for a party in an extra place, which has no picture to grow. See journal/extra-places.md.
func headroomOf(slot wire.Slot) float64 {
	if slot.Extra() {
		return yieldRoom
	}
	return headroom
}

// share is the part of a rate that is one sender's: an equal part, and of what the others leave unused.
func (k *downlink) share(now forecast.Seconds, of wire.Slot, rate forecast.Rate) float64 {
	var room [wire.Places]float64
	claims, unused := room[:0], 1.0
	for slot := range k.senders {
		if s := &k.senders[slot]; wire.Slot(slot) != of && s.active(now) {
			s.claim = min(max(s.claim, headroomOf(wire.Slot(slot))*s.useAt(now)/rate), 0.5)
			claims, unused = append(claims, s.claim), unused-yieldRoom*s.useAt(now)/rate
		}
	}
	slices.Sort(claims)
	left := 1.0
	for i, claim := range claims {
		left -= min(claim, left/float64(len(claims)-i+1))
	}
	if s := &k.senders[of]; now < s.yieldsUntil {
		return min(left, max(unused, headroom*s.useAt(now)/rate, leastYielded))
	}
	return left
}
