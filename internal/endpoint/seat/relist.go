package seat

import (
	"slices"
	"time"
	"unique"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
)

// This file is how a party notices, before it needs them, that its relays have been moved or replaced.

const (
	// A relay that lets unheardRounds of probes go by is silent.
	unheardRounds = 3
	unheardFor    = (2*unheardRounds - 1) * probeEvery / 2
	// Beside a home that loses under clearLoss of its probes, that is no accident.
	clearLoss = 0.05
	// A doubt about the list draws a Hello within relistSpread. It may be false, so the next waits for relistGap, and ever longer.
	relistSpread, relistGap = 2 * time.Second, 10 * time.Second
)

// A relist paces the Hellos that ask for a new list.
type relist struct {
	askAt, urgentUntil, quietUntil time.Duration
	// standbyAt is when any relay but the home last answered a probe, and alone how many the home has answered since.
	standbyAt    time.Duration
	alone, asked uint8
	rumour       rumour
}

// A rumour is another relay's word that a silent one has moved. It may be a lie, so it is tried only while no coordinator
// answers, and in turn with the address that a coordinator gave.
type rumour struct {
	of           *Relay
	given, heard unique.Handle[site]
	// turned is when the relay was last put at either.
	turned time.Duration
}

// hearOfMove takes such a word. One that has proved true is kept.
func (s *Seats) hearOfMove(y *Relay, e table.Entry) {
	y.Health = 0
	s.askForList()
	if m := &s.relist.rumour; m.of == nil || m.of != y && s.unheard(m.of) {
		s.dropRumour()
		e.Region = y.Region()
		*m = rumour{of: y, given: y.site, heard: siteOf(e)}
	}
}

func (s *Seats) tryRumour() {
	r, m := &s.relist, &s.relist.rumour
	if unanswered := r.urgentUntil != 0 && s.Now >= r.urgentUntil; m.of == nil || !unanswered {
		return
	}
	asked := m.of.anyLink(func(k *Link) bool { return k.last > m.turned })
	due := m.turned == 0 || asked && s.Now > m.turned+unheardFor
	if !due || !s.unheard(m.of) {
		return
	}
	if m.turned = s.Now; m.of.site == m.heard {
		m.of.site = m.given
	} else {
		m.of.site, m.of.superseded = m.heard, false
	}
}

// settleRumour takes a coordinator's list. A relay that is not on it stays where it answers, like one that is known only from news.
func (s *Seats) settleRumour(list []table.Entry) {
	y := s.relist.rumour.of
	if y == nil || s.unheard(y) || slices.ContainsFunc(list, func(e table.Entry) bool { return e.ID == y.ID() }) {
		s.dropRumour()
	} else {
		y.vouched = false
	}
}

// dropRumour puts its relay back.
func (s *Seats) dropRumour() {
	if m := s.relist.rumour; m.of != nil {
		m.of.site, s.relist.rumour = m.given, rumour{}
	}
}

func (s *Seats) unheard(y *Relay) bool {
	return !y.anyLink(func(k *Link) bool { return s.Now < k.Heard+unheardFor })
}

// countAnswer takes the answer to a probe. Where there are more relays than are probed, the home's news of them comes too slowly to replace all the standbys.
func (s *Seats) countAnswer(y *Relay, k *Link) {
	r := &s.relist
	if y != s.order[0] || r.standbyAt == 0 {
		r.standbyAt, r.alone = s.Now, 0
	} else if r.alone = OneMore(r.alone); r.alone >= unheardRounds && s.Now > r.standbyAt+unheardFor && k.gauge.loss < clearLoss && len(s.ranked) > watched {
		s.askForList()
	}
}

func (s *Seats) askForList() {
	if r := &s.relist; r.askAt == 0 && s.Now >= r.quietUntil {
		r.askAt = s.Now + s.jitter(0, relistSpread)
	}
}

// Outdated reports that it is time to ask a coordinator for its list.
func (s *Seats) Outdated() bool {
	r := &s.relist
	if r.askAt == 0 || !s.Reached(r.askAt) {
		return false
	}
	r.askAt, r.urgentUntil, r.asked = 0, s.Now+time.Second, OneMore(r.asked)
	r.quietUntil = s.Now + Backoff(r.asked, relistGap, meet.CheckInEvery)
	return true
}

// WantsList reports that that Hello has only just been asked for, and is unanswered.
func (s *Seats) WantsList() bool { return s.Now < s.relist.urgentUntil }
