package desk

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A roll counts silence from when it begins, unless the relays know that the silence is older. That takes all of them:
// the one that does not answer may be the one that heard the party, up to when its next report was due.

// A hush is what the relays have lately said of a call whose roll is being called.
type hush struct {
	call    string
	byRelay map[string]quiet
}

type quiet struct {
	lanes wire.Mask
	at    time.Duration
}

// Quiet takes a relay's answers to the summonses for a roll, with each of its reports.
func (d *Desk) Quiet(now time.Duration, relay string, all []meet.Quiet) {
	d.reported[relay] = now
	for _, q := range all {
		h, asked := d.hushes[q.Seat]
		c := d.board.get(h.call)
		if !asked || c == nil {
			continue
		}
		h.byRelay[relay] = quiet{q.Lanes, now}
		lanes := q.Lanes
		for id, at := range d.reported {
			if now-at > meet.FreeAfter+table.ReportEvery {
				delete(d.reported, id)
			} else if said := h.byRelay[id]; now-said.at > 2*table.ReportEvery {
				lanes = 0
			} else {
				lanes &= said.lanes
			}
		}
		for _, m := range c.slots {
			if m != nil && lanes&m.slot.Lanes() != 0 && (visit{c.id, m.ended}).seat(d.config.Secret) == q.Seat {
				m.quiet = now
			}
		}
	}
}

// askRelays marks the summonses of the calls in which somebody waits for a roll.
func (d *Desk) askRelays(all []meet.Summons) {
	waiting := map[uint32]string{}
	for key, s := range d.summoned {
		if c := d.board.get(key.call); key.lasts == rollCallFor && c != nil && slices.ContainsFunc(c.rolls, func(r *roll) bool { return r.waits }) {
			for _, seat := range s.seats {
				waiting[seat] = c.id
			}
		}
	}
	maps.DeleteFunc(d.hushes, func(seat uint32, _ hush) bool { return waiting[seat] == "" })
	for i, s := range all {
		if call := waiting[s.Seat]; call != "" {
			if _, again := d.hushes[s.Seat]; !again {
				d.hushes[s.Seat] = hush{call, map[string]quiet{}}
			}
			all[i].Roll = true
			delete(waiting, s.Seat)
		}
	}
}
