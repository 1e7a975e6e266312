package endpoint

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/channel"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/protocol/meet"
)

const (
	// MaxMessage is the longest message, in bytes.
	MaxMessage = channel.MaxRecord - 1
	// maxBacklog is how far behind a party may fall before Send refuses: about seventy round trips' worth.
	maxBacklog = 64 << 10
	// A party that takes less than maxBacklog in stuckAfter no longer holds up the others'. Up to maxKept wait for it, and it misses the rest.
	// A slow listener asks for that much at a time.
	stuckAfter, maxKept = time.Minute, 1 << 20
	// stalledAfter is how long a hang-up waits for a party to take its next message.
	stalledAfter = 5 * time.Second
	// mostMailboxes is twice the parties that can be seated or unseated at once.
	mostMailboxes = 16
	// mostBookmarks, of under 100 bytes each, outlast their mailboxes.
	mostBookmarks = 4096
	// mostQueued keeps a channel's segments full, and yet lets keys pass a long line of messages.
	mostQueued = 2 << 10
	// A party is asked to pause while the application has pauseAt of its messages still to hear. One that goes on is not heard beyond deafAt.
	pauseAt, deafAt = 1 << 20, 4 << 20
)

// ErrBacklog is returned by Send while a party has too many messages still to take.
var ErrBacklog = errors.New("a party is too far behind with its messages")

// A mailbox holds what is to go to one stay of a party, and feeds it to their channel. It outlasts a change of slots, by either
// party, which starts the channel again: letters are numbered by counting them, and a new channel is told where the count stands.
type mailbox struct {
	bookmark
	// run has the channel in use.
	run *run
	// unacked have the numbers from first on, and so many bytes. The first few of them are queued in the channel.
	// They stand for our messages, of all that we have sent to anyone, that follow the first passed.
	unacked       []letter
	first, passed uint64
	bytes, queued int
	// movedAt is when the party last took a letter, or had none to take, and idle is how far it has fallen behind that least pace, while we
	// heard anybody. So our own outage or sleep does not count. It is stuck from when that passes stuckAfter until it has caught up.
	movedAt, idle time.Duration
	stuck         bool
	// missed counts the messages after unacked that there was no room for.
	missed uint64
}

// A bookmark is our place in the messages from one stay.
type bookmark struct {
	// key names the stay.
	key []byte
	// taken is the lowest number, of the other party's, that has not been handed over.
	taken uint64
	// known counts its messages, of all that it has sent to anyone, up to the last that we have had or been told of. opened says that any record has come.
	known  uint64
	opened bool
}

// A letter is a message, or says how many were missed in its place.
type letter struct {
	record []byte
	mark   uint64
}

// messages returns how many it stands for.
func (l letter) messages() uint64 {
	if l.record[0] == recordMessage {
		return 1
	}
	n, _ := binary.Uvarint(l.record[1:])
	return n
}

// mailboxOf returns the mailbox of the stay that has this key. It is kept after that has gone, in case it returns.
func (e *Endpoint) mailboxOf(key []byte) *mailbox {
	if i := slices.IndexFunc(e.mail, func(m *mailbox) bool { return bytes.Equal(m.key, key) }); i >= 0 {
		return e.mail[i]
	}
	mark := bookmark{key: slices.Clone(key)}
	if i := slices.IndexFunc(e.bookmarks, func(b bookmark) bool { return bytes.Equal(b.key, key) }); i >= 0 {
		mark = e.bookmarks[i]
		e.bookmarks = slices.Delete(e.bookmarks, i, i+1)
	}
	if len(e.mail) == mostMailboxes {
		in := e.addressees()
		i := slices.IndexFunc(e.mail, func(m *mailbox) bool { return !has(in, m) })
		if m := e.mail[i]; m.taken > 0 { // it may not know that we have them, and send them again
			e.bookmarks = append(e.bookmarks[max(len(e.bookmarks)+1-mostBookmarks, 0):], m.bookmark)
		}
		e.mail = slices.Delete(e.mail, i, i+1)
	}
	// No number is used twice, even for a stay that was forgotten. Each message makes at most two letters.
	e.mail = append(e.mail, &mailbox{bookmark: mark, first: 2 * e.messages, passed: e.messages})
	return e.mail[len(e.mail)-1]
}

