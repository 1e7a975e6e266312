package blame

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Party is what one party has seen of its own troubles. Times count from when it dialled.
// The zero value is ready. It is not safe for concurrent use.
type Party struct {
	signs signs
	// next is when it has asked to be polled.
	next time.Duration
	// It was last held up from heldFrom to heldTo.
	heldFrom, heldTo time.Duration

	downlinks recent[route.Path, downlink]
	probes    recent[[2]string, probed]
	failures  []failure

	filmedAt time.Duration
	encoder  meter

	// troubles are those of the seconds before judged.
	troubles report.Spells
	judged   int64
}

// A downlink counts the packets that one relay sent to one of our lanes, from anybody.
type downlink struct {
	stamp      uint16
	sent, lost int
}

type probed struct{ out, back floor }

type failure struct {
	at   time.Duration
	path string
}

// count takes a stamp's count of packets.
func (p *Party) count(by route.Path, stamp uint16) downlink {
	const span, overtaken = 1 << wire.StampCountBits, 64
	if by.Relay != "" {
		by.Far = route.Leg{}
	}
	k := p.downlinks.of(by)
	switch missing := int(stamp-k.stamp-1) % span; {
	case k.sent == 0:
		k.stamp, k.sent = stamp, 1
	case missing < span-overtaken:
		k.stamp, k.sent, k.lost = stamp, k.sent+1+missing, k.lost+missing
	case missing < span-1:
		k.lost--
	}
	return *k
}

// Ran says that the party has been polled, when it asks to be next, and whether it has any network.
func (p *Party) Ran(now, next time.Duration, online bool) {
	p.wake(now)
	if !online {
		p.signs.add(offline, now, next, 1)
	}
	p.next = next
	p.noteTroubles(now - 10*time.Second) // by when even a slow probe is back
}

// wake notes whether the party has been held up until now.
func (p *Party) wake(now time.Duration) {
	const usual = 30 * time.Millisecond // a busy page's timers are 20 ms late, and a frame's time is 33
	if p.next != 0 && now-p.next > usual {
		p.signs.add(weStalled, p.next, now, 1)
		if p.next-p.heldTo > usual {
			p.heldFrom = p.next
		}
		p.heldTo = now
	}
}

// outside returns how much of a packet's delay it cannot have spent waiting for this party to run.
func (p *Party) outside(now, delay time.Duration) time.Duration {
	p.wake(now)
	return delay - max(p.heldTo-max(p.heldFrom, now-delay), 0)
}

// Slept says that the clock leapt from one time to another.
func (p *Party) Slept(from, to time.Duration) { p.signs.add(weSlept, from, to, 1) }

// A probe speaks for the time around it.
const around = 250 * time.Millisecond

// Probed takes a round trip to a relay.
func (p *Party) Probed(t route.RoundTrip) {
	const prompt, jammed = 40 * time.Millisecond, time.Second
	k := p.probes.of([2]string{t.Network, t.Relay})
	known := k.out.known
	out, back := k.out.over(t.Returned, t.Clock-t.Sent, forever/2), k.back.over(t.Returned, t.Returned-t.Clock, forever/2)
	if out > prompt {
		p.signs.add(slowOut, t.Sent-around, t.Sent+out+around, 1)
	}
	if known && out < 2*prompt && p.outside(t.Returned, back) > jammed {
		p.signs.add(onlyBackJammed, t.Sent+jammed/2, t.Returned, 1)
	}
	if p.outside(t.Returned, back) > prompt {
		p.signs.add(slowBack, t.Returned-back-around, t.Returned+around, 1)
	} else if known {
		p.signs.add(promptBack, t.Returned-around, t.Returned+around, 1)
	}
}

// deaf reports that no relay answered for the first half of a silence, though a party asks them all as soon as that begins.
func (p *Party) deaf(from, to time.Duration) bool {
	var w weights
	w.add(p.signs, from+2*around, (from+to)/2)
	return to-from > 6*around && w[promptBack] == 0
}

// fleeing is about how long a call puts up with a poor relay.
const fleeing = 2 * time.Second

// relayFailed says that a relay, by which media last came at a time, has since been found to be down, or else been fled.
func (p *Party) relayFailed(by route.Path, since, now time.Duration, down bool) {
	const most = 16
	how := relayDown
	if !down {
		how, since = relayFled, since-fleeing
	}
	p.signs.add(how, since, now, 1)
	if n := len(p.failures); n == 0 || p.failures[n-1].path != by.Name() {
		p.failures = append(p.failures[max(n+1-most, 0):], failure{since, by.Name()})
	}
}

// failedBy names the last relay to have failed by a time.
func (p *Party) failedBy(t time.Duration) string {
	for _, f := range slices.Backward(p.failures) {
		if f.at <= t {
			return f.path
		}
	}
	return ""
}
