package scenario

import (
	"strings"
	"time"
)

// What an Event can Do.
const (
	Kill         = "kill"
	Pause        = "pause"
	Resume       = "resume"
	Cut          = "cut"
	Heal         = "heal"
	Restart      = "restart"
	RestartEmpty = "restart-empty"
	RestartOld   = "restart-old"
	Degrade      = "degrade"
	Drain        = "drain"
	Rebind       = "rebind"
	CutFamily    = "cut-family"
	HealFamily   = "heal-family"
	Surge        = "surge"  // fleets only
	Hangup       = "hangup" // fleets only
)

// An Event is a fault, or the end of one.
type Event struct {
	Source `yaml:"-"`
	At     time.Duration `yaml:"at"`
	Do     string        `yaml:"do"`
	Target Target        `yaml:"target"`

	OneWay bool   `yaml:"one_way,omitempty"` // cut, cut-family: the target hears, but is not heard
	Family Family `yaml:"family,omitempty"`  // cut-family, heal-family

	LossPct float64       `yaml:"loss_pct,omitempty"` // degrade
	Delay   time.Duration `yaml:"delay,omitempty"`    // degrade
	Kbps    float64       `yaml:"kbps,omitempty"`     // degrade; zero is no limit

	Calls  int           `yaml:"calls,omitempty"`  // surge
	Within time.Duration `yaml:"within,omitempty"` // surge, hangup
	Share  float64       `yaml:"share,omitempty"`  // hangup
}

// Undoes reports whether the event ends a fault, and so hits whatever its target last stood for.
func (e Event) Undoes() bool {
	return e.Do == Resume || strings.HasPrefix(e.Do, Heal) || strings.HasPrefix(e.Do, Restart)
}

// A Target names what an event hits.
type Target string

// The kinds of Target.
const (
	Node        = "" // a relay's or a party's id
	RelayOf     = "relay-of"
	InRegion    = "region"
	Coordinator = "coordinator" // its name is a number from 0, or Leader
)

// Leader is the name of whichever coordinator leads at the time.
const Leader = "leader"

// Split returns the target's kind and the name that follows it.
func (t Target) Split() (kind, name string) {
	if kind, name, ok := strings.Cut(string(t), ":"); ok {
		return kind, name
	}
	return Node, string(t)
}
