//go:build linux

package attack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// crowd makes one party of each of so many calls.
func (a *attacker) crowd(calls int) (all []*party) {
	for n, p := range a.parties(calls) {
		if sources := a.target.Sources; len(sources) > 0 { // one address may take only its share
			p.conn.Close()
			p.conn = dialFrom(sources[n%len(sources)], a.target.Addr)
			p.sync()
		}
		all = append(all, p)
	}
	return all
}

// overfill counts admissions from outside, for each priority in turn.
func (a *attacker) overfill() (err error) {
	var seated []*party
	waiting := a.crowd(2 * seats)
	for priority, limit := range []int{newCall: seats - reserve - reserve/5, move: seats - reserve, failover: seats} {
		for _, p := range waiting {
			p.send(p.join(byte(priority)))
		}
		waiting = slices.DeleteFunc(waiting, func(p *party) bool {
			answer := p.receive(patience)
			if len(answer) > 0 && answer[0] == typeAdmit {
				seated = append(seated, p)
				return true
			}
			hinted := len(answer) > 0 && answer[0] == typeRefuse && binary.BigEndian.Uint16(answer[headerSize+cookieSize+1:]) > 0
			err = errors.Join(err, unless(hinted, "a Join got % x", answer))
			return false
		})
		err = errors.Join(err, unless(len(seated) == limit, "priority %d filled %d seats, want %d", priority, len(seated), limit))
	}
	time.Sleep(4 * time.Second)
	for _, p := range seated {
		if notice := p.receive(patience); len(notice) == 0 || notice[0] != typeNotice {
			return errors.Join(err, errors.New("a silent call was not told that it was dropped"))
		}
	}
	return err
}

// hogSeats claims a failover for every seat of an empty relay, from one address.
func (a *attacker) hogSeats() error {
	var seated []*party
	for _, p := range a.parties(seats) {
		if p.admitted(p.join(failover)) {
			seated = append(seated, p)
		}
		for _, p := range seated {
			p.sync() // keeps its seat
		}
	}
	for _, p := range seated {
		p.send(p.leave())
	}
	return unless(len(seated) == seats/4, "one address took %d seats of %d", len(seated), seats)
}

// flips returns a fresh packet for each bit from one byte up to another, with that bit wrong.
func flips(fresh func() []byte, from, to int) (all [][]byte) {
	for bit := 8 * from; bit < 8*to; bit++ {
		b := fresh()
		b[bit/8] ^= 1 << (bit % 8)
		all = append(all, b)
	}
	return all
}

func (a *attacker) forge() (err error) {
	p, q := a.pair()
	size := len(p.media())
	for _, b := range append(flips(p.media, 0, headerSize), flips(p.media, size-8, size)...) {
		err = errors.Join(err, unless(!p.reaches(q, b), "forwarded % x", b[:headerSize]))
	}
	r := a.party(a.newCall(), 0)
	size = len(r.join(failover))
	for _, b := range flips(func() []byte { return r.join(failover) }, size-1-len(r.Ticket), size-1) {
		err = errors.Join(err, unless(!r.admitted(r.seated.sign(b)), "admitted an altered ticket"))
	}
	r.seated = r.pass // as one who saw the ticket go by, and lacks its secret
	p.send(p.pass.sign(p.leave()))
	return errors.Join(err,
		unless(!r.admitted(r.join(failover)), "admitted a ticket without its secret"),
		unless(p.reaches(q, p.media()), "forgeries ended the call"))
}

func (a *attacker) replay() error {
	p, q := a.pair()
	thief, packet, join := q.elsewhere(), p.media(), q.join(failover)
	err := errors.Join(
		unless(p.reaches(q, packet) && !p.reaches(q, packet), "a packet was not forwarded exactly once"),
		unless(!p.elsewhere().reaches(q, p.media()), "forwarded from the wrong address"),
		unless(!thief.admitted(join) && !p.reaches(thief, p.media()), "a copied Join redirected the call"))
	leave := q.leave()
	q.send(leave)
	err = errors.Join(err, unless(!q.admitted(join), "a replayed Join undid a Leave"))
	q.admitted(q.join(failover))
	thief.send(leave)
	thief.sync()
	return errors.Join(err, unless(p.reaches(q, p.media()), "a replayed Leave ended the call"))
}

// replayAfterChurn tests that "freed seats are remembered for as long as their cookies last".
func (a *attacker) replayAfterChurn() error {
	var first *party
	var join []byte
	for _, p := range a.parties(3 * seats) {
		b := p.join(failover)
		if p.admitted(b) && first == nil {
			first, join = p, b
		}
		p.send(p.leave())
	}
	return unless(!first.admitted(join), "a replayed Join took a seat again")
}

