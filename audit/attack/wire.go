//go:build linux

package attack

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"log"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/dchest/siphash"
)

// All of this file is written from docs/protocol.md.

const (
	typeMedia      = 0x80
	typeKnock      = 0x90
	typeKnockReply = 0x91
	typeProbe      = 0x92
	typePing       = 0x94
	typePong       = 0x95
	typeJoin       = 0x96
	typeAdmit      = 0x97
	typeRefuse     = 0x98
	typeLeave      = 0x99
	typeNotice     = 0x9a
	typeSound      = 0x9b // these two were once a mirror's, and must now draw nothing
	typeEcho       = 0x9c

	headerSize, cookieSize, knockSize = 16, 10, 45
	newCall, move, failover           = 0, 1, 2
)

// patience is how long an answer that must come is awaited.
const patience = 3 * time.Second

type key [2]uint64

const secretSize = 512

// pairKey is what a party shares with one relay.
func pairKey(secret []byte, relay string) []byte {
	var parts, words []byte
	for hash := sha256.Sum256([]byte(relay)); len(parts) < 12; hash = sha256.Sum256(hash[:]) {
		for _, b := range hash {
			if b %= 64; len(parts) < 12 && !slices.Contains(parts, b) {
				parts, words = append(parts, b), append(words, secret[8*int(b):][:8]...)
			}
		}
	}
	sum := sha256.Sum256(words)
	return sum[:16]
}

func (k key) derive(message ...byte) key {
	a, b := siphash.Hash128(k[0], k[1], message)
	return key{a, b}
}

func seatKey(secret []byte, relay string) key {
	k := pairKey(secret, relay)
	return key{binary.LittleEndian.Uint64(k), binary.LittleEndian.Uint64(k[8:])}.derive(binary.BigEndian.AppendUint64([]byte{2}, run)...)
}

func (p *party) passBytes() []byte {
	sum := sha256.Sum256(p.Ticket)
	return binary.BigEndian.AppendUint64(slices.Concat(p.Ticket[:5], sum[:8]), run)
}

func (k key) sign(p []byte) []byte {
	covered := slices.Concat(p[:12], p[headerSize:])
	if p[0] < typeKnock {
		covered = slices.Concat(p[:12], binary.BigEndian.AppendUint16(nil, uint16(len(p))), p[len(p)-8:])
	}
	binary.BigEndian.PutUint32(p[12:], uint32(siphash.Hash(k[0], k[1], covered)))
	return p
}

// A party is one slot of one call, speaking to the target from one socket.
type party struct {
	Seat           uint32
	Ticket, Secret []byte

	a            *attacker
	conn         net.Conn
	lane         byte
	counter      uint32
	cookie       []byte
	pass, seated key
}

const run = 7

func dial(addr string) *net.UDPConn { return dialFrom(nil, addr) }

func dialFrom(source net.IP, addr string) *net.UDPConn {
	c, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: source}}).Dial("udp", addr)
	if err != nil {
		log.Fatal(err)
	}
	return c.(*net.UDPConn)
}

func (a *attacker) newCall() string {
	a.calls++
	return fmt.Sprint("attack-", a.calls)
}

// party gets a ticket from a coordinator, and a cookie from the target.
func (a *attacker) party(call string, slot int) *party {
	p := a.ticketed(call, slot)
	p.sync()
	return p
}

// parties yields one party of each of so many new calls. Their tickets are fetched side by side,
// since a Hello waits for the store, and some hundreds in turn take longer than a seat is kept.
func (a *attacker) parties(calls int) iter.Seq2[int, *party] {
	all := make([]*party, calls)
	for some := range slices.Chunk(all, 25) {
		var asking sync.WaitGroup
		for i := range some {
			call := a.newCall()
			asking.Go(func() { some[i] = a.ticketed(call, 0) })
		}
		asking.Wait()
	}
	return func(yield func(int, *party) bool) {
		for n, p := range all {
			if p.sync(); !yield(n, p) {
				return
			}
		}
	}
}

