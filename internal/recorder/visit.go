package recorder

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
)

const (
	// outOfReach is how long a party is silent before the SDK says so too.
	outOfReach = 1500 * time.Millisecond
	// reloadWithin is time enough to reload a page, and returnWithin to start an application again.
	reloadWithin, returnWithin = 15 * time.Second, time.Minute
	// meetWithin is how much later than a newcomer the others may be heard again, when the recorder was cut off from them all.
	meetWithin = 5 * time.Second
	// sameWithin is how many seconds apart two claims "since" may be that were worked out for one visit.
	sameWithin = 5
	// roughWithin is the same for claims that were guessed. Nearer ones are told apart by who came and went, and farther ones are of two visits.
	roughWithin = 120
)

// A visit says whom a recording is of, and when it is over. A call's name may be used again, and the next visit must not be recorded.
//
// It begins with the first party that is met, and takes in each stay that dialled while somebody of the visit was there. A party
// whose connection broke may also dial again into an empty call, and so may one that has been alone from the start. Recorders count for nothing.
// Who is there cannot tell those cases, or a handover, from the next visit. Tokens can, by their claim "since".
// Where they do not, a new person may be of either visit, and is recorded in another file.
type visit struct {
	// heard is when any of its people last was, or when the recorder began.
	heard  time.Time
	people map[string]*person
	// stranger is since when somebody has been met who is not of the visit, or zero.
	stranger time.Time
	// began is when it met its first person, and expects says that somebody who would be of it has dialled, and is yet to be met.
	began   time.Time
	expects bool
	// since is the recorder's own claim, or 0.
	since int64
	// overran is the latest claim that is known to be of a visit before the recorder's, or 0: somebody had a place by it before that was due.
	overran int64
	// waits says that a visit before the recorder's has ended.
	waits bool
	// next is the party that came with a token of a later visit, if one has.
	next string
	// unsure is the party that may be of a later visit, if one has come.
	unsure string
	// earlier are the people of the file before.
	earlier map[string]*person
}

