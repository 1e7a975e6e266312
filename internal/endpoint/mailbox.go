package endpoint

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/messages"
	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// MaxMessage is the longest message, in bytes.
const MaxMessage = messages.MaxSize

// ErrBacklog is returned by Send while a party has too many messages still to take.
var ErrBacklog = messages.ErrBacklog

// mailboxes returns those of the peers that pass a test, in a slot or lately so.
func (e *Endpoint) mailboxes(test func(*peers.Peer) bool) (all []*messages.Mailbox) {
	for _, p := range e.members.PeersThat(test) {
		all = append(all, p.Mail)
	}
	return all
}

// An earlyMail holds the messages for a stay that the coordinators have in the call, until we meet it.
type earlyMail struct {
	*messages.Mailbox
	account *ledger.Account
}

// withEarlyMail adds those mailboxes to some others.
func (e *Endpoint) withEarlyMail(all []*messages.Mailbox) []*messages.Mailbox {
	for _, m := range e.early {
		all = append(all, m.Mailbox)
	}
	return all
}

func (e *Endpoint) earlyMailOf(a *ledger.Account) int {
	return slices.IndexFunc(e.early, func(m earlyMail) bool { return m.account == a })
}

// mailboxOf is for a peer that has just proved itself. A recorder gets nothing that was written before then.
func (e *Endpoint) mailboxOf(p *peers.Peer) *messages.Mailbox {
	if i := e.earlyMailOf(p.Account); i >= 0 && !p.Profile.Recorder {
		e.early[i].Name(p.Run.Keys.Key)
		e.early = slices.Delete(e.early, i, i+1)
	}
	return e.mailbox(p.Run.Keys.Key)
}

func (e *Endpoint) mailbox(key []byte) *messages.Mailbox {
	return e.mail.Of(key, e.withEarlyMail(e.mailboxes((*peers.Peer).Present)))
}

// watchEarlyMail gives up on the stays that were never met.
func (e *Endpoint) watchEarlyMail(now time.Duration) {
	e.early = slices.DeleteFunc(e.early, func(m earlyMail) bool {
		if e.members.Expects(m.account) {
			return false
		}
		e.tellUndelivered(now, m.account.Party, m.Mailbox)
		return true
	})
}

func (e *Endpoint) tellUndelivered(now time.Duration, to string, m *messages.Mailbox) {
	if n := m.Doubt(now); n > 0 {
		e.events(now, event.Undelivered{To: to, Messages: n})
	}
}

// Send queues a message for every party that is in the call now, even if it is changing slots or is yet to be met. It does not keep the data.
func (e *Endpoint) Send(now time.Duration, data []byte) error {
	if len(data) > MaxMessage {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", len(data), MaxMessage)
	}
	now -= e.dialled
	for _, m := range e.mailboxes((*peers.Peer).Present) {
		m.Trim(now)
	}
	listed := func(p *peers.Peer) bool { return p.InCall() && (!p.Unseated || now-p.HeardAt < meet.FreeAfter) }
	awaited := e.mailboxes(listed)
	for _, m := range e.early {
		if !e.members.Unreached(m.account.Party) {
			awaited = append(awaited, m.Mailbox)
		}
	}
	if err := messages.Room(awaited); err != nil {
		return err
	}
	for a := range e.members.Expected {
		if e.earlyMailOf(a) < 0 {
			e.early = append(e.early, earlyMail{e.mailbox(fmt.Append(nil, a.Who, now)), a})
		}
	}
	addressed := func(p *peers.Peer) bool { return p.Present() && !e.unawares(now, p) }
	record := e.mail.Write(data, e.withEarlyMail(e.mailboxes(func(p *peers.Peer) bool { return addressed(p) || p.Account.Parting() })))
	for _, m := range e.early {
		if !m.Post(record) {
			e.events(now, event.Undelivered{To: m.account.Party, Messages: 1})
		}
	}
	for _, p := range e.members.PeersThat(addressed) {
		if !p.Unseated {
			e.tellState(p)
		}
		if !p.Mail.Post(record) && p.Listed() {
			e.events(now, event.Undelivered{To: p.Party, Messages: 1})
		}
	}
	for _, p := range e.members.Slots {
		if p.Listed() && !addressed(p) { // it is leaving or recording, which the application has yet to be told
			e.events(now, event.Undelivered{To: p.Party, Messages: 1})
		}
	}
	return nil
}

// unheard is how much memory a party's messages take while they wait for the application.
func (e *Endpoint) unheard(p *peers.Peer) int {
	if e.c.Unheard == nil {
		return 0
	}
	return e.c.Unheard(p.Party)
}

// delivering reports whether a party that has hung up should keep a peer's account open, for the sake of its last messages.
// It does while they move, and leaves most of the time to settle by way of the coordinators if they do not.
func (e *Endpoint) delivering(now time.Duration, p *peers.Peer) bool {
	p.Mail.Trim(now)
	if !p.InCall() || p.Account.Stopped() || e.book.Impatient() {
		return false
	}
	return p.Mail.Moving(now, e.ending.at) && now < min(e.ending.at+ledger.SettleFor, cmp.Or(e.ending.deliverBy, never), p.HeardAt+messages.StalledAfter)
}
