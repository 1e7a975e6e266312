package invent

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// A Population draws calls like those in the field: a minute long, two-way, with at least one party
// on a bad link and few clocks that anybody vouches for. journal/paired-gate.md lists the shares.
// Its variants change nothing else about a call.
type Population struct {
	// PlainEncoder gives everyone an encoder like a browser's: two frames late, and deaf to references.
	PlainEncoder bool
	// RelayFaults fails the first party's relay in every call.
	RelayFaults bool
	// BadRoutes spoils the routes between the first party and most relays.
	BadRoutes bool
}

// A member is a call of the population that is being drawn. Its tags end up in its name, where sweep finds its class.
type member struct {
	dice
	*scenario.Scenario
	tags []string
}

func (m *member) tag(name string) {
	if !slices.Contains(m.tags, name) {
		m.tags = append(m.tags, name)
	}
}

// Call returns the call with this seed.
func (p Population) Call(seed uint64) *scenario.Scenario {
	m := new(member)
	m.Scenario, m.dice = begin("population", seed, time.Minute)
	size := 2
	if m.chance(0.25) {
		size = pick(m.dice, 3, 3, 4)
	}
	first := m.fieldKind()
	m.tags = []string{fmt.Sprintf("%04d", seed), first.name, fmt.Sprint("p", size)}
	m.join(first)
	for len(m.Parties) < size {
		kind := m.fieldKind()
		if kind.name == geostationary.name || !m.chance(0.2) {
			kind = fixedLine
		} else {
			m.tag("bothends")
		}
		m.join(kind)
	}
	if first.name != geostationary.name && m.chance(0.1) {
		m.Parties[size-1].Region = "us"
		m.tag("far")
	}
	m.connect()
	m.trouble(p.RelayFaults)
	m.shape()
	if p.BadRoutes {
		m.spoilRoutes()
	}
	for i := 0; p.PlainEncoder && i < size; i++ {
		m.Parties[i].Encoder = scenario.Encoder{Lag: 67 * ms, KeyFramesOnly: true}
	}
	m.Name = strings.Join(m.tags, "_")
	return m.Scenario
}

// join adds a party. A third of phones have both Wi-Fi and a cell, and some of those walk from one to the other.
func (m *member) join(kind linkKind) {
	p := scenario.Party{ID: partyNames[len(m.Parties)], Region: "eu", Call: "c1", Send: true, Networks: []scenario.Network{m.network(kind)}}
	if m.chance(0.85) {
		p.Clock = &scenario.Clock{Offset: pick(m.dice, -ms, ms) * time.Duration(m.spread(20, 60000)), DriftPPM: float64(m.IntN(201) - 100)}
	}
	if kind.phone && m.chance(1.0/3) {
		second := hotel
		if kind.name == hotel.name {
			second = cell4G
		}
		p.Networks = append(p.Networks, m.network(second))
		if m.chance(0.4) {
			leaves := m.between(15*time.Second, 45*time.Second)
			p.Networks[0].Available = scenario.Windows{{0, leaves}}
			p.Networks[1].Available = scenario.Windows{{leaves + m.between(-6*time.Second, time.Second), m.Duration}}
			m.tag("handover")
		} else {
			m.tag("twonets")
		}
	}
	m.Parties = append(m.Parties, p)
}

// connect adds relays in two regions, an ocean apart, and the links between everything.
func (m *member) connect() {
	for i, region := range []string{"eu", "eu", "us", "eu", "us"}[:3+m.IntN(3)] {
		m.Relays = append(m.Relays, scenario.Relay{ID: string(rune('a' + i)), Region: region, Capacity: 5000})
	}
	sites := slices.Clone(m.Relays)
	for _, p := range m.Parties {
		sites = append(sites, scenario.Relay{ID: p.ID, Region: p.Region})
	}
	ocean, direct := m.between(35*ms, 70*ms), m.chance(0.2)
	if direct {
		m.tag("direct")
	}
	var toBackbone []time.Duration
	for i, a := range sites {
		toBackbone = append(toBackbone, m.between(ms, 9*ms))
		for j, b := range sites[:i] {
			link := steady(coreKbps, toBackbone[i]+toBackbone[j])
			if a.Region != b.Region {
				link.Delay += ocean
			}
			m.Core = append(m.Core, scenario.Core{Between: [2]string{b.ID, a.ID}, Link: link, Blocked: j >= len(m.Relays) && !direct})
		}
	}
}

// shape puts a third of the steady lines in the field behind the kernel's shaper, as a home router does.
func (m *member) shape() {
	_, d := begin("shapers", m.Seed, 0) // dice of their own, so that they change nothing else
	for _, p := range m.Parties {
		if n := &p.Networks[0]; (n.Name == cliff.name || n.Name == "ruralfixed") && d.chance(1.0/3) {
			n.Up.BucketBytes = int(d.spread(1500, 3000))
			n.Down.BucketBytes = n.Up.BucketBytes
			m.tag("shaped")
		}
	}
}

// spell is a part of the call, after it has settled.
func (m *member) spell(least, most time.Duration) scenario.Window {
	from := m.between(5*time.Second, m.Duration-10*time.Second)
	return scenario.Window{from, min(from+m.between(least, most), m.Duration)}
}

// trouble strikes one call in ten, which is far more than in life, so that each kind shows.
func (m *member) trouble(alwaysRelay bool) {
	during, pct := m.spell(10*time.Second, 30*time.Second), m.IntN(100)
	e := scenario.Event{At: during[0], Target: "relay-of:tech"}
	switch {
	case alwaysRelay || pct < 3:
		e.Do = pick(m.dice, scenario.Kill, scenario.Pause, scenario.Cut)
		m.tag("relayfault")
	case pct < 5:
		e.Do, e.LossPct, e.Delay = scenario.Degrade, float64(3+m.IntN(13)), m.between(20*ms, 150*ms)
		m.tag("degraded")
	case pct < 7:
		e.Do, e.Target = scenario.Rebind, "tech"
		m.tag("rebind")
	case pct < 10:
		m.FeedbackDelay = []scenario.FeedbackDelay{{During: during, Min: time.Second, Max: 2 * time.Second}}
		m.tag("stale")
	}
	if e.Do != "" {
		m.Events = []scenario.Event{e}
	}
}
