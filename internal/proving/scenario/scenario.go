// Package scenario reads and writes the workloads that Harborline is proved on:
// link traces, calls and fleets. docs/testing-formats.md describes the files.
//
// Times are measured from the scenario's start. A loaded scenario is only read,
// so runs may share one.
package scenario

import (
	"slices"
	"time"
)

// A Scenario is one call, or a whole fleet if Fleet is set.
type Scenario struct {
	Source        `yaml:"-"`
	Name          string          `yaml:"name"`
	Duration      time.Duration   `yaml:"duration"`
	Seed          uint64          `yaml:"seed"`
	Coordinators  int             `yaml:"coordinators"`
	Relays        []Relay         `yaml:"relays,omitempty,flow"`
	Parties       []Party         `yaml:"parties,omitempty"`
	Core          []Core          `yaml:"core,omitempty"`
	Fleet         *Fleet          `yaml:"fleet,omitempty"`
	FeedbackDelay []FeedbackDelay `yaml:"feedback_delay,omitempty,flow"`
	Events        []Event         `yaml:"events,omitempty"` // in order of time
}

func (s *Scenario) setDefaults() { s.Seed, s.Coordinators = 1, 3 }

// Source is the line that a part of a scenario was read from.
type Source struct{ Line int }

func (s *Source) setLine(line int) { s.Line = line }

// A Relay holds up to Capacity calls.
type Relay struct {
	Source   `yaml:"-"`
	ID       string `yaml:"id"`
	Region   string `yaml:"region"`
	Capacity int    `yaml:"capacity"`
	Family   Family `yaml:"family,omitempty"` // Harborline's addition to the format
	// Squeezed is its Region's, in a fleet.
	Squeezed int `yaml:"-"`
}

// Most is the most calls that a relay may hold.
func (r Relay) Most() int { return max(r.Capacity, r.Squeezed) }

// A Party is one end of a call.
type Party struct {
	Source   `yaml:"-"`
	ID       string    `yaml:"id"`
	Region   string    `yaml:"region"`
	Clock    *Clock    `yaml:"clock,omitempty,flow"` // nil is a good clock, which the runner vouches for
	Send     bool      `yaml:"send"`                 // true unless the file says otherwise
	Networks []Network `yaml:"networks"`

	// The rest are Harborline's additions to the format.
	// Call puts parties with different names in separate calls, which may share a link.
	Call    string  `yaml:"call"`
	Encoder Encoder `yaml:"encoder,omitempty,flow"`
	Media   Media   `yaml:"media,omitempty,flow"`
	Tracks  []Track `yaml:"tracks,omitempty,flow"`
	Wants   []Want  `yaml:"wants,omitempty,flow"`
	Limits  Limits  `yaml:"limits,omitempty,flow"`
	Files   []File  `yaml:"files,omitempty,flow"`
	// NoPicture is its token's claim.
	NoPicture bool `yaml:"no_picture,omitempty"`
	// Join is when the party dials; its frame n is captured n ticks after that.
	Join time.Duration `yaml:"join,omitempty"`
	// Leave is when it hangs up, or zero to stay to the end. See Scenario.Stay.
	Leave time.Duration `yaml:"leave,omitempty"`
}

func (p *Party) setDefaults() { p.Send, p.Call = true, "c1" }

// A Clock is how wrong a party's clock is.
type Clock struct {
	Offset   time.Duration `yaml:"offset"`
	DriftPPM float64       `yaml:"drift_ppm"`
}

// Encoder describes a camera that is harder to steer than the standard model.
type Encoder struct {
	Lag           time.Duration `yaml:"lag,omitempty"`
	KeyFramesOnly bool          `yaml:"key_frames_only,omitempty"`
}

