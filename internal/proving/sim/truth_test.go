package sim

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/link"
)

// A culprit is a part of the world that can spoil a stream: a direction of a party's networks, or a relay.
type culprit struct {
	cause report.Cause
	of    string
}

// A truth is what really became of each packet on each link, by the simulator's own clock. It knows nothing that a party measured.
type truth struct {
	*World
	// harm is by tenths of a second. A packet that is lost counts 1, as does one that waits for all of a frame's 400 ms.
	harm map[culprit][]struct{ sum, packets float64 }
}

const tenth = 100 * time.Millisecond

func watchTruth(w *World) *truth {
	t := &truth{World: w, harm: map[culprit][]struct{ sum, packets float64 }{}}
	for i, p := range w.parties {
		for _, n := range p.nics {
			t.watchAccess(n.up, culprit{report.Uplink, p.id})
			t.watchAccess(n.down, culprit{report.Downlink, p.id})
		}
		for _, r := range w.relays {
			w.core[i][r.site].crossed = func(p *packet, _ time.Duration, _ link.Fate) { t.enterRelay(r, p) }
		}
		w.every(tenth, func() {
			if !slices.ContainsFunc(p.nics, func(n *nic) bool { return !n.off }) {
				t.add(culprit{report.Uplink, p.id}, 0, 1)
				t.add(culprit{report.Downlink, p.id}, 0, 1)
			}
		})
	}
	return t
}

func (t *truth) watchAccess(l *way, c culprit) {
	quickest := time.Hour
	l.crossed = func(p *packet, arrives time.Duration, fate link.Fate) {
		if gone := c.cause == report.Downlink && p.to.off; gone || fate != link.Delivered {
			t.add(c, 0, 1)
			return
		}
		quickest = min(quickest, arrives-t.Now())
		waits := arrives - t.Now() - quickest
		t.add(c, waits, waits.Seconds()/0.4)
	}
}

func (t *truth) enterRelay(r *relayNode, p *packet) {
	if p.stream == nil && wire.Type(p.data[0]) != wire.Media {
		return
	}
	if c := (culprit{report.Relay, r.id}); !r.reachable() {
		t.add(c, 0, 1)
	} else if r.degraded != nil {
		e := t.scenario.Events[0]
		t.add(c, 0, e.LossPct/100+e.Delay.Seconds()/0.4)
	}
}

// add counts a packet for all the time that it waits.
func (t *truth) add(c culprit, waits time.Duration, harm float64) {
	if t.harm[c] == nil {
		t.harm[c] = make([]struct{ sum, packets float64 }, t.scenario.Duration/tenth)
	}
	for i := int(t.Now() / tenth); i <= int((t.Now()+waits)/tenth) && i < len(t.harm[c]); i++ {
		t.harm[c][i].sum += min(harm, 1)
		t.harm[c][i].packets++
	}
}

func (t *truth) harmBy(c culprit, from, to time.Duration) (sum float64) {
	for i, h := range t.harm[c] {
		if at := time.Duration(i) * tenth; from <= at && at < to && h.packets > 0 {
			sum += h.sum / h.packets
		}
	}
	return sum
}

// worst returns what did most harm on the way from one party to another, during a spell and the second before it.
func (t *truth) worst(from, to string, s report.Spell) (found culprit) {
	suspects, most := []culprit{{report.Uplink, from}, {report.Downlink, to}}, 0.0
	for _, r := range t.relays {
		suspects = append(suspects, culprit{report.Relay, r.id})
	}
	for i, c := range append(suspects, culprit{report.Uplink, to}, culprit{report.Downlink, from}) {
		harm := t.harmBy(c, time.Duration(s.At-1)*time.Second, time.Duration(s.End())*time.Second)
		if i >= len(suspects) { // the way back carries only feedback
			harm /= 10
		}
		if harm > most {
			found, most = c, harm
		}
	}
	return found
}
