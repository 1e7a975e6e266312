package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// A Fleet is many calls on many relays. Shares need not add up to one: weigh by them.
type Fleet struct {
	Source           `yaml:"-"`
	Calls            int                           `yaml:"calls"`
	CallLength       CallLength                    `yaml:"call_length,flow"`
	PartyMix         map[int]float64               `yaml:"party_mix,flow"`
	DirectShare      float64                       `yaml:"direct_share"`
	CrossRegionShare float64                       `yaml:"cross_region_share"`
	Regions          []Region                      `yaml:"regions"`
	RTTMs            map[string]map[string]float64 `yaml:"rtt_ms"`
	Access           []Access                      `yaml:"access"`
}

// CallLength is log-normal.
type CallLength struct {
	Median time.Duration `yaml:"median"`
	P99    time.Duration `yaml:"p99"`
}

// A Region has Relays relays of Capacity calls each, and a Share of the calls.
type Region struct {
	Source   `yaml:"-"`
	Name     string `yaml:"name"`
	Relays   int    `yaml:"relays"`
	Capacity int    `yaml:"capacity"`
	// Squeezed, unless it is 0, is the most calls that each holds by giving them a ceiling.
	Squeezed int     `yaml:"squeezed,omitempty"`
	Share    float64 `yaml:"share"`
}

// Access is what a Share of the parties sit behind.
type Access struct {
	Source `yaml:"-"`
	Share  float64 `yaml:"share"`
	Up     Link    `yaml:"up,flow"`
	Down   Link    `yaml:"down,flow"`
}

func (a *Access) setDefaults() { a.Up, a.Down = Clean(), Clean() }

// Relays returns the fleet's relays, named REGION-N.
func (f *Fleet) Relays() (relays []Relay) {
	for _, r := range f.Regions {
		for n := range r.Relays {
			relays = append(relays, Relay{Source: r.Source, ID: fmt.Sprintf("%s-%d", r.Name, n), Region: r.Name, Capacity: r.Capacity, Squeezed: r.Squeezed})
		}
	}
	return relays
}

// RTT returns the round trip between two regions, whichever way round it was given.
// An unlisted pair is 10 ms each way, as in a call.
func (f *Fleet) RTT(a, b string) time.Duration {
	if ms, ok := f.RTTMs[a][b]; ok {
		return millis(ms)
	}
	if ms, ok := f.RTTMs[b][a]; ok {
		return millis(ms)
	}
	return 2 * unlistedCore().Delay
}

// Scaled returns a fleet scenario with its calls, surges and capacities multiplied
// by factor. What was not zero stays at least one. A call scenario is returned as it is.
func (s *Scenario) Scaled(factor float64) *Scenario {
	if s.Fleet == nil {
		return s
	}
	scale := func(n int) int { return max(min(n, 1), int(math.Round(float64(n)*factor))) }
	scaled, fleet := *s, *s.Fleet
	scaled.Fleet, scaled.Events, fleet.Regions = &fleet, slices.Clone(s.Events), slices.Clone(fleet.Regions)
	fleet.Calls = scale(fleet.Calls)
	for i, r := range fleet.Regions {
		fleet.Regions[i].Capacity, fleet.Regions[i].Squeezed = scale(r.Capacity), scale(r.Squeezed)
	}
	for i, e := range scaled.Events {
		scaled.Events[i].Calls = scale(e.Calls)
	}
	return &scaled
}
