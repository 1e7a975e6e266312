package blame

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// silence is far longer than a sender with sound or a picture leaves between packets.
	silence = 150 * time.Millisecond
	// A lost packet does lossHarm, since a few in a hundred are enough to spoil a second.
	lossHarm = 3
	// For elsewhere after a change of path, or a loss on our downlink, what is missing may have been lost there.
	elsewhere = 1500 * time.Millisecond
	stampSpan = wire.StampTick << wire.StampClockBits
)

// A Stream is what a party has seen of one sender's packets.
type Stream struct {
	// Receiver is that party. While it is nil, every cause is unknown.
	Receiver *Party
	signs    signs
	paths    recent[route.Path, path]
	// last is the newest packet that had sound or a picture.
	last struct {
		by      route.Path
		at      time.Duration
		counter uint32
		sent    uint16
		lost    int // by its downlink, in all
	}
	left use
	gaps gaps
	// doubtfulUntil is when a missing packet can next be put down to the sender's uplink.
	doubtfulUntil             time.Duration
	up, down, direct, dropped meter
}

// A path has the last packet that came by it, and the floors of its two legs.
type path struct {
	up, down floor
	downlink downlink
	// sent is by the sender's clock, unwrapped.
	at, sent time.Duration
}

// A use is a path by which nothing came from one time to another.
type use struct {
	by       route.Path
	from, to time.Duration
}

// A Packet is one of Media.
type Packet struct {
	*body.Media
	By      route.Path
	Counter uint32
	Stamp   wire.Stamp
	// TLS says that it came by TLS, and Group that its sender has other receivers.
	TLS, Group bool
}

// Take takes a packet that has just come.
func (s *Stream) Take(now time.Duration, p Packet) {
	k, counted := s.paths.of(p.By), s.Receiver.count(p.By, p.Stamp.Count)
	passed, lost := 1, 0 // on our downlink since this sender's last, of anybody's
	if k.at != 0 && counted.sent >= k.downlink.sent {
		passed, lost = max(counted.sent-k.downlink.sent, 1), counted.lost-k.downlink.lost
	}
	expected := (k.sent + now - k.at).Milliseconds()
	k.at, k.sent, k.downlink = now, time.Duration(expected+int64(int16(p.Sent-uint16(expected))))*time.Millisecond, counted
	stamped := time.Duration(p.Stamp.Clock) * wire.StampTick
	up, down := k.up.over(now, stamped-k.sent, stampSpan), s.Receiver.outside(now, k.down.over(now, now-stamped, stampSpan))

	carries := p.Tail != body.Padding || len(p.Audio) > 0
	if moved := carries && p.By != s.last.by; moved || lost != 0 || p.TLS { // a relay drops what a connection has no room for
		s.doubtfulUntil = now + elsewhere
	}
	missing := s.gaps.before(p)
	if now < s.doubtfulUntil {
		missing = 0
	}
	switch inUse := p.By.Near == s.last.by.Near && p.By.Far == s.last.by.Far; {
	case !carries && !inUse: // it probes a spare network
	case p.By.Relay == "":
		s.direct.take(&s.signs, unsplit, now-down, now, passed, harmOf(down)+lossHarm*float64(lost))
	default:
		s.down.take(&s.signs, ourDownlink, now-down, now, passed, harmOf(down)*float64(passed-lost)+lossHarm*float64(lost))
		s.up.take(&s.signs, theirUplink, now-down-up, now, 1+max(missing, 0), harmOf(up)+lossHarm*float64(missing))
	}
	if carries && p.Counter > s.last.counter {
		if s.endSilence(now, p, counted.lost-s.last.lost); p.By.Relay != s.last.by.Relay {
			s.left = use{s.last.by, s.last.at, now}
		}
		s.last.by, s.last.at, s.last.counter, s.last.sent, s.last.lost = p.By, now, p.Counter, p.Sent, counted.lost
	}
}

// endSilence says where the silence was that a packet ends, if any, given how many our downlink lost meanwhile.
func (s *Stream) endSilence(now time.Duration, p Packet, lost int) {
	gap, sent := now-s.last.at, p.Counter-s.last.counter-1
	if unsent := time.Duration(p.Sent-s.last.sent) * time.Millisecond; s.last.at == 0 || min(gap, unsent) <= silence {
		return
	}
	where := theirUplink
	switch was := s.last.by; {
	case p.By != was && s.Receiver.deaf(s.last.at, now), p.By.Near != was.Near:
		where = ourDownlink
	case p.By.Far != was.Far:
	case time.Duration(sent)*silence < gap:
		where = theyFellSilent
	case was.Relay == "":
		where = unsplit
	case p.By.Relay != was.Relay: // another relay's count says nothing of it
		return
	case 4*int64(lost) > int64(sent):
		where = ourDownlink
	}
	s.signs.add(where, s.last.at, now, 1)
}

// WatchRelays asks how the relay in use is, and one that has just been left: a call moves before it has proof.
func (s *Stream) WatchRelays(now time.Duration, r *route.Router) {
	for _, u := range [...]use{{s.last.by, s.last.at, now}, s.left} {
		if u.by.Relay == "" || now-u.to > fleeing {
			continue
		}
		if down, fled := r.Failed(u.by.Relay); down || fled {
			s.Receiver.relayFailed(u.by, u.from, u.to, down)
		}
	}
}

// Unread says that a frame was due all through a time, and the application did not read it.
func (s *Stream) Unread(from, to time.Duration) { s.signs.add(weDropped, from, to, 1) }

// Confirmed takes the application's word on why it did not play a frame that it was handed in time, if it did not.
// One that it cannot decode says nothing of its processor.
func (s *Stream) Confirmed(handed, now time.Duration, lost string) {
	harm := 1.0
	if lost == "" || lost == event.Undecodable {
		harm = 0
	}
	s.dropped.take(&s.signs, weDropped, handed, now, 1, harm)
}
