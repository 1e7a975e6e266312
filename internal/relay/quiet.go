package relay

import (
	"maps"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Every party probes some relays every 2 s, seated or not. So when all of a call's parties sleep, the relays alone know since when.

// mostQuiet keeps a relay's report short. A roll that it leaves out takes its full time.
const mostQuiet = 64

// probers has when each slot of a call last sent a Knock, a Probe or a Ping.
type probers struct {
	mu     sync.Mutex
	bySeat map[uint32][wire.MaxParties]time.Duration
	// since is from when nothing has been missed, ticked when the relay last ran, and swept when old ones were last dropped.
	since, ticked, swept time.Duration
}

func (p *probers) hear(now time.Duration, h wire.Header) {
	p.mu.Lock()
	defer p.mu.Unlock()
	heard := p.bySeat[h.Seat]
	heard[h.From.Slot()] = now
	p.bySeat[h.Seat] = heard
}

// awake notes that the relay runs. One that was stopped, or whose date has stepped, may have missed anyone. It needs the lock.
func (p *probers) awake(now time.Duration) {
	if (now - p.ticked).Abs() > 2*tickEvery {
		p.since = now
	}
	p.ticked = now
}

func (p *probers) tick(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.awake(now); (now - p.swept).Abs() >= meet.QuietAfter {
		p.swept = now
		maps.DeleteFunc(p.bySeat, func(_ uint32, heard [wire.MaxParties]time.Duration) bool {
			return now-max(heard[0], heard[1], heard[2], heard[3]) >= meet.QuietAfter
		})
	}
}

// Quiet answers the summonses that ask which of a call's slots have long been silent here.
func (r *Relay) Quiet(now time.Duration, asked []meet.Summons) (all []meet.Quiet) {
	p := &r.probers
	for _, s := range asked {
		if !s.Roll || len(all) == mostQuiet {
			continue
		}
		var seated wire.Mask
		for _, seat := range r.seatsOf(s.Seat) {
			seat.mu.Lock()
			for m := seat.seated; m != 0; m &= m - 1 {
				if seat.silence(now, first(m), r.config.Offload) < meet.FreeAfter {
					seated |= first(m).Mask()
				}
			}
			seat.mu.Unlock()
		}
		q := meet.Quiet{Seat: s.Seat}
		p.mu.Lock()
		p.awake(now)
		for slot, heard := range p.bySeat[s.Seat] {
			if lanes := wire.Slot(slot).Lanes(); now-max(heard, p.since) >= meet.QuietAfter && seated&lanes == 0 {
				q.Lanes |= lanes
			}
		}
		p.mu.Unlock()
		all = append(all, q)
	}
	return all
}