// addressees are the parties in the call, and those that were unseated and may only be changing slots.
func (e *Endpoint) addressees() []*peer {
	return slices.DeleteFunc(slices.Concat(e.peers[:], e.former), func(p *peer) bool { return !p.present() })
}

func has(peers []*peer, m *mailbox) bool {
	return slices.ContainsFunc(peers, func(p *peer) bool { return p.mail == m })
}

// Send queues a message for every party that is in the call now, or may just be changing slots. It does not keep the data.
func (e *Endpoint) Send(now time.Duration, data []byte) error {
	if len(data) > MaxMessage {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", len(data), MaxMessage)
	}
	now -= e.dialled
	to := e.addressees()
	var behind, ready, stuck bool
	for _, p := range to {
		m := p.mail
		m.trim(now)
		switch {
		case p.unseated && now-p.heardAt >= meet.FreeAfter: // it has left, for all that the application knows
		case m.bytes <= maxBacklog:
			m.stuck, ready = false, true
		case m.stuck || m.idle > stuckAfter:
			m.stuck, stuck = true, true
		default:
			behind = true
		}
	}
	if behind || stuck && !ready {
		return ErrBacklog
	}
	e.messages++
	leaving := slices.DeleteFunc(slices.Concat(e.peers[:], e.former), func(p *peer) bool { return p == nil || !p.account.Parting() })
	for _, m := range e.mail {
		if !has(to, m) && !has(leaving, m) {
			m.missed++ // in case the same stay returns
		}
	}
	record := append([]byte{recordMessage}, data...)
	for _, p := range to {
		if !p.unseated {
			e.tellState(p)
		}
		if !p.mail.post(record) && !p.unseated {
			e.events(now, event.Undelivered{To: p.Party, Messages: 1})
		}
	}
	for _, p := range e.peers {
		if p != nil && p.run != nil && !p.closed && !p.present() { // it is leaving, which the application has yet to be told
			e.events(now, event.Undelivered{To: p.Party, Messages: 1})
		}
	}
	return nil
}

// post reports whether there was room for a message. Once there is none, there is none until half is free, so that a gap is one gap.
func (m *mailbox) post(record []byte) bool {
	if m.ownUp(); m.missed > 0 || m.bytes > maxKept {
		m.missed++
		return false
	}
	m.add(record)
	return true
}

// ownUp writes the letter that says how many messages were missed, as soon as there is room for more.
func (m *mailbox) ownUp() {
	if m.missed > 0 && m.bytes <= maxKept/2 {
		m.add(binary.AppendUvarint([]byte{recordMissed}, m.missed))
		m.missed = 0
	}
}

func (m *mailbox) add(record []byte) {
	m.unacked, m.bytes = append(m.unacked, letter{record: record}), m.bytes+len(record)
}

// feed tops up the channel, unless the other party has asked for a pause.
func (m *mailbox) feed(now time.Duration) {
	m.trim(now)
	m.ownUp()
	for ; m.queued < len(m.unacked) && !m.run.paused && m.run.channel.Backlog() < mostQueued; m.queued++ {
		l := &m.unacked[m.queued]
		m.run.channel.Send(l.record)
		l.mark = m.run.channel.Mark()
	}
}

