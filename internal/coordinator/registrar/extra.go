package registrar

import (
	"errors"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
)

// ErrNoRelayForExtra is why a party that sends no picture waits, in a fleet that has yet to be upgraded.
var ErrNoRelayForExtra = errors.New("no relay can seat a party with no picture: upgrade the relays")

func knowsExtra(h meet.Hello) bool { return h.Features.Has(feature.ExtraPlaces) }

// wantExtra has the leader open extra places and takeovers, if a Hello has a use for them.
func (d *Registrar) wantExtra(now time.Duration, who Caller, h meet.Hello) {
	if !d.witness.WantsExtra && (knowsExtra(h) || who.TakesOver) {
		d.witness.WantsExtra, d.wantedExtra = true, now
	}
}

// misfits reports that a newcomer's token is for an extra place, which its release cannot take.
func misfits(who Caller, h meet.Hello) bool {
	newcomer := h.Place == nil && !h.Left
	return newcomer && who.Profile.NoPicture && !knowsExtra(h)
}

// defersExtra says why a caller cannot yet be given an extra place, if it wants one.
func (d *Registrar) defersExtra(now time.Duration, who Caller) error {
	if !who.Profile.NoPicture {
		return nil
	} else if !d.roster.TakesExtra(who.Call) {
		return roster.ErrNoExtraYet
	} else if _, some := d.Outlook(now, "", who.Regions).Offering(feature.ExtraPlaces); !some {
		return ErrNoRelayForExtra
	}
	return nil
}

// outlookOf has the relays that can seat all of a call's parties.
func (d *Registrar) outlookOf(now time.Duration, who Caller, c *call) *table.Outlook {
	all := d.Outlook(now, c.region(), who.Regions)
	if c.find(func(m *member) bool { return m.Slot.Extra() && m.left == 0 }) == nil {
		return all
	} else if able, some := all.Offering(feature.ExtraPlaces); some {
		return able
	}
	return all
}
