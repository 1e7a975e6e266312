package peers

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// Parties that have met stay together for as long as they like. Whether two may
// first meet is up to their tokens, and each of them works it out alike from the certificates.

// partingFor is how long a party that we may not meet is still answered, so that it sees our certificate too.
const partingFor = 2 * time.Second

// date is the coordinators' time, in seconds since the Unix epoch.
func (m *Members) date(now time.Duration) int64 {
	return m.place.granted + int64((now-m.place.grantedAt)/time.Second)
}

// mostMet stays are remembered, in 50 kB.
const mostMet = 1024

// A metStay outlasts its slot and its name: one that slept may come back after any number of others.
type metStay struct {
	holder meet.Holder
	key    string
}

func (m *Members) noteMet(r *Run, b meet.Certificate) {
	s := metStay{b.Holder, string(r.Keys.Key)}
	others := slices.DeleteFunc(m.place.met, func(o metStay) bool { return o == s })
	m.place.met = append(others[max(len(others)+1-mostMet, 0):], s)
}

func (m *Members) hasMet(r *Run, b meet.Certificate) bool {
	return slices.Contains(m.place.met, metStay{b.Holder, string(r.Keys.Key)})
}

// mayMeet reports whether we have met a run's stay, or else whether our tokens allow it.
func (m *Members) mayMeet(now time.Duration, r *Run, b meet.Certificate) bool {
	return m.place.own.Meets(b, m.date(now)) || m.hasMet(r, b)
}

// bar turns a run away. If our own token alone is why, and we have nobody else, our stay is over.
func (m *Members) bar(now time.Duration, r *Run, b meet.Certificate) {
	if r.barredAt == 0 {
		r.barredAt = now
	}
	company := slices.ContainsFunc(slices.Concat(m.Slots[:], m.Former), func(p *Peer) bool { return p.Present() && now-p.HeardAt < ledger.Vanished })
	if !company && !m.owner.Progress().HungUp && b.GoodFor(m.place.own, m.date(now)) {
		m.refuse(now, meet.Expired)
	} else {
		m.tellApart(now, meet.Outdated)
	}
}

func (m *Members) tellApart(now time.Duration, why meet.Apart) {
	if m.date(now) >= m.place.own.Expires {
		why = meet.Outdated // it could not dial again
	}
	if !slices.Contains(m.place.toldApart, why) {
		m.place.toldApart = append(m.place.toldApart, why)
		m.events(now, event.Apart{Why: string(why)})
	}
}

// IgnoreBarred stops looking for those who were turned away, and waiting for their ledgers.
func (m *Members) IgnoreBarred(now time.Duration, p *Peer) {
	for _, r := range p.claimants {
		if r.barredAt == 0 || r.ignored || now < r.barredAt+partingFor {
			continue
		}
		if r.ignored = true; p.Run == nil && r == p.claimants[0] {
			m.router.Forget(now+m.dialled, p.Slot)
			m.forgetNoted(p.Slot)
		}
	}
}
