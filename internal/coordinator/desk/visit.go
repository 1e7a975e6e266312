package desk

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// A visit is one use of a call's name, from one ending of the call to the next. It has a seat and a key
// of its own, so the tickets and the key that an earlier visit's parties have kept are of no use in it.
type visit struct {
	call string
	// ended is when an operator had last ended the call, in seconds, or 0.
	ended uint32
}

func (v visit) derive(secret []byte, purpose string) []byte {
	if v.ended != 0 {
		purpose = fmt.Sprint(purpose, " after ", v.ended)
	}
	return derive(secret, purpose, v.call)
}

func (v visit) seat(secret []byte) uint32 { return binary.BigEndian.Uint32(v.derive(secret, "seat")) }

// visit returns a call's latest.
func (d *Desk) visit(call string) visit {
	v := visit{call: call}
	if c := d.board.get(call); c != nil {
		v.ended = c.ended
	}
	for _, r := range d.removals[call] {
		if r.Party == "" {
			v.ended = max(v.ended, uint32(r.At))
		}
	}
	return v
}

// catchUp offers the latest visit to the members that a desk put in an earlier one, because it had yet to hear of an ending.
// One that is talking would not move.
func (d *Desk) catchUp(now time.Duration, c *call) {
	for _, m := range c.slots {
		if m != nil && m.ended < c.ended && !m.inTouch && !m.leaving && m.left == 0 && !m.recalled() {
			d.summon(now, c.id, c.ended, unseatedFor)
			m.ended, m.taken = c.ended, false
			m.note.Where, m.note.Sealed, m.note.Version = nil, nil, 0
			c.wake(m)
		}
	}
}

// seats returns those at which a call's parties may be. After a removal that is also in any visit that has only just been ended.
func (d *Desk) seats(now time.Duration, call string, removal bool) (seats []uint32) {
	add := func(ended uint32) {
		if seat := (visit{call, ended}).seat(d.config.Secret); !slices.Contains(seats, seat) {
			seats = append(seats, seat)
		}
	}
	add(d.visit(call).ended)
	if c := d.board.get(call); c != nil {
		for _, m := range c.slots {
			if m != nil && m.left == 0 {
				add(m.ended)
			}
		}
	}
	if !removal {
		return seats
	}
	var before uint32
	for _, r := range d.removals[call] {
		if r.Party == "" && seconds(now)-r.At < seconds(recentRemoval) {
			add(uint32(r.At))
		} else if r.Party == "" {
			before = max(before, uint32(r.At))
		}
	}
	add(before)
	return seats
}
