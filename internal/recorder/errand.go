package recorder

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint"
)

// `harborline token --since 10m` works its claim out afresh each time, so a recorder's may be a little off that of its visit.
// It does not stop for a claim within sameWithin seconds of its own, nor warn of one within roughWithin. Neither puts anybody in a file.
const sameWithin, roughWithin = 5, 120

// An errand is the visit that a recorder was sent for. It decides only when to stop, and what to warn of.
type errand struct {
	// since is the recorder's own claim, or 0.
	since int64
	// waits says that a visit before its own has ended.
	waits bool
}

// wellBefore reports whether two claims show that the first is of an earlier visit.
func wellBefore(claim, other int64) bool { return claim != 0 && claim+roughWithin < other }

// early reports that all of its people are of a visit before the recorder's, which has run over its time.
func (v *visit) early() bool {
	for _, p := range v.people {
		if !wellBefore(p.claim, v.since) {
			return false
		}
	}
	return len(v.people) > 0
}

// isOutlasted reports whether a newcomer's token says that the recorder's visit is over: it names a later one, which began
// after somebody here had gone, or while the recorder waited in vain.
func (v *visit) isOutlasted(now time.Time, a endpoint.Attendee) bool {
	if v.since == 0 || a.Visit <= v.since+sameWithin {
		return false
	}
	begins, parted := now.Add(-a.Stayed-max(a.Into-time.Second, 0)), false // the claim is in whole seconds
	if len(v.people) == 0 {
		return begins.After(v.heard) || v.waits && wellBefore(v.since, a.Visit)
	}
	for _, p := range v.people {
		if p.claim == 0 || p.claim >= a.Visit {
			return false
		}
		gone := !p.listed || p.silent
		parted = parted || gone && begins.After(p.heard)
	}
	return parted
}
