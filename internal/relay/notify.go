package relay

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// notificationLife outlasts one coordinator's answer, so that another which knows of no notification does not cancel it.
const notificationLife = 2 * table.ReportEvery

// mostNotifications are kept for one call, so that one which its parties have answered does not hide a newer one.
const mostNotifications = 4

// notifications are the coordinators' calls for a Hello, by seat.
type notifications struct {
	any    atomic.Bool // so that a probe seldom needs the lock
	mu     sync.Mutex
	bySeat map[uint32][]heardNotification
	// revoked have the topics of relays for their ids.
	revoked []heardNotification
	// due is when some coordinator should have answered again, and tickDue when the relay should next run.
	due, tickDue atomic.Int64
	cells        cellsDue
}

type heardNotification struct {
	id    uint32
	proof []byte
	until time.Duration
}

// Notify passes a coordinator's notifications on to the lanes that are seated here, and for a moment to any that probe.
// The coordinator repeats them, so a Notice that is lost needs no repair.
func (r *Relay) Notify(now time.Duration, all []meet.Notification, send Send) {
	for _, s := range all {
		if seat := r.seats.find(s.Seat); seat != nil && s.Revoked == "" {
			seat.mu.Lock()
			seat.notifyWith(seat.seated, s.ID, s.Proof, send)
			seat.mu.Unlock()
		}
		if len(s.Void) > 0 {
			r.void(now, s)
		}
	}
	k := &r.notifications
	k.due.Store(int64(now + notificationLife))
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.bySeat == nil {
		k.bySeat = map[uint32][]heardNotification{}
	}
	for _, s := range all {
		if s.Revoked != "" {
			k.revoked = withNotification(k.revoked, now, uint32(wire.TopicOf(s.Revoked)), nil)
		} else {
			k.bySeat[s.Seat] = withNotification(k.bySeat[s.Seat], now, s.ID, s.Proof)
		}
	}
	k.revoked = slices.DeleteFunc(k.revoked, func(s heardNotification) bool { return s.until < now })
	maps.DeleteFunc(k.bySeat, func(_ uint32, heard []heardNotification) bool { return heard[len(heard)-1].until < now })
	k.any.Store(len(k.bySeat)+len(k.revoked) > 0)
}

func withNotification(heard []heardNotification, now time.Duration, id uint32, proof []byte) []heardNotification {
	if i := slices.IndexFunc(heard, func(o heardNotification) bool { return o.id == id }); i >= 0 && proof == nil {
		proof = heard[i].proof // a coordinator of an earlier release sends none
	}
	others := slices.DeleteFunc(heard, func(o heardNotification) bool { return o.id == id })
	return append(others[max(len(others)+1-mostNotifications, 0):], heardNotification{id, proof, now + notificationLife})
}

// cutOff reports whether the coordinators have stopped answering. A relay that has never been given notifications expects none.
// Time in which it did not run does not count, or every party that had probed a stalled relay would call on the coordinators at once.
func (k *notifications) cutOff(now time.Duration) bool {
	due := time.Duration(k.due.Load())
	return due != 0 && min(now, time.Duration(k.tickDue.Load())) > due
}

// tick gives the coordinators as much longer as it is late.
func (k *notifications) tick(now time.Duration) {
	if due, late := k.due.Load(), int64(now)-k.tickDue.Load(); due != 0 && late > 0 {
		k.due.CompareAndSwap(due, due+min(late, int64(now+notificationLife)-due))
	}
	k.tickDue.Store(int64(now + tickEvery))
}

// tellCutOff tells the parties to ask the coordinators themselves, while this relay could not pass on a removal.
// It spares those that it has not just heard: if it hears nobody, they are failing over, and need their links for that.
func (r *Relay) tellCutOff(now time.Duration, send Send) {
	k := &r.notifications
	silent := k.cells.silent(now, now-time.Duration(k.tickDue.Load()))
	k.tick(now)
	all := k.cutOff(now)
	if !all && len(silent) == 0 {
		return
	}
	for seat := range r.seats.all {
		seat.mu.Lock()
		if _, its := silent[ticket.CellOf(seat.call)]; !all && !its {
			seat.mu.Unlock()
			continue
		}
		for m := seat.seated; m != 0; m &= m - 1 {
			if seat.catchUp(now, first(m), r.config.Offload); now-seat.lane(first(m)).heard < table.ReportEvery {
				seat.notify(first(m).Mask(), meet.CutOff, send)
			}
		}
		seat.mu.Unlock()
	}
}

