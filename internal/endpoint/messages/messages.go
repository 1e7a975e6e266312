// Package messages brings each of an application's messages to every party once and in order, or says how many were missed.
// That holds through changes of slot and keys, each of which starts a pair's channel again.
package messages

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/channel"
)

const (
	// MaxSize is the longest message, in bytes.
	MaxSize = channel.MaxRecord - 1
	// MaxBacklog is how far behind a party may fall before Send refuses: about seventy round trips' worth.
	MaxBacklog = 64 << 10
	// A party that takes less than MaxBacklog in stuckAfter no longer holds up the others'. Up to maxKept wait for it, and it misses the rest.
	// A slow listener asks for that much at a time.
	stuckAfter, maxKept = time.Minute, 1 << 20
	// StalledAfter is how long a hang-up waits for a party to take its next message.
	StalledAfter = 5 * time.Second
	// mostMailboxes is twice the parties that can be seated or unseated at once.
	mostMailboxes = 16
	// mostBookmarks, of under 100 bytes each, outlast their mailboxes.
	mostBookmarks = 4096
	// mostQueued keeps a channel's segments full, and yet lets keys pass a long line of messages.
	mostQueued = 2 << 10
	// A party is asked to pause while the application has pauseAt of its messages still to hear. One that goes on is not heard beyond DeafAt.
	pauseAt, DeafAt = 1 << 20, 4 << 20
)

// ErrBacklog is returned by Send while a party has too many messages still to take.
var ErrBacklog = errors.New("a party is too far behind with its messages")

// These begin the records that this package puts in a channel.
const (
	RecordMessage byte = 2 + iota
	RecordCount
	RecordMissed
	RecordPause
)

// A Link is a pair's channel, with what its messages need to know of it.
type Link struct {
	channel.Channel
	// counted is the number of the next letter to come by it.
	counted uint64
	// paused says that the other party has asked us to hold our messages back, and pausing that we have asked it.
	paused, pausing bool
}

// Pace asks the party to pause its messages, or to go on, given the weight of those that the application has yet to hear.
// Acknowledgements cannot do that, since keys come the same way.
func (l *Link) Pace(unheard int) {
	if !l.pausing && unheard > pauseAt {
		l.pausing = true
		l.Send([]byte{RecordPause, 1})
	} else if l.pausing && unheard <= pauseAt-MaxBacklog {
		l.pausing = false
		l.Send([]byte{RecordPause, 0})
	}
}

// Mailboxes are one party's, for all the stays that it has met. The zero value is ready for use.
type Mailboxes struct {
	all       []*Mailbox // the oldest first
	bookmarks []bookmark // of the mailboxes that made room for those
	sent      uint64
}

// Of returns the mailbox of the stay that has this key. It is kept after that has gone, in case it returns. None that is in use makes room for it.
func (x *Mailboxes) Of(key []byte, inUse []*Mailbox) *Mailbox {
	if i := slices.IndexFunc(x.all, func(m *Mailbox) bool { return bytes.Equal(m.key, key) }); i >= 0 {
		return x.all[i]
	}
	mark := bookmark{key: slices.Clone(key)}
	if i := slices.IndexFunc(x.bookmarks, func(b bookmark) bool { return bytes.Equal(b.key, key) }); i >= 0 {
		mark = x.bookmarks[i]
		x.bookmarks = slices.Delete(x.bookmarks, i, i+1)
	}
	if len(x.all) == mostMailboxes {
		i := slices.IndexFunc(x.all, func(m *Mailbox) bool { return !slices.Contains(inUse, m) })
		if m := x.all[i]; m.taken > 0 { // it may not know that we have them, and send them again
			x.bookmarks = append(x.bookmarks[max(len(x.bookmarks)+1-mostBookmarks, 0):], m.bookmark)
		}
		x.all = slices.Delete(x.all, i, i+1)
	}
	// No number is used twice, even for a stay that was forgotten. Each message makes at most two letters.
	x.all = append(x.all, &Mailbox{bookmark: mark, first: 2 * x.sent, passed: x.sent})
	return x.all[len(x.all)-1]
}

// Room returns ErrBacklog if a message must wait for one of some parties.
func Room(to []*Mailbox) error {
	var behind, ready, stuck bool
	for _, m := range to {
		switch {
		case m.bytes <= MaxBacklog:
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
	return nil
}

// Write counts a message, and returns the record to Post. Those who are not in the call have missed it, should the same stay return.
func (x *Mailboxes) Write(data []byte, inCall []*Mailbox) []byte {
	x.sent++
	for _, m := range x.all {
		if !slices.Contains(inCall, m) {
			m.missed++
		}
	}
	return append([]byte{RecordMessage}, data...)
}

// Elapse counts a time in which we heard somebody, and so in which every party should have taken its letters.
func (x *Mailboxes) Elapse(d time.Duration) {
	for _, m := range x.all {
		m.idle += d
	}
}
