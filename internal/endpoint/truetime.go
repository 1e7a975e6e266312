package endpoint

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/sounding"
)

// bothTiming after our first round trip with a peer, we have sent it a Presence that completes its own.
const bothTiming = 250 * time.Millisecond

// trueTime is the application's word on the time, or else the relays'. Theirs is taken only where
// it helps: on a short path round trips are tight enough, and a long link has a rule of its own.
func (e *Endpoint) trueTime(now time.Duration, by route.Path) (clock.Vouch, bool) {
	if e.vouch != nil {
		return *e.vouch, true
	}
	p := e.peer(by.Far.Lane.Slot())
	if own := e.router.OwnRoundTrip(by.Near.Lane); own < frame.Deadline/4 && p.trip < frame.Deadline/2 || own > clock.LongLink {
		return clock.Vouch{}, false
	}
	ahead, within, ok := e.router.TrueTime(now + e.dialled)
	return clock.Vouch{At: now, Ahead: ahead + e.dialled, Within: within}, ok
}

// ownLink is the least round trip over a path's near leg, or 0 if it is unknown or must not be relied on.
func (e *Endpoint) ownLink(p route.Path) time.Duration {
	if e.c.LongLink == LongLinkNever {
		return 0
	}
	return e.router.OwnRoundTrip(p.Near.Lane)
}

// even reports whether a direction of our link on a path, if that link is long, may be taken to be no slower than the other.
func (e *Endpoint) even(now time.Duration, r *run, path route.Path, d sounding.Direction) bool {
	if e.c.LongLink == LongLinkAssumed {
		return e.router.Steady(path.Near.Lane)
	}
	if r == nil {
		return false
	}
	// A jam may take the place of what was sounded, or come over from the other direction. The clocks' bounds
	// give that away, but only if the parties were already timing each other when the link was last seen clear.
	sent, returned, timed := r.lead.FirstTrip(wayOf(path))
	if !timed {
		return false
	}
	now, sent, returned = now+e.dialled, sent+e.dialled, returned+e.dialled
	proof := e.router.Proof(path.Near.Lane, d, sent)
	return proof.Long(sent) || proof.ClearSince(d, now, returned+bothTiming)
}

// needsSounding reports whether any deadline may have to rest on a long link of ours being even.
func (e *Endpoint) needsSounding() bool {
	if e.c.LongLink != LongLinkIfIdle || e.ending.hungUp {
		return false
	}
	met := false
	for _, p := range e.peers {
		if p != nil && p.run != nil {
			if met = true; !p.run.lead.IsVouched() {
				return true
			}
		}
	}
	return !met && e.vouch == nil
}

// learnClock narrows the bounds on a run's clock with one echo of ours, by every rule that applies.
func (e *Endpoint) learnClock(now time.Duration, r *run, in body.Presence, echo body.Echo, by route.Path) {
	r.lead.Echoed(now, echo.Sent, echo.Arrived)
	if v, ok := e.trueTime(now, by); ok && in.Vouched {
		r.lead.Vouched(now, now-min(now-echo.Sent, time.Second), v, in.Ahead, in.Within+(now-echo.Sent)/1000)
	}
	if !in.Mirrored {
		return // two networks are not even with each other
	}
	r.lead.Assume(clock.Trip{
		Way: wayOf(by), Sent: echo.Sent, Arrived: echo.Arrived, Answered: in.Sent, Returned: now,
		Links: [2]time.Duration{e.ownLink(by), in.OwnLink}, Direct: by.Relay == "",
		Even: [2]bool{e.even(now, r, by, sounding.Down), in.Even},
	})
	e.ending.assumed = e.ending.assumed || r.lead.Assumed(now)
}

func wayOf(p route.Path) clock.Way {
	return clock.Way{byte(p.Near.Lane), p.Near.Life, byte(p.Far.Lane), p.Far.Life}
}
