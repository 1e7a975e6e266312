package route

import "time"

// This file decides when a Presence is worth its bytes. On a thin link they compete with the
// picture, and the queue that they build puts more paths in doubt: see journal/groups.md.

// In a group, a peer's idle paths together are tried no more often than fewPaths would be.
const fewPaths = 3

// thinGap holds Presence to about 30 kbit/s, once it has run thinBurst ahead of that. A plain failover stays within the burst.
const thinGap, thinBurst = 40 * time.Millisecond, 300 * time.Millisecond

// works reports that a path has nothing to prove. If the peer does not hear us, it does the asking.
func (w *path) works(m presence) bool { return w.proven && m.flags&hearsYou != 0 && w.checked == 0 }

// keepBeat fills a silence that the path has promised not to leave. One packet serves all who are there by the same relay.
func (r *Router) keepBeat(w *path, m presence, out Output) {
	if !w.works(m) || w.relay == nil && w.state != Open || !r.reached(w.sent+m.every) {
		return
	}
	to := w.Far.Lane.Mask()
	for p := range r.eachPeer {
		for _, o := range p.paths {
			if w.relay != nil && o.relay == w.relay && o.near == w.near && o.said&beats != 0 && r.now > o.sent+m.every/4 {
				to, o.sent = to|o.Far.Lane.Mask(), r.now
			}
		}
	}
	w.sent = r.now
	out.Beat(w.Path, to)
	r.reached(w.sent + m.every)
}

func (r *Router) shouldTell(p *peer, w *path) bool {
	if p.acked == r.told.version || r.justTold(p, w) {
		return false
	}
	if p.lost != 0 {
		// A search needs no word, and on a thin link every byte delays the new path.
		return !p.everOpen || r.now > p.lost+slowest || r.now < w.heard+quickest || w.state == Doubted && !w.stranded()
	}
	return w.state == Open && (w.busy(r.now) || !p.has(func(w *path) bool { return w.state == Open && w.busy(r.now) }))
}

// justTold holds whereabouts back. They ask for an answer, which carries the
// peer's and asks again; behind a queue, that alone would fill a thin link.
func (r *Router) justTold(p *peer, w *path) bool {
	if !r.inGroup(p) {
		return r.now < w.toldAt+busyEvery && (w.toldVersion == r.told.version || r.now < w.toldAt+2*beat)
	}
	return r.now < w.toldAt+2*busyEvery ||
		w.relay == nil && !w.busy(r.now) && p.has(func(w *path) bool { return w.relay != nil && r.hears(w) })
}

// SetThin says whether the uplink is so thin that Presence and notes would crowd out the picture.
func (r *Router) SetThin(thin bool) { r.thin = thin }

// nextPresence is when a path's next Presence is due. On a thin uplink all paths
// share one every thinGap, those in use counting double. Media need not wait for it, so that delays little.
func (r *Router) nextPresence(p *peer, w *path, m presence) time.Duration {
	due := r.presenceWanted(p, w, m)
	if !r.thin || !p.everOpen || w.presented == 0 || r.talkedUntil < r.now+thinBurst {
		return due
	}
	var gap time.Duration
	for p := range r.eachPeer {
		gap += thinGap * time.Duration(len(p.paths))
	}
	if w.relay != nil && w.busy(r.now) {
		gap /= 2
	}
	return max(due, w.presented+min(gap, idleEvery))
}

func (r *Router) presenceWanted(p *peer, w *path, m presence) time.Duration {
	const steady = hearsYou | wantsPath | beats
	changed := (m.flags^w.said)&steady != 0 && w.proven
	switch {
	case w.owed || changed || w.presented == 0:
		return 0
	case w.works(m) && m.flags&asks != 0 && w.toldVersion != r.told.version:
		return w.presented + beat
	case w.works(m):
		return w.presented + max(m.every, min(r.config.Beat/beat*busyEvery, idleEvery)) // thin media thins these alike
	case w.relay == nil && r.groupFailingOver(p):
		return w.presented + 2*busyEvery // the group will not use it yet
	case w.relay != nil && w.link().silent(r.now) && w.link().misses > 1:
		return w.presented + idleEvery // the Pings will show when the relay is back
	}
	first := firstRetry
	if w.relay != nil && p.everOpen && !w.meetsPeer() || w.relay == nil && r.inGroup(p) && len(r.ranked) > 0 {
		first = busyEvery / 2
	}
	wait := backoff(w.tries, first, r.longestRetry(p, w))
	if r.inGroup(p) && !w.busy(r.now) && w.tries > 0 {
		wait *= time.Duration(max(len(p.paths), fewPaths))
		wait /= fewPaths
	}
	return w.presented + wait
}

// longestRetry is how often a path that does not work is tried in the end.
func (r *Router) longestRetry(p *peer, w *path) time.Duration {
	switch {
	case p.lost != 0 && r.now < p.lost+believeFor && !r.weary(p):
		switch {
		case !w.proven && p.everOpen && w.relay == nil:
			return idleEvery
		case r.inGroup(p):
			return busyEvery
		}
		return busyEvery / 2
	case p.lost != 0 || w.proven:
		return 2 * busyEvery
	case w.relay != nil:
		return idleEvery
	}
	return mirrorEvery / 4 // both NATs must still hold the mappings of the last try
}
