//go:build linux

package attack

import (
	"errors"
	"slices"
)

// listen is a Join that takes no seat, and leaves an address for when another party takes one.
func (p *party) listen() []byte {
	return p.joinWith(2*failover + 1)
}

// eavesdrop tries each way of leaving an address at which a call should not be heard.
func (a *attacker) eavesdrop() (err error) {
	// hears lets a call's second party, q, or somebody else prepare an ear, and then has the first speak.
	hears := func(prepare func(q *party) (ear *party)) bool {
		call := a.newCall()
		p := a.party(call, 0)
		ear := prepare(a.party(call, 1))
		ear.sync()
		defer func() { p.send(p.leave()) }()
		return p.admitted(p.join(failover)) && p.reaches(ear, p.media())
	}
	if !hears(func(q *party) *party { q.send(q.listen()); return q }) {
		return errors.New("an honest listener hears nothing")
	}
	for name, prepare := range map[string]func(*party) *party{
		"a copy from another address": func(q *party) *party {
			thief, b := q.elsewhere(), q.listen()
			q.send(b)
			thief.send(b)
			return thief
		},
		"an address that was not proven": func(q *party) *party {
			stranger := q.elsewhere()
			for _, stranger.cookie = range [][]byte{q.cookie, make([]byte, cookieSize), noise(cookieSize)} {
				stranger.send(stranger.listen())
			}
			return stranger
		},
		"a ticket without its secret": func(q *party) *party {
			q.send(q.pass.sign(q.listen()))
			return q
		},
		"another call's ticket": func(q *party) *party {
			mine := a.party(a.newCall(), 1)
			posing := *mine
			posing.Seat = q.Seat
			mine.send(posing.listen())
			return mine
		},
		"a ticket for another slot": func(q *party) *party {
			posing := *q
			posing.lane += 4
			q.send(posing.listen())
			return q
		},
	} {
		err = errors.Join(err, unless(!hears(prepare), "%s was let listen", name))
	}
	return err
}

// replayListen copies a listener's Join, and sends it again once that party has left the call.
func (a *attacker) replayListen() error {
	call := a.newCall()
	p, q := a.party(call, 0), a.party(call, 1)
	copied := q.listen()
	q.send(slices.Clone(copied))
	if !q.admitted(q.join(failover)) || !p.admitted(p.join(failover)) {
		return errors.New("the call did not start")
	}
	q.send(q.leave())
	q.sync()
	err := unless(!p.reaches(q, p.media()), "a party that left is still sent media")
	q.send(copied)
	q.sync()
	return errors.Join(err, unless(!p.reaches(q, p.media()), "a replayed listener's Join undid a Leave"))
}

// listenForSeats leaves more addresses than there are seats, and then wants one for a new call.
func (a *attacker) listenForSeats() error {
	for _, p := range a.parties(seats) {
		if p.admitted(p.listen()) {
			return errors.New("a listener was admitted")
		}
	}
	p := a.party(a.newCall(), 0)
	defer func() { p.send(p.leave()) }()
	return unless(p.admitted(p.join(newCall)), "listeners kept a new call out")
}