func (a *attacker) trespass() error {
	victim, listener := a.pair()
	mine, _ := a.pair()
	err := unless(!mine.reaches(listener, mine.media()), "a packet went to another call")

	posing := *mine
	posing.Seat, posing.counter = victim.Seat, 1<<20
	leave, media, join := posing.leave(), posing.media(), posing.join(failover)
	mine.send(leave)
	err = errors.Join(err,
		unless(!victim.reaches(listener, media), "another call's key was accepted"),
		unless(!mine.admitted(join), "another call's ticket was accepted"))

	posing = *victim
	posing.lane, posing.counter = listener.lane, 1<<20
	victim.send(posing.leave())
	victim.send(victim.seated.sign(victim.packet(typeLeave, 0xfff0)))
	victim.admitted(victim.join(failover))
	return errors.Join(err,
		unless(!victim.admitted(posing.join(failover)), "a ticket was accepted for another slot"),
		unless(victim.reaches(listener, victim.media()), "the other call or party was thrown out"))
}

// reflect joins from a stranger's address, as a spoofer would, with every cookie that a spoofer can have.
func (a *attacker) reflect() (err error) {
	p, q := a.pair()
	stranger := q.elsewhere()
	for _, cookie := range [][]byte{q.cookie, p.cookie, make([]byte, cookieSize), noise(cookieSize)} {
		stranger.cookie = cookie
		err = errors.Join(err, unless(!stranger.admitted(stranger.join(failover)) && !p.reaches(stranger, p.media()), "media went to an unproven address"))
	}
	return err
}

// amplify sends every type at every small size from an unproven address, signed with each of a real party's keys.
func (a *attacker) amplify() (err error) {
	p, _ := a.pair()
	stranger, answered := p.elsewhere(), 0
	topics := append([]byte{8}, make([]byte, 16)...)
	bodies := [][]byte{slices.Concat(p.passBytes(), p.cookie, topics), p.join(failover)[headerSize:], nil}
	for kind := byte(typeMedia); kind <= typeEcho; kind++ {
		for size := 8; size < 64; size++ {
			for i, k := range []key{p.pass, p.seated, {}} {
				b := k.sign(stranger.packet(kind, 0, append(slices.Clone(bodies[i]), make([]byte, 64)...)[:size]))
				stranger.send(b)
				back := len(slices.Concat(stranger.sync()...))
				answered += min(back, 1)
				err = errors.Join(err, unless(back <= len(b), "type %#x: %d bytes drew %d", kind, len(b), back))
			}
		}
	}
	a.remark = fmt.Sprintf("%d were answered", answered)
	return errors.Join(err, a.amplifyByMirror(p.elsewhere()))
}

func (a *attacker) amplifyByMirror(p *party) (err error) {
	p.conn = dial(a.Coordinators[0].Addr)
	sizes := map[uint32]int{}
	for size := range 64 {
		for _, kind := range []byte{typeKnock, typeProbe, typePing, typeSound} {
			b := p.packet(kind, 0, make([]byte, size))
			sizes[p.counter] = len(b)
			p.send(b)
		}
	}
	b := p.receive(patience)
	err = unless(len(b) > 0, "a coordinator answers no Knock")
	for ; len(b) > 0; b = p.receive(200 * time.Millisecond) {
		n := binary.BigEndian.Uint32(b[8:])
		sizes[n] -= len(b)
		err = errors.Join(err, unless(sizes[n] >= 0, "a coordinator answered with more than it got"))
	}
	return err
}

// hog tests the limit of 2,000 packets a second, with its half second of burst.
func (a *attacker) hog() error {
	p, q := a.pair()
	arrived := make(chan int)
	go func() {
		n := 0
		for len(q.receive(500*time.Millisecond)) > 0 {
			n++
		}
		arrived <- n
	}()
	began := time.Now()
	pace(20_000, 2*time.Second, func() { p.send(p.seated.sign(p.packet(typeMedia, 1<<q.lane, noise(200)))) })
	took, n := time.Since(began), <-arrived
	a.remark = fmt.Sprintf("%d were forwarded", n)
	return unless(float64(n) <= 2000*(took.Seconds()+1), "%d were forwarded in %v", n, took)
}

// pace calls f so many times a second, or as often as the machine allows.
func pace(perSecond float64, length time.Duration, f func()) {
	for began, n := time.Now(), 0.0; time.Since(began) < length; n++ {
		if f(); n > perSecond*time.Since(began).Seconds() {
			time.Sleep(time.Millisecond)
		}
	}
}
