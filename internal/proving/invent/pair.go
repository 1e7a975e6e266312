package invent

import (
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// Pair is a relayed call from a phone with two networks at once, each over some part of one of the traces.
func Pair(seed uint64, from []*scenario.Trace) *scenario.Scenario {
	s, d := begin("pair", seed, 40*time.Second)
	phone, bothWays := party("tech", scenario.Clean(), scenario.Clean()), d.chance(0.5)
	phone.Networks = nil
	for _, name := range []string{"wifi", "lte"} {
		up, down := scenario.Clean(), steady(12000, 25*ms)
		up.Trace = pick(d, from...)
		if up.From, up.QueueBytes = d.between(0, up.Trace.Length()), 150000; bothWays {
			down = up
		}
		phone.Networks = append(phone.Networks, scenario.Network{Name: name, Up: up, Down: down})
	}
	clinic := party("clinic", steady(20000, 5*ms), steady(50000, 5*ms))
	clinic.Clock, clinic.Send = d.clock(), d.chance(0.7)
	s.Parties = []scenario.Party{phone, clinic}
	addRelays(s, d)
	block(s, "tech", "clinic")
	return s
}

// TwoWay is a relayed call in which one party's link, or both, follows a trace in each direction.
// Feedback then stalls as media does: at the same moments on a third of the links, and otherwise at others.
func TwoWay(seed uint64, from []*scenario.Trace) *scenario.Scenario {
	s, d := begin("two-way", seed, 30*time.Second)
	traced := func(queueBytes int) scenario.Link {
		link := scenario.Clean()
		link.Trace, link.QueueBytes = pick(d, from...), queueBytes
		link.From = d.between(0, link.Trace.Length())
		return link
	}
	for i, id := range partyNames[:2] {
		up, down := d.access(700)
		if i == 0 || d.chance(0.3) {
			if up, down = traced(150000), traced(300000); d.chance(1.0 / 3) {
				down = up
			}
		}
		p := party(id, up, down)
		if d.chance(0.5) {
			p.Clock = d.clock()
		}
		s.Parties = append(s.Parties, p)
	}
	addRelays(s, d)
	block(s, "tech", "clinic")
	return s
}