func (a *attacker) ticketed(call string, slot int) *party {
	p := &party{a: a, conn: dial(a.target.Addr), lane: byte(4 * slot)}
	for tries := 0; len(p.Secret) != secretSize; tries++ {
		status, welcome := a.Ask(0, "POST", "/v1/hello", a.Token(call, fmt.Sprint("x", slot), time.Hour), fmt.Appendf(nil, `{"protocol":2,"prefer":%d}`, slot))
		var answer struct{ Pending bool }
		json.Unmarshal(welcome, &answer)
		askAgain := answer.Pending && tries < 3
		if json.Unmarshal(welcome, p); len(p.Secret) != secretSize && !askAgain {
			log.Fatalf("hello: %d %s", status, welcome)
		}
	}
	p.seated = seatKey(p.Secret, a.target.Name)
	p.pass = p.seated.derive(1)
	return p
}

// elsewhere is the same party at another address, which it has not proved.
func (p party) elsewhere() *party {
	p.conn = dial(p.a.target.Addr)
	return &p
}

func (p *party) packet(kind byte, to uint16, body ...[]byte) []byte {
	p.counter++
	b := binary.BigEndian.AppendUint16([]byte{kind, p.lane}, to)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, p.Seat), p.counter)
	return append(append(b, 0, 0, 0, 0), slices.Concat(body...)...)
}

func (p *party) media() []byte { return p.seated.sign(p.packet(typeMedia, 0xffff, noise(200))) }
func (p *party) leave() []byte { return p.seated.sign(p.packet(typeLeave, 0)) }

func (p *party) join(priority byte) []byte { return p.joinWith(2 * priority) }

func (p *party) joinWith(terms byte) []byte {
	const protocol = 2
	runAndLength := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, run), uint16(len(p.Ticket)))
	return p.seated.sign(p.packet(typeJoin, 0, []byte{protocol}, p.cookie, runAndLength, p.Ticket, []byte{terms}))
}

func (p *party) send(packet []byte) {
	p.a.sent++
	p.conn.Write(packet)
}

func (p *party) receive(wait time.Duration) []byte {
	b := make([]byte, 2048)
	p.conn.SetReadDeadline(time.Now().Add(wait))
	n, _ := p.conn.Read(b)
	return b[:n]
}

// sync pings the relay, and returns all that came before the Pong. A relay keeps
// one socket's packets in order, so this shows that nothing came without waiting for it.
func (p *party) sync() (before [][]byte) {
	p.conn.Write(p.pass.sign(p.packet(typePing, 0, p.passBytes())))
	for {
		b := p.receive(patience)
		if len(b) == 0 {
			log.Fatal("the relay did not answer a Ping")
		}
		if b[0] == typePong && binary.BigEndian.Uint32(b[8:]) == p.counter {
			p.cookie = b[headerSize : headerSize+cookieSize]
			return before
		}
		before = append(before, b)
	}
}

// got counts the packets of one type that have come.
func (p *party) got(kind byte) int {
	return len(slices.DeleteFunc(p.sync(), func(b []byte) bool { return b[0] != kind }))
}

// admitted sends a Join, and reports whether it got an Admit.
func (p *party) admitted(join []byte) bool {
	p.send(join)
	return p.got(typeAdmit) > 0
}

// reaches sends a packet, and reports whether the relay copied it to another party.
func (p *party) reaches(other *party, packet []byte) bool {
	p.send(packet)
	p.sync()
	return other.got(typeMedia) > 0
}

// pair seats a call of two, and shows that it works. Otherwise every attack would seem to fail.
func (a *attacker) pair() (p, q *party) {
	call := a.newCall()
	p, q = a.party(call, 0), a.party(call, 1)
	if !p.admitted(p.join(failover)) || !q.admitted(q.join(failover)) || !p.reaches(q, p.media()) {
		log.Fatal("a client written from docs/protocol.md cannot make a call")
	}
	return p, q
}

func noise(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}
