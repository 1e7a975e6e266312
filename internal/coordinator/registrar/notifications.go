package registrar

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/digest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

const (
	// rollCallFor outlasts the gap between the probes of a party that holds no seat.
	rollCallFor = 2500 * time.Millisecond
	// notesFor does too, for those who need only read and leave notes.
	notesFor = 2600 * time.Millisecond
	// keysFor does too, for those who must hear that a key has gone.
	keysFor = 2550 * time.Millisecond
	// unseatedFor is for a party that has lost its place, and may not know it.
	// misledFor is for one that this registrar has since told otherwise.
	unseatedFor, misledFor = 10 * time.Second, 15 * time.Second
	// removalNotificationFor covers an outage between the registrars and the relays, or a party and its relay. It ends sooner if all have answered.
	removalNotificationFor = time.Minute
	// stayOnAfter is how long those who have not hung up too are left alone, before they are told that a stay is over. Most have by then.
	stayOnAfter = 3 * time.Second
	// maxNotification for rolls, and as many others, bound what every relay is sent twice a second. Removals are exempt: only a backend makes them.
	maxNotification = 1024
	// A new roster doubts every call, and is given a month's removals at once. So of the calls that it takes to be
	// empty it notification only the latest. The rest that a relay hears are recalled in their turn.
	mostHeard, mostUnheard = maxNotification, 128
	// mostVoid tokens go with a notification. Relays also read every removal from the roster.
	mostVoid = 16
	// A list of longList or more serves all the relays that report within listLife.
	longList, listLife = 256, 50 * time.Millisecond
)

// A notification is one reason for a call's parties to say Hello. Each kind, known by how long it lasts, has
// its own id: a roll call that a party has answered must not take the place of the news that it was replaced.
type notification struct {
	call  string
	lasts time.Duration
}

type notified struct {
	id          uint32
	seats       []uint32
	from, until time.Duration
	// version, unless it is 0, is the call's that digests list: no relay must be able to hide this.
	version time.Duration
	// For a removal, void are the tokens and awaited the stays that have yet to answer.
	void    []ticket.Token
	awaited []roster.Stay
	// proved are the last few removals, which proof is of.
	proved []meet.Proved
	proof  []byte
	// guess says that nobody is known to be in the call.
	guess bool
}

type notifications struct {
	all map[notification]*notified
	// rolls counts those for a roll, and others the rest that are not for a removal.
	rolls, others int
	// heard and unheard are the calls that were notified as a guess, oldest first, by whether a relay has heard them.
	heard, unheard []string
	// untold are the calls yet to be notified since a key was taken out.
	untold []string
	// owed found no room, oldest first.
	owed []debt
	// left are the calls that a stay has lately left, oldest first.
	left    []departure
	revoked []revocation
	// list is what Notified made at listed.
	list   []meet.Notification
	listed time.Duration
}

// countOf returns the count that bounds a notification, or nil. Rolls have their own, since a place depends on each.
func (k *notifications) countOf(s notification) *int {
	switch s.lasts {
	case removalNotificationFor:
		return nil
	case rollCallFor:
		return &k.rolls
	}
	return &k.others
}

type debt struct {
	notification
	id uint32
}

type departure struct {
	call string
	at   time.Duration
}

type revocation struct {
	relay string
	until time.Duration
}

func (s *notified) appendTo(all []meet.Notification) []meet.Notification {
	for _, seat := range s.seats {
		all = append(all, meet.Notification{Seat: seat, ID: s.id, Void: s.void, Proof: s.proof})
	}
	return all
}

// notificationID hides an id under the secret. Anyone can forge a Notice, and a party that had answered one in advance would ignore the real one.
func (d *Registrar) notificationID(key notification, id uint32) uint32 {
	return binary.BigEndian.Uint32(derive(d.config.Secret, "summons", fmt.Sprint(key, id))) &^ meet.Routine
}

// notify returns nil if there are too many.
func (d *Registrar) notify(now time.Duration, call string, id uint32, lasts time.Duration) *notified {
	k, key := &d.notifications, notification{call, lasts}
	s := k.all[key]
	if count := k.countOf(key); s == nil && count != nil {
		if *count >= maxNotification {
			return nil
		}
		*count++
	}
	if s == nil {
		s = new(notified)
		k.all[key] = s
	}
	seats := append(s.seats[max(len(s.seats)-2, 0):], d.seats(call)...) // those who were notified may be in an earlier visit
	slices.Sort(seats)
	if s.id = d.notificationID(key, id); lasts == notesFor {
		s.id = s.id<<8 | meet.Routine
	}
	if lasts >= unseatedFor {
		s.version = d.knows(call)
	}
	s.seats, s.from, s.until = slices.Compact(seats), now, now+lasts
	return s
}

