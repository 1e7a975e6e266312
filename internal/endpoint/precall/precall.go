// Package precall measures one network against some relays before a call, and says in words what to expect. It takes no seat.
//
// A [Check] opens every way, times small packets on all of them, and then finds the bandwidth of the best (bandwidth.go). It never
// does two of these at once, and its small packets fit a link of 64 kbit/s, so it does not measure a queue of its own.
// It owns no socket or clock, so a page's module can run it as well as the command doctor.
package precall

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// A way is opened first, so that a TLS handshake or a waking radio is not counted as loss or delay.
	// One that has not answered is given up at openFor.
	openEvery, openFor = 200 * time.Millisecond, 4 * time.Second
	// All ways together are then timed for timeFor. Each knock by UDP takes knockEvery of that, and one by TLS tlsDearer times as much.
	timeFor    = 4 * time.Second
	knockEvery = 25 * time.Millisecond
	tlsDearer  = 2
	// TLS loses nothing, so beside a way by UDP it gets only one knock in tlsRarer.
	tlsRarer = 5
	// straggle is how long the last answer may take, on a satellite link with a queue.
	straggle = 1500 * time.Millisecond
)

// A Way leads to a relay, or with no Relay to a coordinator's address mirror.
type Way struct {
	Relay string         `json:"relay,omitempty"`
	Addr  netip.AddrPort `json:"addr"`
	Addr6 netip.Addr     `json:"addr6,omitzero"`
	TLS   bool           `json:"tls"`
	Works bool           `json:"works"`
	// Public is this machine's address as the other end saw it.
	Public netip.AddrPort `json:"public,omitzero"`
	// RTTMs is the median round trip, and SlowMs the 95th percentile. LossPct is there and back.
	RTTMs   float64 `json:"rtt_ms"`
	SlowMs  float64 `json:"slow_ms"`
	LossPct float64 `json:"loss_pct"`
	// UpKbps and DownKbps are measured for the best way only, up to MostKbps, and are otherwise 0.
	// A relay answers with no more than it was sent, so a downlink that is the wider reads about as the uplink does.
	UpKbps   int `json:"up_kbps,omitempty"`
	DownKbps int `json:"down_kbps,omitempty"`
	// DropsBursts says that much of the last two bursts was lost, as at a policer. The rates are then only what the way carries at most.
	DropsBursts bool `json:"drops_bursts,omitempty"`
}

// Best returns the place of the way to a relay that a call would like most, by one transport, or -1. A percent of loss counts as 10 ms.
func Best(ways []Way, tls bool) (best int) {
	best = -1
	cost := func(w Way) float64 { return w.RTTMs + 10*w.LossPct }
	for i, w := range ways {
		if usable := w.Relay != "" && w.TLS == tls && w.Works; usable && (best < 0 || cost(w) < cost(ways[best])) {
			best = i
		}
	}
	return best
}

// A Target is a way to try.
type Target struct {
	Way
	// Bearer is nil for a mirror, of which only the address is wanted.
	Bearer *ticket.Bearer
	// Gauges says that the relay offers feature.Legs. Without that, bandwidth is not measured.
	Gauges bool
}

// A trial is what has been sent to one target. A packet's counter is its place in packets.
type trial struct {
	Target
	packets []packet
	// Those from timedFrom up to timedTo are timed.
	timedFrom, timedTo int
	open               bool
	cookie             wire.Cookie
	// dropped says that much of the last burst of Gauges was lost.
	dropped bool
}

// A packet was answered at back, and if it is a Gauge came to the relay at there, by that clock, and was echoed at echo.
type packet struct {
	sent, back, there, echo time.Duration
	answered, echoed        bool
}

// A Check is one run on one network. It is not safe for concurrent use.
type Check struct {
	trials []*trial
	// stage takes the next step, and is nil at the end. It began at began, and has taken so many turns.
	stage       func(now time.Duration, send func(wire.Datagram))
	began, next time.Duration
	turns       int
	gauging     gauging
}

// New returns a Check that has sent nothing.
func New(now time.Duration, targets []Target) *Check {
	c := &Check{began: now, next: now}
	for _, t := range targets {
		c.trials = append(c.trials, &trial{Target: t})
	}
	c.stage = c.open
	return c
}