// A Network is one of a party's interfaces, with its access link.
type Network struct {
	Source    `yaml:"-"`
	Name      string  `yaml:"name"`
	Up        Link    `yaml:"up,flow"`
	Down      Link    `yaml:"down,flow"`
	Available Windows `yaml:"available,omitempty,flow"` // nil is always

	// The rest are Harborline's additions to the format.
	Metered bool `yaml:"metered,omitempty"`
	// NAT is "none", "cone" or "symmetric", or empty for the runner's choice.
	NAT    string `yaml:"nat,omitempty"`
	Family Family `yaml:"family,omitempty"`
	DNS    *DNS   `yaml:"dns,omitempty,flow"` // nil answers at once
	// Proxy says that nothing leaves the network but through an HTTP proxy, which wants a login.
	Proxy bool `yaml:"proxy,omitempty"`
}

func (n *Network) setDefaults() { n.Up, n.Down = Clean(), Clean() }

// AvailableAt reports whether the interface is up at t.
func (n *Network) AvailableAt(t time.Duration) bool {
	return n.Available == nil || n.Available.Contain(t)
}

// A Window is the time from its first element up to, but without, its second.
type Window [2]time.Duration

// Contains reports whether t is in the window.
func (w Window) Contains(t time.Duration) bool { return w[0] <= t && t < w[1] }

// Windows may overlap and come in any order.
type Windows []Window

// Contain reports whether t is in any window.
func (ws Windows) Contain(t time.Duration) bool {
	return slices.ContainsFunc(ws, func(w Window) bool { return w.Contains(t) })
}

// Core joins two parties or relays, alike in both directions.
type Core struct {
	Source  `yaml:"-"`
	Between [2]string `yaml:"between,flow"`
	Blocked bool      `yaml:"blocked,omitempty"`
	Link    Link      `yaml:"link,flow"`
}

func (c *Core) setDefaults() { c.Link = unlistedCore() }

func unlistedCore() Link {
	link := Clean()
	link.Delay = 10 * time.Millisecond
	return link
}

// FeedbackDelay holds feedback for between Min and Max.
type FeedbackDelay struct {
	Source `yaml:"-"`
	During Window        `yaml:"during"`
	Min    time.Duration `yaml:"min"`
	Max    time.Duration `yaml:"max"`
}

// CoreLink returns the link between two nodes, or false if they cannot reach each other.
func (s *Scenario) CoreLink(a, b string) (Link, bool) {
	for _, c := range s.Core {
		if c.Between == [2]string{a, b} || c.Between == [2]string{b, a} {
			return c.Link, !c.Blocked
		}
	}
	return unlistedCore(), true
}

// Party returns the party with that id, or nil.
func (s *Scenario) Party(id string) *Party {
	if i := slices.IndexFunc(s.Parties, func(p Party) bool { return p.ID == id }); i >= 0 {
		return &s.Parties[i]
	}
	return nil
}

// Stay returns when a party dials and when it hangs up.
func (s *Scenario) Stay(p *Party) Window {
	if p.Leave > 0 {
		return Window{p.Join, p.Leave}
	}
	return Window{p.Join, s.Duration}
}

// AllRelays returns the relays of a call or of a fleet.
func (s *Scenario) AllRelays() []Relay {
	if s.Fleet != nil {
		return s.Fleet.Relays()
	}
	return s.Relays
}

// RelaysIn returns the ids of a region's relays.
func (s *Scenario) RelaysIn(region string) (ids []string) {
	for _, r := range s.AllRelays() {
		if r.Region == region {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// FeedbackDelayAt returns the range that feedback sent at t is held for, or zeros.
func (s *Scenario) FeedbackDelayAt(t time.Duration) (least, most time.Duration) {
	for _, d := range s.FeedbackDelay {
		if d.During.Contains(t) {
			return d.Min, d.Max
		}
	}
	return 0, 0
}

// Links returns every link that the scenario names.
func (s *Scenario) Links() (links []*Link) {
	for _, p := range s.Parties {
		for i := range p.Networks {
			links = append(links, &p.Networks[i].Up, &p.Networks[i].Down)
		}
	}
	for i := range s.Core {
		links = append(links, &s.Core[i].Link)
	}
	if s.Fleet != nil {
		for i := range s.Fleet.Access {
			links = append(links, &s.Fleet.Access[i].Up, &s.Fleet.Access[i].Down)
		}
	}
	return links
}