// notify needs the seat's lock.
func (s *seat) notify(lanes wire.Mask, id uint32, send Send) { s.notifyWith(lanes, id, nil, send) }

func (s *seat) notifyWith(lanes wire.Mask, id uint32, proof []byte, send Send) {
	for m := s.seated & lanes; m != 0; m &= m - 1 {
		send(s.lane(first(m)).peer, meet.AppendNotice(nil, wire.Header{From: first(m), Seat: s.id}, id, proof))
	}
}

// passOn tells a prober if its call is notified.
func (r *Relay) passOn(q request, proof wire.Cookie) {
	k := &r.notifications
	if k.cutOff(q.now) && r.proven(q, proof) {
		q.send(q.from, meet.AppendNotice(nil, wire.Header{From: q.header.From, Seat: q.header.Seat}, meet.CutOff, nil))
	}
	if !k.any.Load() {
		return
	}
	k.mu.Lock()
	heard, revoked := slices.Clone(k.bySeat[q.header.Seat]), slices.Clone(k.revoked)
	k.mu.Unlock()
	for _, s := range heard {
		if s.until >= q.now && r.proven(q, proof) {
			q.send(q.from, meet.AppendNotice(nil, wire.Header{From: q.header.From, Seat: q.header.Seat}, s.id, s.proof))
		}
	}
	for _, s := range revoked {
		if s.until >= q.now && r.proven(q, proof) {
			notice := wire.Notice{Why: wire.RelayRevoked, Cookie: wire.Cookie{Tag: s.id}}
			q.send(q.from, wire.AppendControl(nil, wire.Header{From: q.header.From, Seat: q.header.Seat}, notice))
		}
	}
}

// voided remembers the parties that were removed: the newest mostVoided at least, in two generations.
// Forgetting one lets it hold a seat again, but never read anything.
type voided struct {
	newer, older map[[2]uint32]uint32
	// untaken are for TakeVoided.
	untaken []meet.Notification
}

// mostVoided is as many as the coordinators keep, and takes about 25 MB.
const mostVoided = 1 << 20

func (v *voided) has(seat uint32, t ticket.Token) bool {
	key := [2]uint32{seat, t.Party}
	until := max(v.newer[key], v.older[key])
	return until != 0 && t.Issued <= until
}

// Void takes removals of any age, and notifies nobody. A relay that has just started, or was cut off, has missed their notifications.
func (r *Relay) Void(now time.Duration, all []meet.Notification) {
	for _, s := range all {
		r.void(now, s)
	}
}

// TakeVoided returns the void tokens that are new since it was last called, to be given to Void after a restart.
func (r *Relay) TakeVoided() (fresh []meet.Notification) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fresh, r.voided.untaken = r.voided.untaken, nil
	return fresh
}

// void unseats the parties that a notification says were removed, and keeps them out.
func (r *Relay) void(now time.Duration, notification meet.Notification) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := &r.voided
	for _, t := range notification.Void {
		if v.newer == nil || len(v.newer) >= mostVoided {
			v.newer, v.older = map[[2]uint32]uint32{}, v.newer
		}
		if !v.has(notification.Seat, t) {
			v.newer[[2]uint32{notification.Seat, t.Party}] = t.Issued
			v.untaken = append(v.untaken, meet.Notification{Seat: notification.Seat, Void: []ticket.Token{t}})
		}
	}
	if s := r.seats.find(notification.Seat); s != nil {
		s.mu.Lock()
		for slot, p := range s.parties {
			if p != nil && v.has(s.id, p.token) {
				r.unseat(now, s, wire.Slot(slot).Lanes(), "removed")
			}
		}
		s.mu.Unlock()
	}
}
