package clock

import "time"

const (
	// A marker is on the floor if it comes within calmMargin of the quickest, and exactly so within exactMargin.
	// A queue at 100 Mbit/s wanders by more, and a busy host often by less: see journal/deadline.md.
	calmMargin  = 300 * time.Microsecond
	exactMargin = 100 * time.Microsecond
	// calmShare of the markers since the floor was found must be on it.
	calmShare = 0.3
	// A link is still if stillShare of them are exactly on it.
	stillShare = 0.75
	// The floor must have stood for stillFor to restlessFor, and for patience times as long as it took to find.
	stillFor, restlessFor = 700 * time.Millisecond, 2500 * time.Millisecond
	patience              = 4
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
	enough := max(stillFor+time.Duration(c.unrest()*float64(restlessFor-stillFor)), patience*(c.since-c.began))
	return c.near >= calmShare*c.markers && sent-c.since >= enough && load-c.loadSince >= calmLoad
}

// unrest runs from 0, on a still link, to 1 where no marker was exactly on the floor.
func (c *calm) unrest() float64 { return max(1-c.exact/c.markers/stillShare, 0) }
