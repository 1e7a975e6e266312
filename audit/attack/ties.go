//go:build linux

package attack

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"net"
	"slices"
	"time"
)

// strands is the most connections that docs/protocol.md gives one lane.
const strands = 8

// A framed connection carries one packet in each Read and Write.
type framed struct{ net.Conn }

func (c framed) Write(packet []byte) (int, error) {
	return c.Conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...))
}

func (c framed) Read(b []byte) (int, error) {
	if _, err := io.ReadFull(c.Conn, b[:2]); err != nil {
		return 0, err
	}
	return io.ReadFull(c.Conn, b[:binary.BigEndian.Uint16(b)])
}

func newTie() []byte { return append([]byte{0}, noise(16)...) }

// A knot is the TLS connections of one attack.
type knot struct {
	*attacker
	conns []net.Conn
}

// tied opens a connection to the target that begins with a tie, and reports whether that was echoed.
func (k *knot) tied(tie []byte) (net.Conn, bool) {
	raw, err := tls.Dial("tcp", k.target.Addr, &tls.Config{InsecureSkipVerify: true}) // an attacker need not care who answers
	if err != nil {
		log.Fatal(err)
	}
	p := party{a: k.attacker, conn: framed{raw}}
	k.conns = append(k.conns, raw)
	p.send(tie)
	return p.conn, bytes.Equal(p.receive(patience), tie)
}

// move puts a party on a new lane of one connection, which has not joined.
func (k *knot) move(p *party) (tie []byte) {
	tie = newTie()
	p.conn, _ = k.tied(tie)
	p.sync()
	return tie
}

// widen returns how many more connections a lane is given.
func (k *knot) widen(tie []byte) (n int) {
	for ; n < 2*strands; n++ {
		if _, ok := k.tied(tie); !ok {
			break
		}
	}
	return n
}

func (k *knot) close() {
	for _, c := range k.conns {
		c.Close()
	}
}

// reachesOnly sends media, and reports whether one party got it and no other. Over TLS a Pong may overtake media, so it waits.
func (p *party) reachesOnly(owner *party, others ...*party) bool {
	packet := p.media()
	p.send(packet)
	return sameButForStamp(owner.receive(patience), packet) && !slices.ContainsFunc(others, func(o *party) bool { return o.got(typeMedia) > 0 })
}

// sameButForStamp compares all but the to, seat and mac fields, which a relay writes over.
func sameButForStamp(got, sent []byte) bool {
	kept := func(p []byte) []byte { return slices.Concat(p[:2], p[8:12], p[headerSize:]) }
	return len(got) == len(sent) && bytes.Equal(kept(got), kept(sent))
}

// trespassByTie tries to read a lane without its tie, and to have connections kept without a seat.
func (a *attacker) trespassByTie() (err error) {
	const files = "process_open_fds"
	k, before := &knot{attacker: a}, a.target.Metrics()[files]
	p, q := a.pair()
	tie := k.move(q)
	err = unless(k.widen(tie) == 0, "a lane that had only pinged got more connections")
	join := q.join(failover)
	if !q.admitted(join) || !p.reachesOnly(q) {
		return errors.New("a client written from docs/protocol.md cannot make a call over TLS")
	}
	for _, near := range flips(func() []byte { return slices.Clone(tie) }, 1, len(tie)) {
		thief := *q
		thief.conn, _ = k.tied(near)
		err = errors.Join(err, unless(p.reachesOnly(q, &thief), "a tie that was one bit out took a lane's media"))
	}
	thief := *q
	own := k.move(&thief)
	thief.send(tie) // too late: only a connection's first packet ties it
	thief.send(q.media())
	err = errors.Join(err,
		unless(!thief.admitted(join) && p.reachesOnly(q, &thief), "a copied Join or a second tie redirected the call"),
		unless(k.widen(own) == 0, "a copied Join or packet got a lane more connections"))
	q.reaches(p, q.media())
	n := k.widen(tie)
	err = errors.Join(err, unless(n == strands-1, "a seated lane got %d more connections", n))
	k.close()
	for limit := time.Now().Add(patience); a.target.Metrics()[files] > before+2 && time.Now().Before(limit); {
		time.Sleep(50 * time.Millisecond)
	}
	after := a.target.Metrics()[files]
	return errors.Join(err, unless(after <= before+2, "the relay's files went from %.0f to %.0f", before, after)) // two for our own requests
}

// settle moves a party to a new lane, sends media from there, and returns how many more connections that lane is given.
func (k *knot) settle(p, listener *party) int {
	tie := k.move(p)
	p.admitted(p.join(failover))
	p.reaches(listener, p.media())
	return k.widen(tie)
}

// hogStrands moves a party's four lanes from connection to connection, and widens each. Another call must still be given its own.
func (a *attacker) hogStrands() error {
	k := &knot{attacker: a}
	defer k.close()
	hog, listener := a.pair()
	taken := 0
	for n := range seats {
		hog.lane = byte(n % 4)
		taken += k.settle(hog, listener)
	}
	n := k.settle(a.pair())
	return unless(n == strands-1, "one ticket was given %d connections more, and then another call got %d", taken, n)
}
