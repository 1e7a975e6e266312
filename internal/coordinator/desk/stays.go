package desk

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// If both ends of a stream crash, no ledger is left to miss them by. So a call remembers its last stays, whatever
// becomes of their slots, and each party's report names them. The call does not reconcile until they all have reports.

// mostStays is the present parties, and as many before them. A sighting is sightingSize bytes.
const mostStays, sightingSize = 2 * wire.MaxParties, 16

// A sighting is the last Hello of a stay that took a place.
type sighting struct {
	stay uint64
	at   time.Duration
}

func (c *call) remember(at time.Duration, stay uint64) {
	c.stays = slices.DeleteFunc(c.stays, func(s sighting) bool { return s.stay == stay })
	c.stays = append(slices.Delete(c.stays, 0, max(len(c.stays)+1-mostStays, 0)), sighting{stay, at})
}

// unheard names the stays that did not write one of some notes. It leaves out those whose reports may have expired.
func (c *call) unheard(now time.Duration, notes []meet.Note) (stays []string) {
	for _, s := range c.stays {
		if now-s.at <= noteLife && !slices.ContainsFunc(notes, func(n meet.Note) bool { return n.Stay == s.stay }) {
			stays = append(stays, report.StayName(s.stay))
		}
	}
	return stays
}

// A dialled is a stay and its device, which the other parties cannot speak for. It is as big as a sighting.
type dialled struct {
	stay   uint64
	holder meet.Holder
}

// withdrew notes a withdrawal, and reports whether a Hello that shows no place is that or was overtaken by one.
func (c *call) withdrew(who Caller, h meet.Hello) bool {
	stay := dialled{h.Stay, meet.HolderOf(who.Party, h.Device)}
	known := slices.Contains(c.withdrawn, stay)
	if h.Left && !known {
		c.withdrawn = append(slices.Delete(c.withdrawn, 0, max(len(c.withdrawn)+1-mostStays, 0)), stay)
	}
	return known || h.Left
}
