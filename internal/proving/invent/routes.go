package invent

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// The troubles that a population's routes may have. Each is also the tag of its calls.
const (
	// Throttled routes carry 300 to 900 kbit/s. Half of them queue the rest, and half have a policer that drops it.
	Throttled = "routethrottled"
	// Lossy routes lose 15 to 40%.
	Lossy = "routelossy"
	// Slow routes take 300 to 600 ms longer, which is past the deadline.
	Slow = "routeslow"
	// Stepping routes all change their length together, by up to 45 ms, as with a change of cell or satellite.
	Stepping = "routestepping"
	// InTurn routes have one of the first three troubles, and the one that is clean changes twice.
	InTurn = "routeinturn"
	// Healing routes are spoiled to all of the call's region and clean to the other, and recover. The call must leave, and should come back.
	Healing = "routehealing"
)

// RouteTroubles lists them.
var RouteTroubles = []string{Throttled, Lossy, Slow, Stepping, InTurn, Healing}

// coreKbps is the rate of a route that nothing is wrong with.
const coreKbps = 100000

// spoilRoutes troubles the routes between the first party and everything else. At any moment, that to some relay is clean.
func (m *member) spoilRoutes() {
	_, d := begin("routes", m.Seed, 0) // dice of their own, so that they change nothing else
	trouble := pick(d, Throttled, Throttled, Lossy, Lossy, Slow, Slow, Stepping, InTurn, Healing)
	m.tag(trouble)
	fault, spells, steps := trouble, m.spoiledSpells(d, trouble), d.steps(m.Duration)
	if trouble == InTurn || trouble == Healing {
		fault = pick(d, Throttled, Lossy, Slow)
	}
	policed := d.chance(0.5)
	for i := range m.Core {
		route := &m.Core[i]
		at := slices.Index(route.Between[:], m.Parties[0].ID)
		if at < 0 || route.Blocked {
			continue
		}
		switch during := spells(route.Between[1-at]); {
		case trouble == Stepping:
			route.Link.Trace = steps
		case len(during) == 0:
		case trouble == Throttled && policed: // a policer has no beginning
			route.Link.Policer = &scenario.Policer{Kbps: d.spread(300, 900), BurstBytes: int(d.spread(6000, 15000))}
		default:
			route.Link.Trace = d.spoiled(fault, during)
			if route.Link.QueueBytes = 1_000_000; fault == Throttled {
				route.Link.QueueBytes = 30_000
			}
		}
	}
}

// spoiledSpells returns when the route to each node is spoiled.
func (m *member) spoiledSpells(d dice, trouble string) func(node string) scenario.Windows {
	var near, far []string
	for _, relay := range m.Relays {
		if relay.Region == m.Parties[0].Region {
			near = append(near, relay.ID)
		} else {
			far = append(far, relay.ID)
		}
	}
	d.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	first := d.between(5*time.Second, 15*time.Second)
	second := first + d.between(10*time.Second, 20*time.Second)
	third := second + d.between(10*time.Second, 20*time.Second)
	return func(node string) (during scenario.Windows) {
		switch {
		case trouble == Healing && !slices.Contains(far, node):
			return scenario.Windows{{first, second}}
		case trouble == InTurn:
			for turn, spell := range (scenario.Windows{{first, second}, {second, third}, {third, time.Hour}}) {
				if node != near[turn%len(near)] {
					during = append(during, spell)
				}
			}
		case trouble != Healing && node != near[0]:
			return scenario.Windows{{pick(d, 0, d.between(5*time.Second, 30*time.Second), d.between(5*time.Second, 30*time.Second)), time.Hour}}
		}
		return during
	}
}

// spoiled returns the trace of a route that has a fault during some spells. It sets in at once, or over some seconds.
func (d dice) spoiled(fault string, during scenario.Windows) *scenario.Trace {
	const stages = 8
	clean := scenario.Conditions{Kbps: coreKbps}
	worst, stage := clean, pick(d, ms, d.between(125*ms, 750*ms))
	switch fault {
	case Throttled:
		worst.Kbps = d.spread(300, 900)
	case Lossy:
		worst.LossPct = d.spread(15, 40)
	default:
		worst.Delay = d.between(300*ms, 600*ms)
	}
	rows := []scenario.Row{{Conditions: clean}}
	for _, spell := range during {
		if rows[len(rows)-1].At == spell[0] {
			rows = rows[:len(rows)-1]
		}
		for n := range stages {
			now := scenario.Conditions{Kbps: worst.Kbps, LossPct: worst.LossPct * float64(n+1) / stages, Delay: (worst.Delay * time.Duration(n+1) / stages).Truncate(ms)}
			if len(rows) == 0 || rows[len(rows)-1].Conditions != worst {
				rows = append(rows, scenario.Row{At: spell[0] + time.Duration(n)*stage, Conditions: now})
			}
		}
		rows = append(rows, scenario.Row{At: spell[1], Conditions: clean})
	}
	return &scenario.Trace{Rows: append(rows, scenario.Row{At: 2 * time.Hour, Conditions: clean})}
}

// steps returns the trace of a route whose length changes every so often.
func (d dice) steps(length time.Duration) *scenario.Trace {
	trace := new(scenario.Trace)
	for at, every := time.Duration(0), d.between(8*time.Second, 20*time.Second); at < 2*length; at += every {
		trace.Rows = append(trace.Rows, scenario.Row{At: at, Conditions: scenario.Conditions{Kbps: coreKbps, Delay: d.between(0, 45*ms)}})
	}
	return trace
}