func (m *mailbox) trim(now time.Duration) {
	for m.queued > 0 && m.run.channel.Delivered(m.unacked[0].mark) {
		m.bytes, m.queued, m.first = m.bytes-len(m.unacked[0].record), m.queued-1, m.first+1
		m.passed += m.unacked[0].messages()
		_, weight := event.Weight(event.Message{Data: m.unacked[0].record}) // as a slow listener counts it
		m.movedAt, m.idle = now, max(min(m.idle, stuckAfter)-stuckAfter*time.Duration(weight)/maxBacklog, 0)
		if m.bytes <= maxBacklog/8 { // it keeps up, however little there is to take
			m.idle = 0
		}
		m.unacked[0], m.unacked = letter{}, m.unacked[1:]
	}
	if len(m.unacked) == 0 {
		m.movedAt, m.idle = now, 0
	}
}

// waiting counts the messages that the party has not acknowledged.
func (m *mailbox) waiting(now time.Duration) (n int) {
	m.trim(now)
	for _, l := range m.unacked {
		if l.record[0] == recordMessage {
			n++
		}
	}
	return n
}

// attach takes up the channel of a run that has proved itself. What an earlier channel left undelivered goes again.
func (m *mailbox) attach(now time.Duration, r *run) {
	if m.trim(now); m.run == r {
		return
	}
	m.run, m.queued, m.movedAt, m.idle = r, 0, now, 0
	if m.first > 0 || r.ousted {
		r.channel.Send(binary.AppendUvarint(binary.AppendUvarint([]byte{recordCount}, m.first), m.passed))
	}
}

// takeLetter counts a letter that came by a run's channel, and passes it on if no other channel has brought it.
func (e *Endpoint) takeLetter(now time.Duration, p *peer, r *run, kind byte, b []byte) {
	m := p.mail
	if r.counted++; r.counted <= m.taken {
		return
	}
	if m.taken = r.counted; kind == recordMessage {
		m.known++
		e.events(now, event.Message{From: p.Party, Data: slices.Clone(b)})
	} else {
		n, _ := binary.Uvarint(b)
		e.miss(now, p, n)
	}
}

// takeCount takes the number of a channel's first letter, and how many messages came before it. Only a new mailbox starts beyond
// the letters that we have had. So a party that has forgotten us, while we slept say, still tells us how many we missed.
func (e *Endpoint) takeCount(now time.Duration, p *peer, r *run, b []byte) {
	m := p.mail
	first, size := binary.Uvarint(b)
	if r.counted = first; first <= m.taken {
		return
	}
	passed, _ := binary.Uvarint(b[size:])
	if m.opened && passed > m.known {
		e.miss(now, p, passed-m.known)
	}
	m.taken, m.known = first, passed
}

func (e *Endpoint) miss(now time.Duration, p *peer, n uint64) {
	p.mail.known += n
	e.events(now, event.Missed{From: p.Party, Messages: int(min(n, math.MaxInt32))})
}

// unheard is how much memory a party's messages take while they wait for the application.
func (e *Endpoint) unheard(p *peer) int {
	if e.c.Unheard == nil {
		return 0
	}
	return e.c.Unheard(p.Party)
}

// pace asks a party to pause its messages, or to go on. Acknowledgements cannot do that, since keys come the same way.
func (e *Endpoint) pace(p *peer) {
	if n := e.unheard(p); !p.run.pausing && n > pauseAt || p.run.pausing && n <= pauseAt-maxBacklog {
		p.run.pausing = !p.run.pausing
		p.run.channel.Send([]byte{recordPause, bit(p.run.pausing)})
	}
}

// delivering reports whether a party that has hung up should keep a peer's account open, for the sake of its last messages.
// It does while they move, and leaves most of the time to settle by way of the coordinators if they do not.
func (e *Endpoint) delivering(now time.Duration, p *peer) bool {
	m := p.mail
	m.trim(now)
	return p.present() && !p.account.Stopped() && !e.book.Impatient() && len(m.unacked) > 0 &&
		now < min(e.ending.at+ledger.SettleFor, cmp.Or(e.ending.deliverBy, never), p.heardAt+stalledAfter, max(m.movedAt, e.ending.at)+stalledAfter)
}
