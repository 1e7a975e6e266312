package invent

import (
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// Jam is a call from a short link that looks like a satellite's, because others had filled its queue
// before the party dialled. That party's clock is wrong, so only round trips can bound a frame's age.
func Jam(seed uint64) *scenario.Scenario {
	s, d := begin("jam", seed, 0)
	join := d.between(time.Second, 8*time.Second)
	s.Duration = (join + 16*time.Second).Truncate(time.Second)
	up, down := d.access(1000)
	switch up.LossPct, down.LossPct = 0, 0; d.IntN(7) {
	case 0, 1, 2:
		up = d.jammed(up.Delay, s.Duration)
	case 3, 4, 5:
		down = d.jammed(down.Delay, s.Duration)
	default:
		up, down = d.swapped(up.Delay, d.between(join+3*time.Second, s.Duration), s.Duration)
	}
	phone := party("tech", up, down)
	phone.Clock, phone.Join = d.clock(), join
	d.meet(s, phone)
	return s
}

// Satellite is a call from a link that really is long, and whose party's clock is wrong.
func Satellite(seed uint64) *scenario.Scenario {
	s, d := begin("satellite", seed, 30*time.Second)
	up := steady(d.spread(400, 5000), d.between(240*ms, 290*ms))
	up.LossPct, up.QueueBytes = pick(d, 0, 0.5, 1, 1, 2, 3, 5), int(d.spread(20000, 300000))
	down := up
	down.Kbps, down.Delay = d.spread(up.Kbps, 20000), up.Delay+d.between(-25*ms, 25*ms)
	clinic := party("tech", up, down)
	clinic.Clock = d.clock()
	d.meet(s, clinic)
	return s
}

// meet has a party call another on a sound link, mostly by way of a relay.
func (d dice) meet(s *scenario.Scenario, p scenario.Party) {
	link := steady(d.spread(1000, 50000), d.between(3*ms, 15*ms))
	s.Parties = []scenario.Party{p, party("clinic", link, link)}
	if addRelays(s, d); d.chance(0.7) {
		block(s, p.ID, "clinic")
	}
}

// jammed is a link whose queue holds 300 to 800 ms for the whole call, in one of the ways that keep it stillest.
func (d dice) jammed(delay, length time.Duration) scenario.Link {
	link, held := steady(d.spread(1500, 100000), delay), d.between(300*ms, 800*ms)
	link.QueueBytes, link.LossPct = int(link.Kbps*125*held.Seconds()), pick(d, 0, 0, 0, 1.0)
	overfill := d.spread(1, 2000) / 2000
	switch d.IntN(6) {
	case 0:
		link.CrossTCP = scenario.Windows{{0, length}}
		return link
	case 1: // a queue that an outage left, and that never fills
		link.QueueBytes *= 4
		overfill = -d.spread(1, 200) / 2000
	}
	link.CrossKbps = float64(int(link.Kbps * (1 + overfill)))
	link.Trace = &scenario.Trace{Rows: []scenario.Row{{}, {At: held, Conditions: scenario.Conditions{Kbps: link.Kbps}}, {At: 2 * length}}}
	return link
}

// swapped is a link whose jam leaves one direction just as it reaches the other, so that its round trip never falls.
func (d dice) swapped(delay, at, length time.Duration) (up, down scenario.Link) {
	up, held := steady(d.spread(3000, 20000), delay), d.between(400*ms, 700*ms)
	up.QueueBytes, up.CrossKbps = int(up.Kbps*125*held.Seconds()), up.Kbps+100
	slow, fast := scenario.Conditions{Kbps: up.Kbps}, scenario.Conditions{Kbps: 4 * up.Kbps}
	down = up
	up.Trace = &scenario.Trace{Rows: []scenario.Row{{}, {At: held, Conditions: slow}, {At: at, Conditions: fast}, {At: 2 * length}}}
	down.Trace = &scenario.Trace{Rows: []scenario.Row{{Conditions: fast}, {At: at - held}, {At: at, Conditions: slow}, {At: 2 * length}}}
	if d.chance(0.5) {
		return down, up
	}
	return up, down
}