// Step sends what is due. Call it again at next, until it is done. That takes 5 to 15 s.
func (c *Check) Step(now time.Duration, send func(wire.Datagram)) (next time.Duration, done bool) {
	for c.stage != nil && now >= c.next {
		c.stage(now, send)
	}
	return c.next, c.stage == nil
}

func (c *Check) begin(now time.Duration, stage func(time.Duration, func(wire.Datagram))) {
	c.stage, c.began, c.next, c.turns = stage, now, now, 0
}

func (c *Check) open(now time.Duration, send func(wire.Datagram)) {
	shut := c.some(func(t *trial) bool { return !t.open })
	if len(shut) == 0 || now >= c.began+openFor {
		for _, t := range c.trials {
			t.timedFrom, t.timedTo = len(t.packets), len(t.packets)
		}
		c.begin(now, c.time)
		return
	}
	for _, t := range shut {
		send(t.request(now, wire.Knock{}))
	}
	c.next = now + openEvery
}

func (c *Check) some(test func(*trial) bool) []*trial {
	return slices.DeleteFunc(slices.Clone(c.trials), func(t *trial) bool { return !test(t) })
}

func (c *Check) time(now time.Duration, send func(wire.Datagram)) {
	timed := c.some(func(t *trial) bool { return t.open && t.Bearer != nil })
	if len(timed) == 0 || now >= c.began+timeFor {
		c.begin(now, c.await)
		return
	}
	t, round := timed[c.turns%len(timed)], c.turns/len(timed)
	c.turns++
	if t.TLS && round%tlsRarer != 0 && slices.ContainsFunc(timed, func(t *trial) bool { return !t.TLS }) {
		return
	}
	send(t.request(now, wire.Knock{}))
	if t.timedTo, c.next = len(t.packets), now+knockEvery; t.TLS {
		c.next = now + tlsDearer*knockEvery
	}
}

func (c *Check) await(now time.Duration, _ func(wire.Datagram)) {
	awaited := c.some(func(t *trial) bool { return t.timedTo > t.timedFrom && !t.packets[t.timedTo-1].answered })
	if c.next = now + knockEvery; len(awaited) == 0 || now >= c.began+straggle {
		c.begin(now, c.chooseToGauge)
	}
}

func (t *trial) request(now time.Duration, m wire.Message) wire.Datagram {
	h, d := wire.Header{From: wire.NewLane(0, 0), Counter: uint32(len(t.packets))}, wire.Datagram{Addr: t.Addr, Addr6: t.Addr6, TLS: t.TLS}
	if t.packets = append(t.packets, packet{sent: now}); t.Bearer == nil {
		d.Data = wire.AppendControl(nil, h, m)
	} else {
		d.Data = t.Bearer.Request(nil, h, m)
	}
	return d
}

// Take takes any packet that has come by the network.
func (c *Check) Take(now time.Duration, d wire.Datagram) {
	for _, t := range c.trials {
		if d.Addr != t.Addr || d.TLS != t.TLS {
			continue
		}
		read := wire.ParseControl
		if t.Bearer != nil {
			read = t.Bearer.Reply
		}
		h, m, err := read(d.Data)
		if err != nil || h.Counter >= uint32(len(t.packets)) {
			continue
		}
		switch p := &t.packets[h.Counter]; m := m.(type) {
		case wire.KnockReply:
			if t.open = true; !p.answered {
				p.answered, p.back, t.Public, t.cookie = true, now, m.Addr, m.Cookie
			}
		case wire.GaugeReply:
			p.gauged(now, m)
		}
	}
}

// Ways returns what has been measured of each target, in their order.
func (c *Check) Ways() []Way {
	ways := make([]Way, len(c.trials))
	for i, t := range c.trials {
		ways[i] = t.result()
	}
	return ways
}

func (t *trial) result() Way {
	w, timed := t.Way, t.packets[t.timedFrom:t.timedTo]
	var trips []time.Duration
	for _, p := range timed {
		if p.answered {
			trips = append(trips, p.back-p.sent)
		}
	}
	if w.Works = len(trips) > 0 || t.Bearer == nil && t.open; len(trips) > 0 {
		slices.Sort(trips)
		ms := func(percentile int) float64 { return math.Round(trips[len(trips)*percentile/100].Seconds()*1e4) / 10 }
		w.RTTMs, w.SlowMs, w.LossPct = ms(50), ms(95), math.Round(float64(100*(len(timed)-len(trips)))/float64(len(timed)))
	}
	return w
}
