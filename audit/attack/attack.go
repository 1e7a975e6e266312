//go:build linux

// Package attack tries what docs/security.md and docs/protocol.md say cannot be done.
// It sends only to the rig's own nodes.
package attack

import (
	"errors"
	"fmt"
	"time"
)

// The target relays are in no table, so that only the attacker's calls come to them.
const seats, reserve = 100, 10

// An attacker has tokens for calls of its own, and can see and spoof all packets.
type attacker struct {
	*Site
	target *Node
	// sent counts the packets and requests of the attack in progress, and remark is printed with it.
	sent   int
	remark string
	calls  int
}

// Run makes each attack, and records how it went. Honest calls should be under way.
func Run(s *Site) {
	a := &attacker{Site: s}
	strangers, sameVisit := meanwhile(func() error { return a.overstay(false) }), meanwhile(func() error { return a.overstay(true) })
	barged := a.aside((*attacker).barge)
	for _, a.target = range a.targets() {
		on := a.target.Name + " relay: "
		a.try(on+"ask for twice the capacity, then fall silent", a.overfill)
		if len(a.target.Sources) > 0 { // loopback is not rationed
			a.try(on+"take every seat from one address", a.hogSeats)
		}
		a.try(on+"forge packets and tickets", a.forge)
		a.try(on+"replay packets, Joins and Leaves", a.replay)
		a.try(on+"reach into another call", a.trespass)
		a.try(on+"listen in at a standby", a.eavesdrop)
		a.try(on+"replay a listener's Join", a.replayListen)
		a.try(on+"take seats by listening", a.listenForSeats)
		a.try(on+"reflect media at a stranger", a.reflect)
		a.try(on+"amplify", a.amplify)
		a.try(on+"send ten times a party's rate", a.hog)
		a.try(on+"replay a Join after many calls have come and gone", a.replayAfterChurn)
	}
	a.try("tie connections to another party's lane, or to one with no seat", a.trespassByTie)
	a.try("take all the connections that lanes may add, with one ticket", a.hogStrands)
	a.try("use bad tokens and bad reports", a.misuseAPI)
	a.try("copy, alter and spoof the honest calls' packets", a.meddle)
	a.try("flood the honest calls' relays", a.floodRelays)
	a.try("flood the coordinators", a.floodCoordinators)
	a.try("wait for the next callers with an expired token", func() error { return errors.Join(strangers(), sameVisit()) })
	a.try("put a party out, as its second device or as a fifth", barged)
}

// targets starts a relay that forwards in the kernel, and one that does not.
func (a *attacker) targets() []*Node {
	flags := []string{"--capacity", fmt.Sprint(seats), "--reserve", fmt.Sprint(reserve)}
	all := []*Node{a.Target("kernel", flags...), a.Target("portable", flags...)}
	for _, a.target = range all {
		a.awaitTarget()
	}
	return all
}

func (a *attacker) awaitTarget() {
	for tries := 0; a.target.Metrics() == nil && tries < 1000; tries++ {
		time.Sleep(10 * time.Millisecond)
	}
}

func (a *attacker) try(name string, attack func() error) {
	a.sent, a.remark = 0, ""
	err := attack()
	a.Record(name, a.sent, a.remark, err)
}

// aside starts an attack by another attacker, and returns what awaits it and takes over its count and remark.
func (a *attacker) aside(attack func(*attacker) error) func() error {
	other := &attacker{Site: a.Site}
	await := meanwhile(func() error { return attack(other) })
	return func() error {
		err := await()
		a.sent, a.remark = other.sent, other.remark
		return err
	}
}

// unless is an error unless ok.
func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}
