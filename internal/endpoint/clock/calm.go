package clock

import "time"

const (
	// A marker is on the floor if it comes within calmMargin of the quickest, and exactly so within exactMargin.
	// A queue at 100 Mbit/s wanders by more, and a busy host often by less: see journal/long-links.md.
	calmMargin  = 300 * time.Microsecond
	exactMargin = 100 * time.Microsecond
	// calmShare of the markers since the floor was found must be on it.
	calmShare = 0.3
	// A link is still if stillShare of them are, as on a busy host, or if exactShare of those
	// are exactly on it, as on a thin link where the others wait behind our own packets.
	stillShare, exactShare = 0.8, 0.85
	// The floor must have stood for stillFor or else restlessFor, and for patience times as long as it took to find.
	stillFor, restlessFor = 700 * time.Millisecond, 2500 * time.Millisecond
	patience              = 2
	// calmLoad is the bytes that must have passed meanwhile. They would raise a standing queue by 3 ms at 100 Mbit/s.
	calmLoad = 40_000
	// The counts are halved at calmFresh markers, so that a bad start is not held against a link for ever.
	calmFresh = 150
)

// calm follows the floor under one path's delay. A queue's delay wanders as it gains and loses packets, and
// rises with what we add to it. Distance is a floor that packets keep coming back to, and never go under.
type calm struct {
	// least is the quickest lately, and first the one that found this floor. Each allows for drift, its own way.
	least, first time.Duration
	// began is when the first marker was sent, since the one that found this floor, and sent the last.
	began, since, sent   time.Duration
	loadSince            int // bytes that had passed by then
	markers, near, exact float64
}

func newCalm(sent, took time.Duration, load int) *calm {
	return &calm{least: took, first: took, began: sent, since: sent, sent: sent, loadSince: load}
}

// add takes a marker, which came after load bytes in all, and reports whether the floor has proved firm.
func (c *calm) add(sent, took time.Duration, load int) bool {
	if sent < c.sent {
		return false
	}
	drift := 2 * (sent - c.sent) / driftDivisor
	c.least, c.first, c.sent = min(c.least+drift, took), c.first-drift, sent
	if took < c.first-calmMargin { // so it was a queue after all
		*c = calm{least: took, first: took, began: c.began, since: sent, sent: sent, loadSince: load}
	}
	if c.markers++; c.markers > calmFresh {
		c.markers, c.near, c.exact = c.markers/2, c.near/2, c.exact/2
	}
	if took > c.least+calmMargin {
		return false
	}
	if c.near++; took <= c.least+exactMargin {
		c.exact++
	}
	enough := restlessFor
	if c.still() {
		enough = stillFor
	}
	return c.near >= calmShare*c.markers && sent-c.since >= max(enough, patience*(c.since-c.began)) && load-c.loadSince >= calmLoad
}

func (c *calm) still() bool { return c.near >= stillShare*c.markers || c.exact >= exactShare*c.near }