// notifyInTurn is for news that is told only once.
func (d *Registrar) notifyInTurn(now time.Duration, call string, id uint32, lasts time.Duration) {
	if k := &d.notifications; d.notify(now, call, id, lasts) == nil && len(k.owed) < mostAsking {
		k.owed = append(k.owed, debt{notification{call, lasts}, id})
	}
}

// announce notifies those who should hear of a change.
func (d *Registrar) announce(now time.Duration, change roster.Change) {
	c := d.roster.Call(change.Call)
	switch {
	case change.Waits != nil:
		d.callRoll(now, change.Call)
	case change.Removal != nil && (change.PutOut || !c.Empty()):
		d.announceRemoval(now, *change.Removal).guess = false
	case change.Removal != nil && d.roster.Doubts(change.Call):
		d.guessAt(now, *change.Removal)
	case change.Joined != (roster.Stay{}):
		d.announceJoin(now, change.Call, c.Member(change.Joined))
	case change.Left != (roster.Stay{}):
		if end, _ := d.roster.Ended(change.Call, change.Left); end.Why == roster.Replaced || end.Why == roster.Timeout {
			d.notifyInTurn(now, change.Call, uint32(c.Version), unseatedFor)
		} else if !c.Empty() && len(d.notifications.left) < mostAsking {
			d.notifications.left = append(d.notifications.left, departure{change.Call, now})
		}
	}
}

// announceJoin notifies those who are in a call, unless they have only just come or are waiting here. They need the newcomer's note, and it may need theirs.
func (d *Registrar) announceJoin(now time.Duration, name string, joined *roster.Member) {
	c := cmp.Or(d.board.get(name), new(call))
	away := func(o *roster.Member) bool {
		m := c.member(o.Stay())
		return o.Version < joined.Version-roster.RollTime && (m == nil || now-m.heard > meet.MaxWait || m.inTouch || m.witnessed != 0)
	}
	if joined != nil && d.roster.Call(name).Find(away) != nil {
		d.notifyInTurn(now, name, uint32(joined.Version), notesFor)
	}
}

// guessAt announces a removal to a call whose parties the roster may have lost.
func (d *Registrar) guessAt(now time.Duration, r roster.Removal) {
	k := &d.notifications
	_, again := k.all[notification{r.Call, removalNotificationFor}]
	s := d.announceRemoval(now, r)
	if s.guess = s.guess || !again; !s.guess {
		return
	}
	calls, most := &k.unheard, mostUnheard
	if d.relays.census.hears(s.seats) {
		calls, most = &k.heard, mostHeard
	}
	if same := func(call string) bool { return call == r.Call }; again {
		k.heard, k.unheard = slices.DeleteFunc(k.heard, same), slices.DeleteFunc(k.unheard, same)
	}
	for *calls = append(*calls, r.Call); len(*calls) > most; *calls = (*calls)[1:] {
		if oldest := (notification{(*calls)[0], removalNotificationFor}); k.all[oldest] != nil && k.all[oldest].guess {
			delete(k.all, oldest)
		}
	}
}

func (d *Registrar) announceRemoval(now time.Duration, r roster.Removal) *notified {
	call := r.Call
	s := d.notify(now, call, uint32(r.Version)+uint32(r.Seq), removalNotificationFor)
	if r.Party != "" {
		s.void = append(slices.Clip(s.void[max(len(s.void)+1-mostVoid, 0):]), d.token(call, r.Party, r.At))
	}
	if d.config.ProvesRemovals {
		d.prove(s, r)
	}
	for _, m := range d.roster.Call(call).Slots {
		// A party that is put out need not answer. One whose call has ended must, or it would talk on.
		if concerned := m.Present() || m != nil && m.Left == roster.CallEnded; concerned && !slices.Contains(s.awaited, m.Stay()) {
			s.awaited = append(s.awaited, m.Stay())
		}
	}
	if d.roster.Doubts(call) && !slices.Contains(s.awaited, roster.Stay{}) {
		s.awaited = append(s.awaited, roster.Stay{})
	}
	return s
}

// answered notes a Hello. Its party goes on asking until it has the Welcome.
func (k *notifications) answered(now time.Duration, call string, stay roster.Stay) {
	if s := k.all[notification{call, removalNotificationFor}]; s != nil && slices.Contains(s.awaited, stay) {
		if s.awaited = slices.DeleteFunc(s.awaited, func(o roster.Stay) bool { return o == stay }); len(s.awaited) == 0 {
			s.until = max(now, s.from+rollCallFor)
		}
	}
}

