package recorder

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
)

const (
	// outOfReach is how long a party is silent before the SDK says so too.
	outOfReach = 1500 * time.Millisecond
	// awayAfter is how long a party is silent before that counts as leaving, as when its device sleeps. Any failover is over sooner.
	awayAfter = 10 * time.Second
	// reloadWithin is time enough to reload a page, and returnWithin to start an application again.
	reloadWithin, returnWithin = 15 * time.Second, time.Minute
	// meetWithin is how much later than a newcomer the others may be heard again, when the recorder was cut off from them all.
	meetWithin = 5 * time.Second
)

// A visit is the people of one file. A call's name may be used again, and nothing that the recorder sees tells a reload, a handover
// or a latecomer from the next patient. So it does not try: see journal/recording-visits.md.
//
// While all have the same claim "since", the backend has said that they are one visit, and they come and go freely.
// Otherwise a file has one conversation, with the wait before it and after it, and any other coming or going turns to another file.
// Recorders count for nothing.
type visit struct {
	errand
	// heard is when any of its people last was, or when the file began.
	heard  time.Time
	people map[string]*person
	// began is when it met its first person, and expects says that somebody dialled while they were there, and is yet to be met.
	began   time.Time
	expects bool
	// broken says that any of its people has left, and changed that those who are there now may be of another visit.
	broken, changed bool
	// newcomers are the parties that the last look met, and did not take in.
	newcomers []string
	// next is the party that came for a visit after the recorder's, if one has.
	next string
}

// A person is a party's latest stay in a visit.
type person struct {
	title string
	stay  int
	// claim is its token's "since", or 0.
	claim int64
	// heard is when it last was, and heardBefore the same by the look before.
	heard, heardBefore time.Time
	listed, silent     bool
	// left says that it has hung up, been replaced or been away, and has not been taken back.
	left bool
	// outage is the last time for which it was out of reach.
	outage span
}

// unseenSince returns since when a track may have been on that it has only now told of, and which last went on or off at some time.
func (p *person) unseenSince(on bool, changed time.Time) time.Time {
	lately := p.heard.Add(-meetWithin)
	if p.outage.until.After(lately) && (on || changed.After(p.outage.from)) { // one that has never been off may be dated from its party's dial
		return p.outage.from
	}
	if changed.After(lately) && changed.Before(p.heardBefore) {
		return changed
	}
	return p.heardBefore
}

// look takes the attendance, and returns who is in the file, and who cannot be recorded. Those who belong in the next file are neither.
func (v *visit) look(now time.Time, all []endpoint.Attendee) (in, out []endpoint.Attendee) {
	var present, newcomers []endpoint.Attendee
	for _, p := range v.people {
		p.listed = false
	}
	for _, a := range all {
		switch p := v.of(a.Party, a.Stay); {
		case a.Recorder:
		case a.HungUp:
			if p != nil {
				p.heard, p.silent = now.Add(-a.Silent), false
				v.heard = later(v.heard, p.heard)
			}
		case p != nil && !a.Unmet:
			p.attend(now, a)
			in, v.heard = append(in, a), later(v.heard, p.heard)
			if a.Silent < awayAfter {
				present = append(present, a)
			}
		case a.Unmet, a.Undated, a.Silent >= outOfReach:
			out = append(out, a)
		default:
			present, newcomers = append(present, a), append(newcomers, a)
		}
	}
	for _, p := range v.people {
		p.left = p.left || !p.listed
		v.broken = v.broken || p.left
	}
	v.newcomers = nil
	for _, a := range newcomers {
		if v.newcomers = append(v.newcomers, a.Party); v.isOutlasted(now, a) {
			v.next = a.Party
		}
	}
	if v.changed = v.changed || !v.takes(now, present); !v.changed && v.next == "" {
		for _, a := range newcomers {
			v.admit(now, a)
		}
		for _, a := range present {
			v.people[a.Party].left = false
		}
		in, v.newcomers = append(in, newcomers...), nil
	}
	v.expects = slices.ContainsFunc(out, func(a endpoint.Attendee) bool { return v.cameDuring(a.Party, now.Add(-a.Stayed)) })
	return in, out
}

