package endpoint

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/messages"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// MaxMessage is the longest message, in bytes.
const MaxMessage = messages.MaxSize

// ErrBacklog is returned by Send while a party has too many messages still to take.
var ErrBacklog = messages.ErrBacklog

// mailboxes returns those of the peers that pass a test, in a slot or lately so.
func (e *Endpoint) mailboxes(test func(*peer) bool) (all []*messages.Mailbox) {
	for _, p := range slices.Concat(e.peers[:], e.former) {
		if p != nil && test(p) {
			all = append(all, p.mail)
		}
	}
	return all
}

// Send queues a message for every party that is in the call now, or may just be changing slots. It does not keep the data.
func (e *Endpoint) Send(now time.Duration, data []byte) error {
	if len(data) > MaxMessage {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", len(data), MaxMessage)
	}
	now -= e.dialled
	for _, m := range e.mailboxes((*peer).present) {
		m.Trim(now)
	}
	listed := func(p *peer) bool { return p.present() && (!p.unseated || now-p.heardAt < meet.FreeAfter) }
	if err := messages.Room(e.mailboxes(listed)); err != nil {
		return err
	}
	record := e.mail.Write(data, e.mailboxes(func(p *peer) bool { return p.present() || p.account.Parting() }))
	for _, p := range slices.Concat(e.peers[:], e.former) {
		if !p.present() {
			continue
		}
		if !p.unseated {
			e.tellState(p)
		}
		if !p.mail.Post(record) && !p.unseated {
			e.events(now, event.Undelivered{To: p.Party, Messages: 1})
		}
	}
	for _, p := range e.peers {
		if p.accepted() && !p.closed && !p.present() { // it is leaving, which the application has yet to be told
			e.events(now, event.Undelivered{To: p.Party, Messages: 1})
		}
	}
	return nil
}

// unheard is how much memory a party's messages take while they wait for the application.
func (e *Endpoint) unheard(p *peer) int {
	if e.c.Unheard == nil {
		return 0
	}
	return e.c.Unheard(p.Party)
}

// delivering reports whether a party that has hung up should keep a peer's account open, for the sake of its last messages.
// It does while they move, and leaves most of the time to settle by way of the coordinators if they do not.
func (e *Endpoint) delivering(now time.Duration, p *peer) bool {
	p.mail.Trim(now)
	if !p.present() || p.account.Stopped() || e.book.Impatient() {
		return false
	}
	return p.mail.Moving(now, e.ending.at) && now < min(e.ending.at+ledger.SettleFor, cmp.Or(e.ending.deliverBy, never), p.heardAt+messages.StalledAfter)
}
