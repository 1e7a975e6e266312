package check

import (
	"math"
	"slices"
	"sort"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// Links are sampled in the middle of each tick.
const (
	tick           = 0.05 // seconds
	ticksPerSecond = 20
	deadlineTicks  = 8
)

// What the score takes room to be.
const (
	overheadKbps = 90 // audio and headers
	floorKbps    = 150
	sharpKbps    = 1000
	longestPath  = 0.36 // seconds
)

func midTick(i int) float64 { return (float64(i) + 0.5) * tick }

func within(windows scenario.Windows, t float64) bool {
	return slices.ContainsFunc(windows, func(w scenario.Window) bool { return seconds(w[0]) <= t && t < seconds(w[1]) })
}

// An offer is what a link or a path can do at one moment.
type offer struct {
	kbps    float64
	survive float64 // the share of packets that random loss spares
	delay   float64
}

// carries is the rate that arrives in time.
func (o offer) carries() float64 {
	if o.delay > longestPath {
		return 0
	}
	return float64(o.kbps * o.survive)
}

// room is what is left for video.
func (o offer) room() float64 { return max(0, o.carries()-overheadKbps) }

// bare is what a link offers before cross traffic.
func bare(l *scenario.Link, t float64) offer {
	row := scenario.Conditions{Kbps: l.Kbps}
	if l.Trace != nil {
		rows := l.Trace.Rows
		ms := math.Mod((t+seconds(l.From))*1000, float64(l.Trace.Length())/1e6)
		next := sort.Search(len(rows), func(i int) bool { return float64(rows[i].At)/1e6 > ms })
		row = rows[max(1, next)-1].Conditions
	}
	return offer{row.Kbps, max(0, 1-(row.LossPct+l.LossPct)/100), float64(row.Delay)/1e6/1000 + seconds(l.Delay)}
}

// usable is the call's fair part of a link.
func usable(l *scenario.Link, t float64) offer {
	o := bare(l, t)
	o.kbps = max(0, o.kbps-l.CrossKbps)
	if within(l.CrossTCP, t) {
		o.kbps /= 2
	}
	if l.Policer != nil {
		o.kbps = min(o.kbps, l.Policer.Kbps)
	}
	return o
}

// A hop is a link, and how many streams share it.
type hop struct {
	link    *scenario.Link
	streams float64
}

// A path runs from one of the sender's networks to one of the receiver's.
type path struct {
	near, far *scenario.Network
	hops      []hop
	relay     string // empty for a direct path
}

func (p path) at(t float64) offer {
	for _, n := range [...]*scenario.Network{p.near, p.far} {
		if n.Available != nil && !within(n.Available, t) {
			return offer{}
		}
	}
	total := offer{kbps: math.Inf(1), survive: 1}
	for _, h := range p.hops {
		o := usable(h.link, t)
		total = offer{min(total.kbps, o.kbps/h.streams), total.survive * o.survive, total.delay + o.delay}
	}
	return total
}

// coreHops returns the links along a chain of nodes, or false if one is blocked.
func coreHops(s *scenario.Scenario, nodes ...string) (hops []hop, ok bool) {
	for i := 1; i < len(nodes); i++ {
		link, ok := s.CoreLink(nodes[i-1], nodes[i])
		if !ok {
			return nil, false
		}
		hops = append(hops, hop{&link, 1})
	}
	return hops, true
}

// paths returns a stream's ways between each two networks: direct, and by each relay that has seats, where their families allow.
func paths(s *scenario.Scenario, sender, receiver *scenario.Party) (found []path) {
	add := func(relay scenario.Relay, nodes ...string) {
		route, ok := coreHops(s, nodes...)
		for i := 0; ok && i < len(sender.Networks); i++ {
			for j := range receiver.Networks {
				p := newPath(s, &sender.Networks[i], &receiver.Networks[j], route)
				if p.relay = relay.ID; p.passable(relay.Family) {
					found = append(found, p)
				}
			}
		}
	}
	add(scenario.Relay{}, sender.ID, receiver.ID)
	for _, r := range s.Relays {
		if r.Capacity > 0 {
			add(r, sender.ID, r.ID, receiver.ID)
		}
	}
	return found
}

// passable reports whether both ends can reach the path's relay, which has this family, or else each other.
func (p path) passable(relay scenario.Family) bool {
	if p.relay == "" {
		return p.near.Family.Meets(p.far.Family) && !p.near.Proxy && !p.far.Proxy
	}
	return p.near.Family.Meets(relay) && p.far.Family.Meets(relay)
}

// newPath joins two networks of a stream by a route.
func newPath(s *scenario.Scenario, near, far *scenario.Network, route []hop) path {
	up, down := hop{&near.Up, 0}, hop{&far.Down, 0}
	for i := range s.Parties {
		p := &s.Parties[i]
		for j := range p.Networks {
			if n := &p.Networks[j]; sameBottleneck(&n.Up, up.link) && p.Send {
				up.streams++
			}
			if n := &p.Networks[j]; sameBottleneck(&n.Down, down.link) {
				down.streams += float64(len(sendersTo(s, p)))
			}
		}
	}
	return path{near: near, far: far, hops: append([]hop{up, down}, route...)}
}

func sameBottleneck(a, b *scenario.Link) bool {
	return a == b || a.Shared != "" && a.Shared == b.Shared
}

func sendersTo(s *scenario.Scenario, receiver *scenario.Party) (senders []*scenario.Party) {
	for i := range s.Parties {
		if p := &s.Parties[i]; p != receiver && p.Send && p.Call == receiver.Call {
			senders = append(senders, p)
		}
	}
	return senders
}

// bestOffers returns, for each tick, the path with the most room. Faults are not taken off.
func bestOffers(s *scenario.Scenario, sender, receiver *scenario.Party) []offer {
	best := make([]offer, int(seconds(s.Duration))*ticksPerSecond)
	for _, p := range paths(s, sender, receiver) {
		for k := range best {
			if o := p.at(midTick(k)); o.room() > best[k].room() {
				best[k] = o
			}
		}
	}
	return best
}

// darkTicks marks each run of so many ticks whose mean room is under least.
func darkTicks(room []float64, least float64, width int) []bool {
	dark := make([]bool, len(room))
	for first := 0; first+width <= len(room); first++ {
		var sum float64
		for _, r := range room[first : first+width] {
			sum += r
		}
		for i := first; sum/float64(width) < least && i < first+width; i++ {
			dark[i] = true
		}
	}
	return dark
}

// darkSeconds marks the seconds that overlap a deadline's length without room for the floor or, where there is no picture, for audio.
func (p pair) darkSeconds() (dark []bool) {
	carried := make([]float64, len(p.offers))
	for i, o := range p.offers {
		carried[i] = o.carries()
	}
	forVideo, forAudio := darkTicks(p.room, floorKbps, deadlineTicks), darkTicks(carried, overheadKbps, deadlineTicks)
	for second := range len(p.room) / ticksPerSecond {
		ticks := forVideo
		if p.video.pausedIn(second) {
			ticks = forAudio
		}
		dark = append(dark, slices.Contains(ticks[second*ticksPerSecond:][:ticksPerSecond], true))
	}
	return dark
}
