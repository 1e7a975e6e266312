package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// A Spell is a run of bad seconds with one cause.
type Spell struct {
	// At is its first second, counted from when the report's writer dialled.
	At      int `json:"at" parquet:"at"`
	Seconds int `json:"seconds" parquet:"seconds"`
	// Over is set where several spells were joined to save room. The Seconds are then scattered over that many.
	Over  int   `json:"over,omitempty" parquet:"over"`
	Cause Cause `json:"cause" parquet:"cause,dict"`
	// Leg is where on the way the cause was, if that is known: at the Sender, at the Receiver, or at a path's name.
	Leg string `json:"leg,omitempty" parquet:"leg,dict"`
}

// The two ends of a stream, as a Spell's Leg.
const Sender, Receiver = "sender", "receiver"

// A Cause is what made a Spell bad.
type Cause string

// The causes.
const (
	// Uplink and Downlink: that direction of a party's own network lost or delayed packets, or was too thin.
	Uplink   Cause = "uplink"
	Downlink Cause = "downlink"
	// Relay: it failed, or did so badly that the call fled it.
	Relay Cause = "relay"
	// Processor: a party was not given time to run, or its encoder or decoder fell behind.
	Processor Cause = "processor"
	// Device: a party's camera or microphone gave too little, or it slept.
	Device Cause = "device"
	// Unknown: nothing that was measured accounts for it.
	Unknown Cause = "unknown"
)

// Causes lists them all.
var Causes = []Cause{Uplink, Downlink, Relay, Processor, Device, Unknown}

const (
	// MostSpells are in one list. Few streams of the simulated population need more.
	MostSpells = 12
	// MaxText bounds a Leg, a Client and a Network, in bytes.
	MaxText = 80
)

// End is the second after its last.
func (s Spell) End() int { return s.At + max(s.Seconds, s.Over) }

// Spells are in order of time.
type Spells []Spell

// Seconds adds them up.
func (all Spells) Seconds() (n int) {
	for _, s := range all {
		n += s.Seconds
	}
	return n
}

// With returns a copy that has a later spell too, and no more than MostSpells.
func (all Spells) With(s Spell) Spells {
	all = slices.Clone(all)
	if last := len(all) - 1; last >= 0 && all[last].alike(s) && all[last].End() == s.At {
		all[last] = all[last].join(s)
		return all
	}
	return append(all, s).within(MostSpells)
}

// Totalling returns spells of so many seconds. Any that are taken back were a leap of a clock.
func (all Spells) Totalling(seconds int) Spells {
	if lacking := seconds - all.Seconds(); lacking > 0 {
		return slices.Concat(Spells{{Seconds: lacking, Cause: Unknown}}, all).within(MostSpells)
	}
	for all = slices.Clone(all); all.Seconds() > seconds; {
		i := slices.Index(all, slices.MaxFunc(all, func(a, b Spell) int { return cmp.Compare(a.leap(), b.leap()) }))
		if all[i].Seconds -= all.Seconds() - seconds; all[i].Seconds <= 0 {
			all = slices.Delete(all, i, i+1)
		}
	}
	return all
}

// leap ranks spells by how like a leap they are. That is first taken for the receiver's sleep.
func (s Spell) leap() int64 {
	if s.alike(Spell{Cause: Device, Leg: Receiver}) {
		return int64(s.Seconds) + math.MaxInt32
	}
	return int64(s.Seconds)
}

func (s Spell) alike(o Spell) bool { return s.Cause == o.Cause && s.Leg == o.Leg }

func (s Spell) join(later Spell) Spell {
	if s.Leg != later.Leg {
		s.Leg = ""
	}
	if s.Over, s.Seconds = max(s.End(), later.End())-s.At, s.Seconds+later.Seconds; s.Over <= s.Seconds {
		s.Over = 0
	}
	return s
}

// within joins the nearest spells of one cause until at most so many are left, or one of each. So each cause keeps its seconds.
func (all Spells) within(most int) Spells {
	for len(all) > max(most, len(Causes)) {
		first, second, least := 0, 0, math.Inf(1)
		for j, later := range all {
			for i, s := range all[:j] {
				apart := float64(later.At - s.End())
				if s.Leg != later.Leg {
					apart += math.MaxInt32
				}
				if s.Cause == later.Cause && apart < least {
					first, second, least = i, j, apart
				}
			}
		}
		joined := all[first].join(all[second])
		all = slices.Concat(all[:second], all[second+1:])
		all[first] = joined
	}
	return all
}

func (all Spells) check() error {
	if len(all) > MostSpells {
		return fmt.Errorf("over %d spells", MostSpells)
	}
	for i, s := range all {
		switch {
		case min(s.At, s.Seconds-1, s.Over) < 0 || max(s.At, s.Seconds, s.Over) > math.MaxInt32:
			return fmt.Errorf("spell %d has no seconds, or a time that is negative or over 31 bits", i)
		case !slices.Contains(Causes, s.Cause):
			return fmt.Errorf("spell %d has the cause %.20q, which is none of %v", i, s.Cause, Causes)
		case len(s.Leg) > MaxText:
			return fmt.Errorf("spell %d has a leg of over %d bytes", i, MaxText)
		}
	}
	return nil
}

// checkSpells is the part of Check that is about why a call was bad.
func (r Report) checkSpells() error {
	if max(len(r.Client), len(r.Network)) > MaxText {
		return fmt.Errorf("client and network may have at most %d bytes", MaxText)
	}
	if err := r.Troubles.check(); err != nil {
		return fmt.Errorf("troubles: %w", err)
	}
	for i, s := range r.Streams {
		if err := s.Spells.check(); err != nil {
			return fmt.Errorf("stream %d: %w", i, err)
		} else if n := s.Spells.Seconds(); n != 0 && n != s.BadSeconds {
			return fmt.Errorf("stream %d has %d bad seconds, and spells of %d", i, s.BadSeconds, n)
		}
	}
	return nil
}
