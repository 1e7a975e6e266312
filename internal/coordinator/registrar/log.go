package registrar

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// oldNews is the age of an entry, read again after a restart, that no relay needs to hear of.
const oldNews = 10 * time.Minute

// Roster returns this registrar's copy, to read.
func (d *Registrar) Roster() *roster.State { return d.roster }

// A Waiter is a party whose Hello is held.
type Waiter struct{ Call, Party string }

// Applied says whose Welcome should be held no longer.
type Applied struct {
	Wake []Waiter
	// Removed are the calls that have a new removal.
	Removed []string
	// Everyone is set if a key has been taken out, and Revoked is then for the calls that had its parties.
	Everyone bool
	Revoked  []meet.Notification
}

func (a *Applied) wake(c *call) {
	for _, party := range c.takeWoken() {
		a.Wake = append(a.Wake, Waiter{c.id, party})
	}
}

// Apply takes the log's next entry, and the leader's date of it.
func (d *Registrar) Apply(now, date time.Duration, e roster.Entry) (a Applied) {
	was := d.roster.Keys()
	changes := d.roster.Apply(date, e)
	news := now-date < oldNews
	if e.Keys != nil && news && d.lostKey(was) {
		a.Everyone, a.Revoked = true, d.notifyAll(now)
	}
	for _, change := range changes {
		if d.judge != nil {
			d.judge.Note(now, change)
		}
		c := d.board.get(change.Call)
		if c != nil {
			d.follow(now, c)
			d.answer(now, c)
			if change.Removal != nil || change.Waits != nil {
				c.wakeAllBut(nil)
			}
			a.wake(c)
			d.board.settle(now, c)
		}
		if news {
			d.announce(now, change)
		}
		if change.Removal != nil {
			a.Removed = append(a.Removed, change.Call)
		}
	}
	return a
}

func (d *Registrar) lostKey(was roster.Keys) bool {
	keys := d.roster.Keys()
	return len(keys.Revoked) > len(was.Revoked) || slices.ContainsFunc(was.Signers, func(s string) bool { return !slices.Contains(keys.Signers, s) })
}

// Restore replaces the roster. Every Welcome should then be held no longer.
func (d *Registrar) Restore(now time.Duration, s *roster.State) {
	if s.Founded != d.relays.census.founded && now > d.relays.census.began+censusLife {
		d.relays.census = newCensus(now)
	}
	d.roster, d.judge, d.term, d.relays.census.founded = s, nil, 0, s.Founded
	for e := d.board.byAge.Front(); e != nil; e = e.Next() {
		c := e.Value.(*call)
		d.follow(now, c)
		d.answer(now, c)
		c.takeWoken()
	}
	d.announceMissed(now)
}

// Lead says in which term this coordinator leads, or 0 if it does not. It must have applied all that was committed before then.
func (d *Registrar) Lead(now time.Duration, term uint64) {
	if term == d.term {
		return
	}
	if d.term, d.judge = term, nil; term != 0 {
		d.judge = roster.NewJudge(now, d.roster, d.config.Coordinators)
		d.judge.LastSign = d.lastSign
	}
}

// List takes the backends' keys that this coordinator's files have.
func (d *Registrar) List(files roster.Listed) { d.witness.Files = &files }

// Tick is for every roster.TellEvery. It returns what to propose and, at the leader, verdicts that must be committed
// in order and in its term, or not at all. earliest is the earliest that the date may be.
func (d *Registrar) Tick(now, earliest time.Duration) (proposals, verdicts []roster.Entry) {
	d.asking = slices.DeleteFunc(d.asking, func(a *asker) bool {
		if !a.done && (now > a.until || d.settled(a)) {
			a.call.dismiss(a)
		} else if !a.done {
			proposals = append(proposals, d.propose(now, a)...)
		}
		return a.done
	})
	if d.judge != nil {
		verdicts = d.judge.Decide(now, earliest)
		if d.notifications.rolls >= maxNotification { // as they stay, if no relay reports here
			d.expireNotifications(now)
		}
		for _, call := range d.judge.Rolls() {
			if !d.callRoll(now, call) {
				d.judge.Uncalled(now, call)
			}
		}
	}
	return proposals, verdicts
}

// Testify returns what to tell the leader's Hear, every roster.TellEvery and even if there is no leader.
func (d *Registrar) Testify(now time.Duration) roster.Testimony {
	t := d.witness.Testify(now)
	t.Relays, d.calm.asked = d.relays.sum(now), now
	t.Census, t.Complete = len(d.relays.census.relays), d.relays.expects && d.Counting(now) == nil
	return t
}

// Hear reports false if this coordinator does not lead.
func (d *Registrar) Hear(now time.Duration, t roster.Testimony) (roster.Receipt, bool) {
	if d.judge == nil {
		return roster.Receipt{}, false
	}
	r := d.judge.Hear(now, t)
	r.Clock, r.Applied = now+d.calm.ahead, d.roster.Date()
	return r, true
}

// Unled reports that no leader has lately answered this registrar.
func (d *Registrar) Unled(now time.Duration) bool { return now-d.led > cutOffAfter }

// Receive takes what the leader's Hear returned.
func (d *Registrar) Receive(now time.Duration, r roster.Receipt) {
	if d.Unled(now) { // what was proposed meanwhile is lost
		for _, a := range d.asking {
			a.due = min(a.due, now)
		}
	}
	d.witness.Take(now, r)
	d.keepUp(now, r)
	d.relays.census.complete = d.relays.census.complete || r.Complete
	d.relays.census.most, d.led = r.Census, now
}