// A person is a party's latest stay in a visit.
type person struct {
	title string
	// stays counts its party's that were first met in the visit, and stay names the latest.
	stays, stay int
	// visit is its token's claim, or 0. Of the claims of all its stays in the file, earliest and newest are the two ends.
	visit, earliest, newest int64
	// heard is when it last was, and heardBefore the same by the look before.
	heard, heardBefore time.Time
	listed, silent     bool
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

// look takes the attendance, and returns who is of the visit and who is not, or not yet.
func (v *visit) look(now time.Time, all []endpoint.Attendee) (in, out []endpoint.Attendee) {
	listed, strangers := map[string]bool{}, false
	for _, a := range all {
		if p := v.of(a.Party, a.Stay); p != nil && !a.Unmet {
			if p.silent = a.Silent >= outOfReach; a.HungUp {
				p.heard, p.listed, p.silent = now.Add(-a.Silent), false, false
			}
			v.heard = later(v.heard, now.Add(-a.Silent))
		}
	}
	for _, a := range all {
		if a.Recorder || a.HungUp {
			continue
		}
		a.Unmet = a.Unmet || a.Undated && v.of(a.Party, a.Stay) == nil
		if a.Unmet || !v.admit(now, a) {
			out, strangers = append(out, a), strangers || !a.Unmet
			continue
		}
		p := v.people[a.Party]
		p.heardBefore, p.heard, p.silent = p.heard, now.Add(-a.Silent), a.Silent >= outOfReach
		if p.heard.Sub(p.heardBefore) >= outOfReach {
			p.outage = span{p.heardBefore, p.heard}
		}
		in, listed[a.Party], v.heard = append(in, a), true, later(v.heard, p.heard)
	}
	for party, p := range v.people {
		p.listed = listed[party]
	}
	if v.began.IsZero() && len(in) > 0 {
		v.began = now
	}
	v.expects = slices.ContainsFunc(out, func(a endpoint.Attendee) bool { return a.Unmet && v.cameDuring(a.Party, now.Add(-a.Stayed)) })
	if !strangers {
		v.stranger = time.Time{}
	} else if v.stranger.IsZero() {
		v.stranger = now
	}
	return in, out
}

// cameDuring reports whether a party was first listed while the visit went on. One that was listed from the start may have crashed long before.
func (v *visit) cameDuring(party string, at time.Time) bool {
	return !at.After(v.heard) && (v.people[party] != nil || at.After(v.began))
}

// of returns the person whose stay that is, or nil if it is not of the visit.
func (v *visit) of(party string, stay int) *person {
	if p := v.people[party]; p != nil && p.stay == stay {
		return p
	}
	return nil
}

func (v *visit) admit(now time.Time, a endpoint.Attendee) bool {
	if v.of(a.Party, a.Stay) != nil {
		return true
	}
	title, dialled, was := a.Party, now.Add(-a.Stayed), v.people[a.Party]
	if a.Name != "" {
		title = fmt.Sprintf("%s (%s)", a.Name, a.Party)
	}
	own := v.since != 0 && max(a.Visit-v.since, v.since-a.Visit) <= sameWithin
	if own && v.early() && !v.began.IsZero() {
		v.unsure = a.Party
		return false
	}
	if !own && v.precedes(a, dialled) {
		v.next = a.Party
		return false
	}
	returns := was != nil && was.title == title && v.awaits(was, dialled)
	if len(v.people) > 0 && dialled.After(v.heard) && !returns {
		return false
	}
	if known := was != nil && was.title == title; (!known || a.Visit != 0) && v.mayPrecede(a, dialled) {
		v.unsure = a.Party
		return false
	}
	p := &person{title: title, stays: 1, stay: a.Stay, visit: a.Visit, earliest: a.Visit, newest: a.Visit, heard: dialled}
	if a.Visit != 0 && a.Visit+max(sameWithin, int64(a.Into.Seconds())) < v.since {
		v.overran = max(v.overran, a.Visit)
	}
	if was != nil {
		p.stays, p.newest = p.stays+was.stays, max(p.newest, was.newest)
		p.earliest = min(cmp.Or(p.earliest, was.earliest), cmp.Or(was.earliest, p.earliest))
	} else if before := v.earlier[a.Party]; before != nil && before.stay == a.Stay {
		p.stays = 0
	}
	v.people[a.Party] = p
	return true
}

// isLast reports whether a claim is of a visit before the recorder's, whenever its bearer dialled.
func (v *visit) isLast(claim int64) bool {
	shown := claim != 0 && claim <= v.overran+sameWithin && claim+sameWithin < v.since
	return shown || wellBefore(claim, v.since)
}

// wellBefore reports whether two claims alone show that the first is of an earlier visit.
func wellBefore(claim, other int64) bool { return claim != 0 && claim+roughWithin < other }

// latest returns the latest claim of its people, or 0.
func (v *visit) latest() (claim int64) {
	for _, p := range v.people {
		claim = max(claim, p.visit)
	}
	return claim
}

// early reports that all of its people seem to be of a visit before the recorder's, which has run over its time.
func (v *visit) early() bool {
	for _, p := range v.people {
		if !v.isLast(p.visit) {
			return false
		}
	}
	return len(v.people) > 0
}

// turns reports whether what follows belongs in another file.
func (v *visit) turns(now time.Time) bool { return v.unsure != "" || v.early() && v.deserted(now) }

// deserted reports that everybody has left, and nobody is awaited.
func (v *visit) deserted(now time.Time) bool {
	empty := len(v.people) > 0 && !v.expects
	for _, p := range v.people {
		empty = empty && !p.listed && !v.awaits(p, now)
	}
	return empty && now.Sub(v.heard) > hold
}

// mayPrecede reports whether a new stay may be of a later visit: its token does not name this one, and either names one that
// began well after it or while it was recorded, or came after one of its people had gone.
func (v *visit) mayPrecede(a endpoint.Attendee, dialled time.Time) bool {
	latest, parted := cmp.Or(v.latest(), v.since), false
	for party, p := range v.people {
		parted = parted || p.goneBy(dialled, party == a.Party)
	}
	if v.began.IsZero() || a.Visit != 0 && a.Visit <= latest+sameWithin {
		return false
	}
	within := a.Visit != 0 && dialled.Add(-a.Into).After(v.began)
	return parted || within || wellBefore(latest, a.Visit)
}

// goneBy reports whether it had left, or lost touch, by some time. If another has replaced it, it is no longer there.
func (p *person) goneBy(t time.Time, replaced bool) bool {
	gone := replaced || !p.listed || p.silent
	return gone && t.After(p.heard)
}

// precedes reports whether a stay's token is of a visit that began only after one of this one's people had gone, or after the recorder began to wait for them and well after its own.
// A claim that merely differs proves nothing, since it may have been worked out afresh for each token.
func (v *visit) precedes(a endpoint.Attendee, dialled time.Time) bool {
	begins, parted := dialled.Add(-max(a.Into-time.Second, 0)), false // the claim is in whole seconds
	if len(v.people) == 0 {
		if v.waits && wellBefore(v.since, a.Visit) {
			return true
		}
		return v.since != 0 && a.Visit > v.since+int64(reloadWithin.Seconds()) && begins.After(v.heard)
	}
	for party, p := range v.people {
		if p.visit == 0 || p.visit >= a.Visit {
			return false
		}
		parted = parted || p.goneBy(begins, party == a.Party)
	}
	return parted
}

// awaits reports whether a person who dials again at some time goes on with the visit, though nobody else is there.
func (v *visit) awaits(p *person, at time.Time) bool {
	if p.hungUp() {
		return len(v.people) == 1 && at.Sub(p.heard) < reloadWithin
	}
	return at.Sub(p.heard) < returnWithin
}

func (p *person) hungUp() bool { return !p.listed && !p.silent }

// endedBefore reports whether the visit is sure to have: everybody has hung up, but for those whom the others had long gone on without.
func (v *visit) endedBefore(t time.Time) bool {
	for _, p := range v.people {
		if !p.hungUp() && v.awaits(p, v.heard) {
			return false
		}
	}
	return len(v.people) > 0 && t.After(v.heard)
}

// over says why the visit is, or nothing while it is not.
func (v *visit) over(now time.Time, idle time.Duration) string {
	switch quiet := now.Sub(v.heard); {
	case v.next != "":
		return fmt.Sprintf("the token of %s says that the next visit has begun", v.next)
	case v.turns(now): // the next file will see
	case v.deserted(now):
		return "everybody has left"
	case quiet > max(idle, outOfReach):
		return fmt.Sprintf("nobody else has been in the call for %v", idle)
	case quiet > returnWithin && !v.stranger.IsZero() && now.Sub(v.stranger) > meetWithin:
		return "those who were recorded have gone, and the next visit has begun"
	}
	return ""
}