// attend notes that it is still listed.
func (p *person) attend(now time.Time, a endpoint.Attendee) {
	p.left = p.left || now.Sub(p.heard) >= awayAfter
	p.heardBefore, p.heard, p.silent, p.listed = p.heard, now.Add(-a.Silent), a.Silent >= outOfReach, true
	if p.heard.Sub(p.heardBefore) >= outOfReach {
		p.outage = span{p.heardBefore, p.heard}
	}
}

// takes reports whether the file may go on with those who are there now.
func (v *visit) takes(now time.Time, present []endpoint.Attendee) bool {
	claims, silent := map[int64]bool{}, false
	for _, p := range v.people {
		claims[p.claim], silent = true, silent || p.silent
	}
	for _, a := range present {
		claims[a.Visit] = true
		// A token was signed before its device slept. It speaks for whoever wakes only to a recorder that was sent for one visit.
		if p := v.of(a.Party, a.Stay); p != nil && p.left && v.since == 0 {
			claims[0] = true
		}
	}
	if vouched := len(claims) == 1 && !claims[0]; vouched || len(v.people) == 0 {
		return true
	}
	delete(claims, 0)
	firstCompany := len(present) == 2 && len(claims) < 2 && !silent
	for _, a := range present {
		switch p := v.of(a.Party, a.Stay); {
		case v.broken && len(present) > 1: // another conversation
			return false
		case v.broken: // the last of them may stay on alone
			return p != nil && !p.left
		case p == nil && !firstCompany && !v.foundThere(now, a):
			return false
		}
	}
	return true
}

// foundThere reports whether a newcomer was in the call as the file began, and has only been slow to be met. One that is heard later was away.
func (v *visit) foundThere(now time.Time, a endpoint.Attendee) bool {
	return !now.Add(-a.Stayed).After(v.began) && now.Sub(v.began) < awayAfter
}

func (v *visit) admit(now time.Time, a endpoint.Attendee) {
	p := &person{title: a.Party, stay: a.Stay, claim: a.Visit, heard: now.Add(-a.Stayed)}
	if a.Name != "" {
		p.title = fmt.Sprintf("%s (%s)", a.Name, a.Party)
	}
	p.attend(now, a)
	if v.people[a.Party], v.heard = p, later(v.heard, p.heard); v.began.IsZero() {
		v.began = now
	}
}

// cameDuring reports whether a party was first listed while the visit went on. One that was listed from the start may have crashed long before.
func (v *visit) cameDuring(party string, at time.Time) bool {
	return !at.After(v.heard) && (v.people[party] != nil || at.After(v.began))
}

// of returns the person whose stay that is, or nil if it is not in the file.
func (v *visit) of(party string, stay int) *person {
	if p := v.people[party]; p != nil && p.stay == stay {
		return p
	}
	return nil
}

// turns reports whether what follows belongs in another file.
func (v *visit) turns(now time.Time) bool {
	lastVisitEnded := v.early() && v.deserted(now)
	return v.next == "" && (v.changed || lastVisitEnded)
}

// deserted reports that everybody has left, and nobody is awaited.
func (v *visit) deserted(now time.Time) bool {
	empty := len(v.people) > 0 && !v.expects
	for _, p := range v.people {
		empty = empty && !p.listed && !v.awaits(p, now)
	}
	return empty && now.Sub(v.heard) > hold
}

// awaits reports whether the recorder still waits for a person to dial again, though nobody else is there.
func (v *visit) awaits(p *person, now time.Time) bool {
	if hungUp := !p.silent; hungUp {
		return len(v.people) == 1 && now.Sub(p.heard) < reloadWithin
	}
	return now.Sub(p.heard) < returnWithin
}

// over says why the recording is, or nothing while it is not.
func (v *visit) over(now time.Time, idle time.Duration) string {
	switch {
	case v.next != "":
		return fmt.Sprintf("the token of %s says that the next visit has begun", v.next)
	case v.turns(now): // the next file will see
	case v.deserted(now):
		return "everybody has left"
	case now.Sub(v.heard) > max(idle, outOfReach):
		return fmt.Sprintf("nobody else has been in the call for %v", idle)
	}
	return ""
}
