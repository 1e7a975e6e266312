package registrar

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A stay that has lost its place can talk on to those that it met, and need never ask for another. So their Hellos are
// held against the roster: whoever they hear is given a place again if it may have one, and otherwise they stop talking to it.

// heardWithin is less than the silence for which a place is lost, so a peer that was heard so lately has been heard since.
const heardWithin = meet.FreeAfter - roster.RollTime

// Packets may also have waited on their way to a party that wakes. So it must hear a peer twice, heardTwice apart.
const heardTwice = 2 * time.Second

// A rumour is when a member first said that it had heard a stay, since that lost a place.
type rumour struct {
	by        meet.Holder
	place, at time.Duration
}

// confirms reports whether a rumour bears out an earlier one. It keeps one that is new.
func (c *call) confirms(r rumour) bool {
	if i := slices.IndexFunc(c.rumours, func(o rumour) bool { return o.by == r.by && o.place == r.place }); i >= 0 {
		return r.at >= c.rumours[i].at+heardTwice
	}
	c.rumours = append(slices.Delete(c.rumours, 0, max(len(c.rumours)+1-mostFormer, 0)), r)
	return false
}

// hidden returns the peers of a Hello whose devices have no place.
func (d *Registrar) hidden(call string, h meet.Hello) (peers []meet.Silence) {
	c := d.roster.Call(call)
	for _, p := range h.Peers {
		if p.Holder != 0 && c.Find(func(m *roster.Member) bool { return m.Holder == p.Holder }) == nil {
			peers = append(peers, p)
		}
	}
	return peers
}

// relist returns the Joins that a member's hidden peers would have asked for themselves, if it hears them. None takes a name from another device.
func (d *Registrar) relist(now time.Duration, c *call, by *member, h meet.Hello) (joins []roster.Entry) {
	call := c.id
	if by.left != 0 || h.Note.Version < by.said {
		return nil
	}
	for _, p := range d.hidden(call, h) {
		z := d.roster.Sleeper(call, p)
		if heard := p.Live && p.Ms < heardWithin.Milliseconds(); !heard || z == nil {
			continue
		} else if d.roster.Call(call).Named(z.Party) != nil || d.roster.Void(call, z.Badge) != "" {
			continue
		} else if !c.confirms(rumour{by.Holder, z.Version, now - time.Duration(max(p.Ms, 0))*time.Millisecond}) {
			d.notify(now, call, uint32(now/time.Second), notesFor)
			continue
		}
		j := &roster.Join{Call: call, Badge: z.Badge, Number: z.Number, Shown: &z.Place, Returns: z.Returns + 1, KnowsExtra: z.KnowsExtra}
		j.Returns = d.roster.NextReturns(j)
		joins = append(joins, roster.Entry{Join: j})
	}
	return joins
}

// placeless returns the grants of the hidden peers that this roster has seen begin, and those of them that it cannot bring back.
func (d *Registrar) placeless(call string, h meet.Hello) (all, forgotten []meet.Version) {
	for _, p := range d.hidden(call, h) {
		if granted := time.Duration(p.Granted); granted <= d.roster.Founded || granted > d.roster.Call(call).Version {
			continue
		}
		if all = append(all, p.Granted); d.roster.Sleeper(call, p) == nil {
			forgotten = append(forgotten, p.Granted)
		}
	}
	return all, forgotten
}
