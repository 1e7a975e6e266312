package relay

import (
	"encoding/binary"
	"maps"
	"slices"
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
	bySeat map[uint32][wire.Places]spell
	// since is from when nothing has been missed, ticked when the relay last ran, and swept when old ones were last dropped.
	since, ticked, swept time.Duration
}

// A spell is a slot's requests, with no break of QuietAfter.
type spell struct{ from, heard time.Duration }

// passing is the longest that a party stays in a slot that it was given by mistake. It must not hide the silence of the one whose slot that is.
const passing = time.Second

func (s spell) quiet(now time.Duration) bool {
	return now-s.heard >= meet.QuietAfter || s.heard-s.from < passing && now-s.heard >= passing
}

func (p *probers) hear(now time.Duration, h wire.Header) {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := p.bySeat[h.Seat]
	s := &all[h.From.Slot()]
	if now-s.heard >= meet.QuietAfter {
		s.from = now
	}
	s.heard = now
	p.bySeat[h.Seat] = all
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
		maps.DeleteFunc(p.bySeat, func(_ uint32, s [wire.Places]spell) bool {
			return !slices.ContainsFunc(s[:], func(s spell) bool { return now-s.heard < meet.QuietAfter })
		})
	}
}

// Quiet answers the notifications that ask which of a call's slots have long been silent here.
func (r *Relay) Quiet(now time.Duration, asked []meet.Notification) (all []meet.Quiet) {
	p := &r.probers
	for _, s := range asked {
		if !s.Roll || len(all) == mostQuiet {
			continue
		}
		var seated wire.Mask
		q := meet.Quiet{Seat: s.Seat}
		if seat := r.seats.find(s.Seat); seat != nil {
			seat.mu.Lock()
			for m := seat.seated; m != 0; m &= m - 1 {
				silence, slot := seat.silence(now, first(m), r.config.Offload), first(m).Slot()
				if silence < meet.FreeAfter && seated&slot.Lanes() == 0 {
					holder := binary.BigEndian.Uint64(seat.parties[slot].holder[:])
					q.Heard = append(q.Heard, meet.Silence{Holder: meet.Holder(holder), Ms: silence.Milliseconds()})
					seated |= first(m).Mask()
				}
			}
			seat.mu.Unlock()
		}
		p.mu.Lock()
		p.awake(now)
		for slot, requests := range p.bySeat[s.Seat] {
			if lanes := wire.Slot(slot).Lanes(); requests.quiet(now) && now-p.since >= meet.FreeAfter && seated&lanes == 0 {
				q.Lanes |= lanes
			}
		}
		p.mu.Unlock()
		all = append(all, q)
	}
	return all
}

// HeardSeats lists the calls that have lately been heard here, seated or not.
func (r *Relay) HeardSeats() []uint32 {
	r.probers.mu.Lock()
	defer r.probers.mu.Unlock()
	return slices.Sorted(maps.Keys(r.probers.bySeat))
}
