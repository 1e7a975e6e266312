package endpoint

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A mailbox carries messages across a change of slots, by either party, which starts their channel again.
// Messages are numbered by counting them, and a new channel is told where the count stands.
type mailbox struct {
	// key names the other party's stay, and run has the channel in use.
	key []byte
	run *run
	// unacked have the numbers from first on.
	unacked []letter
	first   uint64
	// taken is the lowest number, of the other party's, that has not been handed over.
	taken uint64
}

type letter struct {
	record []byte
	mark   uint64
}

func (e *Endpoint) mailbox(party string) *mailbox {
	if e.mail[party] == nil {
		e.mail[party] = new(mailbox)
	}
	return e.mail[party]
}

func (m *mailbox) post(record []byte) {
	m.trim()
	m.unacked = append(m.unacked, letter{record: record})
	if m.run != nil {
		m.send(&m.unacked[len(m.unacked)-1])
	}
}

func (m *mailbox) send(l *letter) {
	m.run.channel.Send(l.record)
	l.mark = m.run.channel.Mark()
}

func (m *mailbox) trim() {
	for m.run != nil && len(m.unacked) > 0 && m.run.channel.Delivered(m.unacked[0].mark) {
		m.unacked, m.first = m.unacked[1:], m.first+1
	}
}

// attach takes up the channel of a run that has proved itself. Only the same stay gets what an earlier channel left undelivered.
func (m *mailbox) attach(r *run) {
	if m.trim(); m.run == r {
		return
	}
	if m.key != nil && !bytes.Equal(m.key, r.keys.Key) {
		*m = mailbox{first: m.first + uint64(len(m.unacked))} // no number is used twice, in case the earlier stay returns
	}
	m.key, m.run = slices.Clone(r.keys.Key), r
	if m.first > 0 || r.ousted {
		r.channel.Send(binary.AppendUvarint([]byte{recordCount}, m.first))
	}
	for i := range m.unacked {
		m.send(&m.unacked[i])
	}
}

// isNew counts a message that came by a run's channel, and reports whether no other has brought it.
func (m *mailbox) isNew(r *run) bool {
	if r.counted++; r.counted <= m.taken {
		return false
	}
	m.taken = r.counted
	return true
}
