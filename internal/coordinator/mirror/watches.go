package mirror

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// watchLife outlasts two renewals.
	watchLife = 3 * meet.WatchEvery
	// mostWatches take about 300 MB, and are for 300,000 calls of four with two networks each. One token has at most mostSockets.
	mostWatches, mostSockets = 2_400_000, 4
	// A notification is sent repeats times, further apart than a party heeds them. It is kept for those that come later.
	repeats, repeatEvery, notificationLife = 4, 260 * time.Millisecond, time.Minute
	pruneEvery                             = 5 * time.Second
)

// Watches passes the notifications for removals to the parties that watch by UDP. It is not safe for concurrent use.
type Watches struct {
	secret wire.Key
	// own makes the cookies, so that no other coordinator's are good here.
	own      wire.Key
	bySeat   map[uint32][]watcher
	count    int
	swept    time.Duration
	notified map[uint32]*notification
	// repeating are those of them that have yet to be sent often enough. The rest, a minute's from every cell, are looked at only when they are pruned.
	repeating map[uint32]*notification
	pruned    time.Duration
	unsaved   []byte
}

type watcher struct {
	meet.Watch
	addr  netip.AddrPort
	heard time.Duration
}

type notification struct {
	id    uint32
	proof []byte
	at    time.Duration
	sent  time.Duration
}

// Send must not keep the packet.
type Send func(to netip.AddrPort, packet []byte)

// NewWatches takes the key that parties' WatchKeys derive from.
func NewWatches(secret wire.Key) *Watches {
	return &Watches{
		secret: secret, own: wire.Key{rand.Uint64(), rand.Uint64()}, bySeat: map[uint32][]watcher{},
		notified: map[uint32]*notification{}, repeating: map[uint32]*notification{},
	}
}

// cookie changes every WatchEvery.
func (all *Watches) cookie(at time.Duration, addr netip.AddrPort) uint64 {
	b, _ := addr.AppendBinary(binary.BigEndian.AppendUint64(nil, uint64(at/meet.WatchEvery)))
	return all.own.Derive(0, b)[0]
}

// Receive reports whether a packet is a watch that it has taken.
func (all *Watches) Receive(now time.Duration, from netip.AddrPort, packet []byte, send Send) bool {
	w, ok := meet.ReadWatch(all.secret, packet)
	if !ok {
		return false
	}
	cookie := all.cookie(now, from)
	if w.Cookie != cookie && w.Cookie != all.cookie(now-meet.WatchEvery, from) {
		send(from, meet.AnswerWatch(all.secret, packet, cookie, false))
		return false
	}
	taken := watcher{w, from, now}
	if !all.put(taken) {
		return false
	}
	all.record(taken)
	send(from, meet.AnswerWatch(all.secret, packet, cookie, true))
	all.catchUp(taken, send)
	return true
}

// put reports whether a watch is its socket's newest, and there was room for it.
func (all *Watches) put(w watcher) bool {
	list := all.bySeat[w.Seat]
	i, sockets := -1, 0
	for j, o := range list {
		if o.Token != w.Token {
			continue
		} else if o.Socket == w.Socket && o.Counter >= w.Counter {
			return false
		} else if o.Socket == w.Socket {
			i, sockets = j, mostSockets
			break
		} else if sockets++; i < 0 || o.heard < list[i].heard {
			i = j
		}
	}
	if sockets < mostSockets {
		if all.count >= mostWatches {
			return false
		}
		i, list = len(list), append(list, watcher{})
		all.bySeat[w.Seat], all.count = list, all.count+1
	}
	list[i] = w
	return true
}

// catchUp tells a watcher of a removal that came before it.
func (all *Watches) catchUp(w watcher, send Send) {
	if s := all.notified[w.Seat]; s != nil {
		w.tell(s, send)
	}
}

// tell sends a bare Notice too. A party of 2af154d0 reads into a buffer that a proof does not fit, and some systems then give it nothing.
func (w *watcher) tell(s *notification, send Send) {
	if s.proof != nil {
		send(w.addr, meet.AppendNotice(nil, wire.Header{Seat: w.Seat}, s.id, s.proof))
	}
	send(w.addr, meet.AppendNotice(nil, wire.Header{Seat: w.Seat}, s.id, nil))
}

// Notify takes some for the next Tick to send.
func (all *Watches) Notify(now time.Duration, some []meet.Notification) {
	for _, s := range some {
		all.notified[s.Seat] = &notification{id: s.ID, proof: s.Proof, at: now}
		all.repeating[s.Seat] = all.notified[s.Seat]
	}
}

// Tick sends what is due, and forgets what is old.
func (all *Watches) Tick(now time.Duration, send Send) {
	maps.DeleteFunc(all.repeating, func(seat uint32, s *notification) bool {
		if now >= s.at+s.sent*repeatEvery {
			s.sent++
			for i := range all.bySeat[seat] {
				all.bySeat[seat][i].tell(s, send)
			}
		}
		return s.sent == repeats
	})
	if now >= all.pruned+pruneEvery {
		all.pruned = now
		maps.DeleteFunc(all.notified, func(_ uint32, s *notification) bool { return now > s.at+notificationLife })
	}
	if now < all.swept+watchLife {
		return
	}
	all.swept, all.count = now, 0
	for seat, list := range all.bySeat {
		list = slices.DeleteFunc(list, func(w watcher) bool { return now > w.heard+watchLife })
		if all.bySeat[seat], all.count = list, all.count+len(list); len(list) == 0 {
			delete(all.bySeat, seat)
		}
	}
}
