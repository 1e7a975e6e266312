// Package sounding tells a link that is long from a short one behind somebody's standing queue, which round trips
// cannot. A party tests its own link against a coordinator's mirror, while it waits for its Welcome.
//
// It sends a train of large packets each way in each of several rounds, rests before and after them, and times
// small packets throughout. A direction with no queue takes every train whole, and is soon as quick as ever. A queue can do
// no such thing. If it is full, it cuts the trains. If it is not, it is longer by each train, unless it drains that much
// in a round; and then it goes on draining in the last rest, and so is quicker there than before. See journal/long-links.md.
//
// What a sounding learns is for the deadline, never for the plan.
package sounding

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

const (
	// A sounding rests for one round, sends trains in loadedRounds, and rests for two.
	loadedRounds = 6
	rounds       = 1 + loadedRounds + 2
	// Each round has so many steps. The first sends any train, and each of the others a small packet.
	steps = 12
	// A round is roundTrains times as long as the slower train takes, so the link is idle for most of it. It is
	// firstRound until that is known. At leastRound, a sounding ends before a call over a satellite can begin.
	roundTrains            = 2.5
	firstRound, leastRound = 200 * time.Millisecond, 140 * time.Millisecond
	longestRound           = 2 * time.Second
	// A later sounding leaves more room, as the call may have begun. Its trains last longer, in case the link jitters.
	laterRoundTrains = 4
	laterTrain       = 50 * time.Millisecond
	// lastEcho is how much longer than the latest the last echo is waited for.
	lastEcho = 30 * time.Millisecond
)

// A Sounding is one test of one link.
type Sounding struct {
	cookie wire.Cookie
	// first is the counter of the first request.
	first    uint32
	requests []request
	trains   [Directions][rounds]train

	// These are what an earlier sounding has taught: its packet times, and whether its trains were cut.
	before      [Directions]time.Duration
	cramped     [Directions]bool
	roundTrains float64
	leastTrain  time.Duration

	step          int
	due, interval time.Duration
	floor, latest time.Duration // the quickest and the last round trip of a small packet, or 0
}

const asksForTrain = -1

// A request is a Sound that was sent. Its place is 0 unless it was in a train, and asksForTrain if it was to bring one down.
type request struct {
	round, place int
	sent, took   time.Duration
	legs         [Directions]time.Duration
}

// New begins a sounding with a mirror's cookie. The first counter must be hard to guess, since an echo has no MAC.
// Earlier is the link's last sounding, if it has had one.
func New(now time.Duration, cookie wire.Cookie, first uint32, earlier *Sounding) *Sounding {
	s := &Sounding{cookie: cookie, first: first, due: now, roundTrains: roundTrains}
	if earlier != nil {
		s.before = [...]time.Duration{earlier.packetTime(Up), earlier.packetTime(Down)}
		s.cramped = [...]bool{earlier.cut(Up), earlier.cut(Down)}
		s.roundTrains, s.leastTrain = laterRoundTrains, laterTrain
	}
	return s
}

// Poll passes what is due to send, and returns when to poll again, or that the sounding is over.
func (s *Sounding) Poll(now time.Duration, send func(packet []byte)) (next time.Duration, over bool) {
	if now < s.due || s.step == rounds*steps {
		return s.due, now >= s.due
	}
	round := s.step / steps
	if s.step%steps != 0 {
		send(s.ask(request{round: round, sent: now}, 0))
	} else if s.interval = s.roundLength() / steps; loaded(round) {
		s.sendTrains(now, round, send)
	}
	if s.step, s.due = s.step+1, now+s.interval; s.step == rounds*steps {
		s.due = now + max(s.latest, s.interval) + lastEcho
	}
	return s.due, false
}

func loaded(round int) bool { return 1 <= round && round <= loadedRounds }

func (s *Sounding) roundLength() time.Duration {
	slower := max(s.packetTime(Up)*time.Duration(s.trainLength(Up)), s.packetTime(Down)*time.Duration(s.trainLength(Down)))
	if slower == 0 {
		return firstRound
	}
	return min(max(time.Duration(s.roundTrains*float64(slower)), leastRound), longestRound)
}

// sendTrains asks for one down, in a packet that is small enough to pass a jam, and sends one up.
func (s *Sounding) sendTrains(now time.Duration, round int, send func([]byte)) {
	s.trains[Up][round], s.trains[Down][round] = train{length: s.trainLength(Up), asked: true}, train{length: s.trainLength(Down)}
	send(s.ask(request{round: round, place: asksForTrain, sent: now}, s.trains[Down][round].length))
	for i := range s.trains[Up][round].length {
		send(wire.InTrain(s.ask(request{round: round, place: i + 1, sent: now}, 0), i+1))
	}
}

func (s *Sounding) ask(q request, train int) []byte {
	h := wire.Header{Counter: s.first + uint32(len(s.requests))}
	s.requests = append(s.requests, q)
	return wire.AppendControl(nil, h, wire.Sound{Cookie: s.cookie, Train: uint8(train)})
}

// Echoed takes an answer, and reports whether it was to a request of this sounding.
func (s *Sounding) Echoed(now time.Duration, counter uint32, e wire.Echo) bool {
	if counter-s.first >= uint32(len(s.requests)) {
		return false
	}
	s.cookie = e.Cookie // our address may have changed
	switch q := &s.requests[counter-s.first]; {
	case e.Place > 0:
		s.trains[Down][q.round].arrived(int(e.Place), now)
	case q.place > 0:
		s.trains[Up][q.round].arrived(q.place, e.Cookie.Clock)
	case q.place == asksForTrain:
		s.trains[Down][q.round].asked = true
	case q.took == 0:
		q.legs, s.latest = legs(q.sent, now, e), now-q.sent
		if q.took = max(now-q.sent, 1); s.floor == 0 || q.took < s.floor {
			s.floor = q.took
		}
	}
	return true
}

// Floor returns the quickest round trip so far, or 0.
func (s *Sounding) Floor() time.Duration { return s.floor }

// Deserted reports, of a sounding that is over, whether the mirror had stopped answering.
func (s *Sounding) Deserted() bool {
	return !slices.ContainsFunc(s.requests, func(q request) bool { return q.round == rounds-1 && q.took != 0 })
}
