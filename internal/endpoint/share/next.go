package share

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

const (
	// Frames are skipped while the uplink is skipBacklog behind.
	skipBacklog = 55 * time.Millisecond
	// So they are behind as long a queue anywhere, if they would arrive nearlyLate or less before their deadline.
	nearlyLate = 60 * time.Millisecond
	// No more than mostSkips are skipped in a row if the next would be in time, and no more than
	// starving if we only believe that it would not. A share under audioOnly, which is the floor with its overheads, gets video only while no queue stands.
	mostSkips, starving = 4, 10
	audioOnly           = 238_000.0 / 8
	// The uplink is held to leastUplink instead: its estimate dips while it drains, and its backlog guards the audio anyway.
	leastUplink = 186_000.0 / 8
	// After adrift with no path known to work, the picture drops to the floor: nothing would tell us of a queue.
	adrift = 150 * time.Millisecond
	// A TCP leg starts with a small window, so it stays at the floor for warming after it opens.
	warming = 300 * time.Millisecond
	// A receiver that has been silent for gone is sent nothing, as in a call of two.
	gone = 3 * time.Second
)

// OverBudget is the reason for skipping a frame that would do no harm, but is not paid for.
const OverBudget = "over budget"

// Next chooses the size of a member's next frame.
func (g *Group) Next(now time.Duration, m *Member, o plan.Outlook, f plan.Frame) plan.Choice {
	if m.out {
		return plan.Choice{Why: "audio only"}
	}
	if m.Unproved && m.Stream {
		m.coldUntil = now + warming
	}
	c := g.budgeted(now, m, o, f)
	starved := m.skipped >= starving && o.Silent < gone && g.Backlog(now) < frame.Deadline/2 && g.fitsVideo(m)
	unmeasured := g.uplink.at == 0
	if c.Kbps == 0 && starved || c.Kbps > 0 && (unmeasured || now-g.workedAt > adrift || m.Stream && now < m.coldUntil) {
		c.Kbps, c.Why = frame.MinKbps, "floor"
	}
	if m.skipped++; c.Kbps > 0 {
		m.skipped = 0
	}
	return c
}

// CanTake reports that a member's downlink is no reason to keep the smallest frame from it.
func (g *Group) CanTake(m *Member) bool {
	return g.Shared() && g.fitsVideo(m) && m.outlook.Silent < fresh && m.downlink.queue < frame.Deadline/2
}

func (g *Group) fitsVideo(m *Member) bool {
	return g.rate/g.uploads() > leastUplink && m.equal > audioOnly
}

// uploads is how many times a packet for all the members goes on the uplink.
func (g *Group) uploads() (n float64) {
	var seen [frame.MaxLayers]bool
	for _, m := range g.members {
		if !seen[m.Upload] {
			seen[m.Upload], n = true, n+1
		}
	}
	return n
}

func (g *Group) budgeted(now time.Duration, m *Member, o plan.Outlook, f plan.Frame) plan.Choice {
	// Frames come out larger or smaller than asked, and repair is never quite what was expected.
	bytes := m.budget * plan.Interval.Seconds()
	m.owed = min(max(m.owed-bytes, -bytes), 6*max(bytes, leastFrame))
	c := plan.Budgeted(o, (bytes-repay*m.owed)/m.cost, f.Cost)
	c.Kbps = min(c.Kbps, o.Wary(min(g.rate/float64(len(g.members)), m.equal), f.Cost))
	if m.stalled() || m.Stream && o.Queue >= streamQueue { // the path's own forecast sees a stall sooner than any budget
		if alone := plan.Next(o, f); alone.Kbps < c.Kbps {
			return alone
		}
	}
	switch {
	case f.Skipped >= mostSkips && o.Arrival() < frame.Deadline && g.fitsVideo(m):
		return c // a poor picture, but not a frozen one
	case !g.fitsVideo(m) && o.Queue > rise:
		return plan.Choice{Why: "audio only"}
	case g.Backlog(now) > skipBacklog, o.Arrival() > frame.Deadline-nearlyLate && o.Queue > skipBacklog:
		return plan.Choice{Why: "draining"}
	case c.Kbps == frame.MinKbps && m.owed > 3*leastFrame:
		return plan.Choice{Why: OverBudget} // below the encoder's least rate, only skipping keeps the budget
	}
	return c
}
