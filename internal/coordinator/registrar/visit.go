package registrar

import (
	"encoding/binary"
	"fmt"
	"slices"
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

// Seat returns the number that names a call at every relay, until it is next ended.
func (d *Registrar) Seat(call string) uint32 {
	c := d.roster.Call(call)
	if c.Empty() {
		c.Visit = max(c.Visit, d.roster.LastEnding(call))
	}
	return visit{call, c.Visit}.seat(d.config.Secret)
}

// seats returns those at which a call's parties may be. If the roster may have lost some of them, that is in either of its last two visits.
func (d *Registrar) seats(call string) (seats []uint32) {
	visits := []uint32{d.roster.Call(call).Visit}
	if d.roster.Doubts(call) {
		for _, r := range d.roster.Removals(call) {
			if r.Party == "" {
				visits = append(visits, uint32(r.At))
			}
		}
		if last := d.roster.LastEnding(call); last != 0 {
			visits = append(visits, last)
		}
		slices.Sort(visits)
		visits = slices.Compact(visits)
	}
	for _, ended := range visits[max(len(visits)-2, 0):] {
		seats = append(seats, visit{call, ended}.seat(d.config.Secret))
	}
	return seats
}
