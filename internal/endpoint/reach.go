package endpoint

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// unmetAfter is longer than two parties take to meet, even over a satellite or where UDP is blocked.
const unmetAfter = 5 * time.Second

// watchUnmet tells the application of each party that the coordinators have in the call and that we have long failed to meet, and of what becomes of it.
func (e *Endpoint) watchUnmet(now time.Duration) {
	for name, since := range e.strangers {
		if now-since >= unmetAfter && !e.ending.hungUp && !slices.Contains(e.unreached, name) {
			e.unreached = append(e.unreached, name)
			e.events(now, event.Reach{Party: name, Unmet: true})
		}
	}
	e.unreached = slices.DeleteFunc(e.unreached, func(told string) bool {
		for name := range e.strangers {
			if name == told {
				return false
			}
		}
		met := e.met(told)
		e.events(now, event.Reach{Party: told, Reachable: met, Unmet: !met, Left: !met})
		return true
	})
}

// strangers yields those whom the coordinators have in the call but we have not met, and when we first heard of each.
func (e *Endpoint) strangers(yield func(name string, since time.Duration) bool) {
	for slot, p := range e.peers {
		if a := e.notes.accounts[slot]; a == nil || a.Parting() || p != nil && p.run != nil {
			continue
		}
		if name := e.notes.read[slot].Party; name != e.c.Party && !e.met(name) && !yield(name, e.notes.firstAt[slot]) {
			return
		}
	}
}

func (e *Endpoint) met(name string) bool {
	return slices.ContainsFunc(e.peers[:], func(p *peer) bool { return p.present() && p.Party == name && p.run.proven })
}
