// Package feature names what has been added to the protocol since its number last rose.
// Each node offers a Set, and uses with another only what both offer. With the empty Set it
// sends what 2af154d0 sent, byte for byte. See journal/protocol-features.md.
package feature

import (
	"fmt"
	"slices"
	"strings"
)

// A Set has a bit for each feature. A bit is never given another meaning, and one that is unknown is ignored.
type Set uint16

const (
	// Ceilings lets a relay that is short of room limit what a party sends it.
	Ceilings Set = 1 << iota
	// SoundMark lets a party mark the packets that hold only sound, which a relay then drops last.
	SoundMark
	// Legs lets a party measure its leg to a relay at which it has no seat.
	Legs
	// Blur has a sender tell each receiver the seconds in which it blurred the picture. An older receiver ignores that.
	Blur
	// ExtraPlaces lets a call have four more parties, who send no picture. A party that offers it can be told of them, and a relay can seat them.
	ExtraPlaces
	// Calm lets a party do without watches and check-ins, while relays bring it the coordinators' signed digests of removals.
	Calm
	// Window has a picture start within one, so that it cannot fill a thin link before there is news of that. It asks nothing of other nodes.
	Window
	// RelayedOnly has a party tell the others no address, and take no direct path. It offers this only while it does so, as when its token says to.
	RelayedOnly
	// Regions has a party use no relay but those that a Welcome allows, if it names any. It asks nothing of relays or peers.
	Regions
)

// Default is what a node offers unless it is told to offer more.
//
// Legs lets a call leave a bad route. It is off until both of its
// ends are whole and measured: add it here then. Until then, --features turns it on for a trial. See journal/protocol-features.md.
const Default Set = 0

// Calm takes a call's watches and check-ins from the coordinators. Relays and coordinators always offer it, and a party's offer is the switch.
// It is off until its requests, about one a second, have been run through the population's bad links: add it to Live then. See journal/calm-calls.md.

// Window takes the sound that is lost in 40 s at 100 kbit/s from 29% to under 1%. It is off because an ordinary call's picture starts a round
// trip later, which costs 0.1 points of bad seconds. Add it to Default with the next change that redraws calls, if that is accepted. See journal/initial-window.md.

// Live is what a party on a real network offers too. Blur lets reports find most blurred seconds. Its few bytes would redraw simulated
// calls and move their pins, so it joins Default with the next change that does so anyway. See journal/blur.md.
// So does ExtraPlaces, which a real relay offers too. See journal/extra-places.md.
// Ceilings and SoundMark change nothing until a relay is given a second capacity. See journal/ceilings-in-the-plan.md.
const Live = Regions | Blur | ExtraPlaces | Ceilings | SoundMark

var names = []string{"ceilings", "sound-mark", "legs", "blur", "extra-places", "calm", "window", "relayed-only", "regions"}

// Has reports whether s has all of f.
func (s Set) Has(f Set) bool { return s&f == f }

// String lists the features that this build knows, with commas between them.
func (s Set) String() string {
	var has []string
	for i, name := range names {
		if s.Has(1 << i) {
			has = append(has, name)
		}
	}
	return strings.Join(has, ",")
}

// Set adds the features of a list such as String gives, so that a *Set can be a flag.
func (s *Set) Set(list string) error {
	for name := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == ' ' }) {
		i := slices.Index(names, name)
		if i < 0 {
			return fmt.Errorf("no feature is called %q: there are %s", name, strings.Join(names, ", "))
		}
		*s |= 1 << i
	}
	return nil
}

// Type names the flag's value in its help.
func (*Set) Type() string { return "names" }