// notifyAll is for a key that has been taken out. The calls that had its parties come first, and it returns their notifications for the watches.
func (d *Registrar) notifyAll(now time.Duration) (urgent []meet.Notification) {
	k := &d.notifications
	k.untold, d.calm.robbed, d.calm.robbedUntil = nil, nil, now+removalNotificationFor
	var robbed []string
	for name, c := range d.roster.Calls() {
		if slices.ContainsFunc(c.Slots[:], func(m *roster.Member) bool { return m != nil && m.Left == roster.Revoked }) {
			robbed = append(robbed, name)
		} else if !c.Empty() {
			k.untold = append(k.untold, name)
		}
	}
	slices.Sort(robbed)
	slices.Sort(k.untold)
	k.untold = slices.Concat(robbed, k.untold)
	for _, name := range robbed {
		c := d.roster.Call(name)
		seat := visit{name, c.Visit}.seat(d.config.Secret)
		d.calm.robbed = append(d.calm.robbed, digest.Entry{Seat: seat, Version: int64(c.Version)})
		urgent = append(urgent, meet.Notification{Seat: seat, ID: d.notificationID(notification{name, keysFor}, uint32(c.Version))})
	}
	return urgent
}

// seek notifies the others again for a member that has yet to meet them. Two who talk directly find a third only at the relays that they watch.
func (d *Registrar) seek(now time.Duration, c *call, m *member) {
	unmet := !m.inTouch && m.witnessed == 0 && m.left == 0
	if unmet && now > m.arrived+rollCallFor && c.find(func(o *member) bool { return o != m && o.left == 0 && m.meets(o) }) != nil {
		d.notify(now, c.id, uint32(now/meet.MaxWait), notesFor)
	}
}

// Notified lists what the relays should pass on to parties. It must not be changed.
func (d *Registrar) Notified(now time.Duration) (all []meet.Notification) {
	k := &d.notifications
	if len(k.list) >= longList && now < k.listed+listLife {
		return k.list
	}
	for ; len(k.owed) > 0 && k.others < maxNotification; k.owed = k.owed[1:] {
		d.notify(now, k.owed[0].call, k.owed[0].id, k.owed[0].lasts)
	}
	for ; len(k.untold) > 0 && k.others < maxNotification/2; k.untold = k.untold[1:] {
		d.notify(now, k.untold[0], uint32(now), keysFor)
	}
	for ; len(k.left) > 0 && now >= k.left[0].at+stayOnAfter && k.others < maxNotification/2; k.left = k.left[1:] {
		if c := d.roster.Call(k.left[0].call); !c.Empty() {
			d.notify(now, k.left[0].call, uint32(c.Version), notesFor)
		}
	}
	d.expireNotifications(now)
	over := func(call string) bool { return k.all[notification{call, removalNotificationFor}] == nil }
	k.heard, k.unheard = slices.DeleteFunc(k.heard, over), slices.DeleteFunc(k.unheard, over)
	for _, s := range k.all {
		all = s.appendTo(all)
	}
	slices.SortFunc(all, func(a, b meet.Notification) int { return cmp.Or(cmp.Compare(a.Seat, b.Seat), cmp.Compare(a.ID, b.ID)) })
	d.relays.ask(now, all)
	k.revoked = slices.DeleteFunc(k.revoked, func(r revocation) bool { return r.until < now })
	for _, r := range k.revoked {
		all = append(all, meet.Notification{Revoked: r.relay})
	}
	k.list, k.listed = slices.Clip(all), now
	return k.list
}

func (d *Registrar) expireNotifications(now time.Duration) {
	maps.DeleteFunc(d.notifications.all, func(key notification, s *notified) bool {
		if count := d.notifications.countOf(key); s.until < now && count != nil {
			*count--
		}
		return s.until < now || now > s.from+rollCallFor && d.allFiled(key.call, s)
	})
}

// allFiled reports whether a notification waits only for the parties of a call that was ended, who have all since filed their reports.
func (d *Registrar) allFiled(call string, s *notified) bool {
	if len(s.awaited) == 0 || len(s.void) > 0 {
		return false
	}
	return d.roster.Call(call).Empty() && len(d.roster.Absent(call)) == 0 && !d.roster.Doubts(call)
}

// NotifiedByRemoval is the part of Notified that a call's latest removal has caused.
func (d *Registrar) NotifiedByRemoval(call string) []meet.Notification {
	if s := d.notifications.all[notification{call, removalNotificationFor}]; s != nil {
		return s.appendTo(nil)
	}
	return nil
}
