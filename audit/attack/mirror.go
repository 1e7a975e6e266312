package attack

import (
	"errors"
	"fmt"
	"log"
	"net"
	"slices"
	"time"
)

// From docs/protocol.md: the longest train, and the packets of trains that one address may get in a second.
const longestTrain, trainsToOne = 24, 1000

// A sounder speaks to a coordinator's mirror, which asks for no ticket.
type sounder struct{ party }

// sounder has the cookie for a new port of 127.0.0.host.
func (a *attacker) sounder(coordinator int, host byte) *sounder {
	conn, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("udp", a.Stores[coordinator].Addr())
	if err != nil {
		log.Fatal(err)
	}
	s := &sounder{party{a: a, conn: conn}}
	s.drew(nil)
	return s
}

func (s *sounder) sound(cookie []byte, train byte) []byte {
	return s.packet(typeSound, 0, cookie, []byte{train})
}

// drew sends a packet and then a Knock, and returns all that came before the Knock's answer.
func (s *sounder) drew(packet []byte) (answers [][]byte) {
	s.send(packet)
	s.conn.Write(s.packet(typeKnock, 0, make([]byte, knockSize-headerSize)))
	for {
		b := s.receive(patience)
		if len(b) == 0 {
			log.Fatal("a coordinator answers no Knock")
		}
		if b[0] == typeKnockReply {
			s.cookie = b[headerSize : headerSize+cookieSize]
			return answers
		}
		answers = append(answers, b)
	}
}

// reflectTrains asks for trains with every cookie that a spoofer can have, short of the victim's own.
func (a *attacker) reflectTrains() (err error) {
	victim := a.sounder(0, 2)
	if n := len(victim.drew(victim.sound(victim.cookie, longestTrain))); n != 1+longestTrain {
		return fmt.Errorf("an honest Sound drew %d Echoes", n)
	}
	cookies := append(flips(func() []byte { return slices.Clone(victim.cookie) }, 0, cookieSize),
		a.sounder(0, 2).cookie, a.sounder(0, 3).cookie, a.party(a.newCall(), 0).cookie, make([]byte, cookieSize), noise(cookieSize))
	for _, cookie := range cookies {
		b := victim.sound(cookie, longestTrain)
		back := len(slices.Concat(victim.drew(b)...))
		err = errors.Join(err, unless(back <= len(b), "%d bytes drew %d", len(b), back))
	}
	return errors.Join(err,
		unless(len(victim.drew(victim.sound(victim.cookie, longestTrain+1))) <= 1, "a train was longer than the longest"),
		unless(len(victim.drew(victim.packet(typeEcho, 0, victim.cookie, []byte{0}))) == 0, "an Echo was answered, so two mirrors could be set on each other"))
}

// hogTrains repeats one Sound, as anybody who saw it could. That address must get only its share, and another its train.
func (a *attacker) hogTrains() error {
	hog, other := a.sounder(0, 4), a.sounder(0, 5)
	request, packets, bytes, began := hog.sound(hog.cookie, longestTrain), 0, 0, time.Now()
	pace(1000, time.Second, func() {
		if answers := hog.drew(request); len(answers) > 1 {
			packets, bytes = packets+len(answers)-1, bytes+len(slices.Concat(answers[1:]...))
		}
	})
	const burst = 100 * time.Millisecond
	most := int((time.Since(began)+burst).Seconds()*trainsToOne) + longestTrain
	a.remark = fmt.Sprintf("copies of one Sound drew %d kB", bytes/1000)
	return errors.Join(
		unless(packets <= most, "one address was sent %d packets of trains, over %d", packets, most),
		unless(len(other.drew(other.sound(other.cookie, longestTrain))) == 1+longestTrain, "another address then got no train"))
}
