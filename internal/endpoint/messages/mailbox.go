package messages

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// A Mailbox holds what is to go to one stay of a party, and feeds it to their channel. It outlasts a change of slots, by either
// party, which starts the channel again: letters are numbered by counting them, and a new channel is told where the count stands.
type Mailbox struct {
	bookmark
	// link has the channel in use.
	link *Link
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
	// doubted says that Doubt has counted it.
	doubted bool
}

// messages returns how many it stands for.
func (l letter) messages() uint64 {
	if l.record[0] == RecordMessage {
		return 1
	}
	n, _ := binary.Uvarint(l.record[1:])
	return n
}

// Post reports whether there was room for a message. Once there is none, there is none until half is free, so that a gap is one gap.
func (m *Mailbox) Post(record []byte) bool {
	if m.ownUp(); m.missed > 0 || m.bytes > maxKept {
		m.missed++
		return false
	}
	m.add(record)
	return true
}

// ownUp writes the letter that says how many messages were missed, as soon as there is room for more.
func (m *Mailbox) ownUp() {
	if m.missed > 0 && m.bytes <= maxKept/2 {
		m.add(binary.AppendUvarint([]byte{RecordMissed}, m.missed))
		m.missed = 0
	}
}

func (m *Mailbox) add(record []byte) {
	m.unacked, m.bytes = append(m.unacked, letter{record: record}), m.bytes+len(record)
}

// Feed tops up the channel, unless the other party has asked for a pause.
func (m *Mailbox) Feed(now time.Duration) {
	m.Trim(now)
	m.ownUp()
	for ; m.queued < len(m.unacked) && !m.link.paused && m.link.Channel.Backlog() < mostQueued; m.queued++ {
		l := &m.unacked[m.queued]
		m.link.Channel.SendRationed(l.record)
		l.mark = m.link.Channel.Mark()
	}
}

// Trim drops the letters that have been acknowledged.
func (m *Mailbox) Trim(now time.Duration) {
	for m.queued > 0 && m.link.Channel.Delivered(m.unacked[0].mark) {
		m.bytes, m.queued, m.first = m.bytes-len(m.unacked[0].record), m.queued-1, m.first+1
		m.passed += m.unacked[0].messages()
		_, weight := event.Weight(event.Message{Data: m.unacked[0].record}) // as a slow listener counts it
		m.movedAt, m.idle = now, max(min(m.idle, stuckAfter)-stuckAfter*time.Duration(weight)/MaxBacklog, 0)
		if m.bytes <= MaxBacklog/8 { // it keeps up, however little there is to take
			m.idle = 0
		}
		m.unacked[0], m.unacked = letter{}, m.unacked[1:]
	}
	if len(m.unacked) == 0 {
		m.movedAt, m.idle = now, 0
	}
}

// Name gives a mailbox that was made before its stay was met that stay's key.
func (m *Mailbox) Name(key []byte) { m.key = slices.Clone(key) }

// Doubt counts the messages that the party has not acknowledged, but none twice. They are still kept for it.
func (m *Mailbox) Doubt(now time.Duration) (n int) {
	m.Trim(now)
	for i, l := range m.unacked {
		if l.record[0] == RecordMessage && !l.doubted {
			m.unacked[i].doubted = true
			n++
		}
	}
	return n
}

// Moving reports whether letters wait, and the party has taken one lately or since has only just passed.
func (m *Mailbox) Moving(now, since time.Duration) bool {
	return len(m.unacked) > 0 && now < max(m.movedAt, since)+StalledAfter
}

// Attach takes up the channel of a run that has proved itself, perhaps again. What an earlier channel left undelivered goes again.
func (m *Mailbox) Attach(now time.Duration, l *Link, again bool) {
	if m.Trim(now); m.link == l {
		return
	}
	m.link, m.queued, m.movedAt, m.idle = l, 0, now, 0
	if m.first > 0 || again {
		l.Send(binary.AppendUvarint(binary.AppendUvarint([]byte{RecordCount}, m.first), m.passed))
	}
}

// Take reads one of this package's records, which came by a link from a party. It returns what to tell the application, or nil.
func (m *Mailbox) Take(l *Link, from string, kind byte, b []byte) event.Event {
	switch {
	case kind == RecordPause && len(b) > 0:
		l.paused = b[0] != 0
	case kind == RecordCount:
		return m.takeCount(l, from, b)
	case kind == RecordMessage || kind == RecordMissed:
		return m.takeLetter(l, from, kind, b)
	}
	return nil
}

// Open says that some record has come, of any kind. Call it after the whole segment, since a channel's count comes with its first record.
func (m *Mailbox) Open() { m.opened = true }

// takeLetter counts a letter, and passes it on if no other channel has brought it.
func (m *Mailbox) takeLetter(l *Link, from string, kind byte, b []byte) event.Event {
	if l.counted++; l.counted <= m.taken {
		return nil
	}
	if m.taken = l.counted; kind == RecordMissed {
		n, _ := binary.Uvarint(b)
		return m.miss(from, n)
	}
	m.known++
	return event.Message{From: from, Data: slices.Clone(b)}
}

// takeCount takes the number of a channel's first letter, and how many messages came before it. Only a new mailbox starts beyond
// the letters that we have had. So a party that has forgotten us, while we slept say, still tells us how many we missed.
func (m *Mailbox) takeCount(l *Link, from string, b []byte) (missed event.Event) {
	first, size := binary.Uvarint(b)
	if l.counted = first; first <= m.taken {
		return nil
	}
	passed, _ := binary.Uvarint(b[size:])
	if m.opened && passed > m.known {
		missed = m.miss(from, passed-m.known)
	}
	m.taken, m.known = first, passed
	return missed
}

func (m *Mailbox) miss(from string, n uint64) event.Event {
	m.known += n
	return event.Missed{From: from, Messages: int(min(n, math.MaxInt32))}
}
