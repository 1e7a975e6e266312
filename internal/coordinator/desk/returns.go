package desk

import (
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A stay that has lost its place by silence is told to have left, and may yet wake and take it again. Its
// second join and leave must not pass for repeats of the first, so each desk counts the returns that it has seen.
// Desks may count differently, but each that tells of a return also tells of the leave that ends it.

// mostDropped is for the present parties, and as many that are away.
const mostDropped, droppedSize = 2 * wire.MaxParties, 64

// A dropped is a stay that has been told to have left, though it did not say so.
type dropped struct {
	party   string
	stay    uint64
	returns int
	away    bool
}

func (c *call) droppedAs(party string, stay uint64) *dropped {
	for _, x := range c.dropped {
		if x.party == party && x.stay == stay {
			return x
		}
	}
	return nil
}

func (c *call) returns(party string, stay uint64) int {
	if x := c.droppedAs(party, stay); x != nil {
		return x.returns
	}
	return 0
}

// drop tells that m has left, as far as this desk can see.
func (d *Desk) drop(c *call, m *member) {
	d.tell(c, m, false)
	if x := c.droppedAs(m.party, m.stay); x != nil {
		x.away = true
		return
	}
	if len(c.dropped) >= mostDropped {
		i := max(0, slices.IndexFunc(c.dropped, func(x *dropped) bool {
			return c.find(func(o *member) bool { return o.stay == x.stay && o.party == x.party }) == nil
		}))
		c.dropped = slices.Delete(c.dropped, i, i+1)
	}
	c.dropped = append(c.dropped, &dropped{party: m.party, stay: m.stay, away: true})
}

// arrive tells that m has joined, perhaps once more.
func (d *Desk) arrive(c *call, m *member) {
	if x := c.droppedAs(m.party, m.stay); x != nil && x.away {
		x.returns, x.away = x.returns+1, false
		d.returned[c.id] = true
	}
	d.tell(c, m, true)
}

// Returned lists the calls with a stay that has come back and not left again, in no order.
func (d *Desk) Returned() (calls []string) {
	for id := range d.returned {
		if c := d.board.get(id); c != nil && c.find(func(m *member) bool { return m.left == 0 && c.returns(m.party, m.stay) > 0 }) != nil {
			calls = append(calls, id)
		} else {
			delete(d.returned, id)
		}
	}
	return calls
}
