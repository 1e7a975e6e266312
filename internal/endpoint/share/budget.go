package share

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/plan"
)

// Like most of this package's constants, these were set by trial on random groups: see journal/groups.md.
const (
	// Each frame repays this much of what earlier ones overspent.
	repay = 0.1
	// While a layer has under plenty times its need, uncertain repair is held back, by up to
	// thriftStep more each frame. With more, a freeze is the greater risk.
	plenty, thriftStep = 1.09, 0.02
	// A budget covers at least leastFrames of the smallest frames: under 15 a second is a freeze.
	leastFrames = 0.68
	// That holds for the uplink too, while its queue is under idleUplink.
	idleUplink = 20 * time.Millisecond
	// A frame with under scantSlack to spare is late behind any queue. So only scantSurplus of what nobody needs is used, and scantFill of the uplink.
	// That waits until the link has been full once: its estimate grows with its load, and would grow too slowly.
	scantSlack              = 90 * time.Millisecond
	scantSurplus, scantFill = 0.25, 0.9
	// Loss on a TCP leg beyond mostStreamLoss is of packets that went stale waiting for it, and repair would wait too.
	mostStreamLoss = 0.12
	// Layers stay as they are for settling after a failover, when key frames would hold up the new path.
	settling = 1200 * time.Millisecond
	// Trains that are spaced alike to their downlink's line rate show only that the uplink has more. It is given beyond times that.
	alike, beyond = 0.7, 1.6
	// leastFrame is about how many bytes the smallest frame takes on the wire.
	leastFrame = 760
	// Trains leave at paceTimes the video's rate. Faster ones would only collide with other senders'.
	paceTimes = 2.0
)

const (
	// Reports slow from quickReports to slowReports as the uplink goes from roomy to tight, in multiples of what the layers need.
	quickReports, slowReports = 40 * time.Millisecond, 62 * time.Millisecond
	roomy, tight              = 1.7, 1.1
	// On a thinUplink even those, with the early ones that losses call for, would take a sixth of it.
	thinReports, thinUplink = 80 * time.Millisecond, 650_000.0 / 8
	// Three full packets take a narrowUplink longer than a frame's interval.
	narrowUplink = 800_000.0 / 8
)

// A portion is what one member has been given.
type portion struct {
	demand
	// equal is an even share of its downlink, allowance our actual one, and audio what audio takes of that.
	equal, allowance, audio float64
	// asked is what we ask it for.
	asked float64
	// budget is its video's rate, and owed the bytes that its video has taken beyond it.
	budget, owed float64
	// thrift, from 0 to 1, is how far repair is held back.
	thrift float64
	// fresh and repair are the bytes of each that it was lately sent.
	fresh, repair float64
	// out says that it sits its layer out, and litAt is when its downlink last had room for video.
	out   bool
	litAt time.Duration
	// skipped counts the frames in a row that it has gone without.
	skipped int
	// choked is when its TCP leg last fell behind, and coldUntil when a new one will have opened its window.
	choked, coldUntil time.Duration
}

// Ask is the rate that we need of the member's downlink.
func (m *Member) Ask() float64 { return m.asked }

// Charge counts bytes of video or of repair against a member's budget.
func (m *Member) Charge(size int, repair bool) {
	if m.owed += float64(size); repair {
		m.repair += float64(size)
	} else {
		m.fresh += float64(size)
	}
}

// ReportEvery is how far apart our reports should be. Each goes to one sender, and all compete with the picture.
func (g *Group) ReportEvery() time.Duration {
	if g.rate > 0 && g.rate < thinUplink {
		return thinReports
	}
	return quickReports + time.Duration(min(max((roomy-g.ease)/(roomy-tight), 0), 1)*float64(slowReports-quickReports))
}

// Narrow reports that the uplink is so slow that a train of padding would cost the picture a frame.
func (g *Group) Narrow() bool { return g.Shared() && g.rate < narrowUplink }

// Pace is the rate at which trains should leave.
func (g *Group) Pace() float64 { return paceTimes * g.video.rate }

// RoomForTwo reports whether the uplink can take a second copy of the video.
func (g *Group) RoomForTwo(now time.Duration) bool {
	return g.usable > 2.2*g.video.rateAt(now) && g.Backlog(now) < plan.Interval
}

// Temper takes a member's outlook, and corrects it: on its own, a path's forecast takes other
// flows' packets for a slow link, and their queue for distance. Lead is what the member
// adds to its clock to check deadlines, and audio the rate that audio to it takes.
func (g *Group) Temper(now time.Duration, m *Member, o *plan.Outlook, lead time.Duration, audio float64) {
	o.Yielding = false // the neighbours that it sees are this call's other senders
	if m.outlook, m.audio = *o, audio; m.Stream {
		o.Loss = min(o.Loss, mostStreamLoss)
	}
	if m.allowance == 0 || m.Stream {
		return
	}
	o.Train, o.Allowance = min(m.equal, g.rate), 0
	o.Debt, o.Thrift, o.Loss = 0, m.thrift, min(o.Loss, g.mostRepaired(now, m))
	if b := m.sent.by; b != nil && b.known {
		o.Delay = max(b.least+lead, 0)
	}
	queue := g.queue(now, m)
	if o.QueueAtBest = max(queue-skipBacklog, 0); m.stalled() {
		o.Queue = max(o.Queue, queue)
	} else {
		o.Rate, o.Queue = max(min(m.allowance, g.usable, m.budget+audio+10*leastFrame), leastFrame), queue
	}
}

// A Claim is a member that has a path, and its tempered outlook.
type Claim struct {
	*Member
	Outlook *plan.Outlook
}

// Divide puts each member in a layer for the next frame, and gives it a budget.
func (g *Group) Divide(now time.Duration, claims []Claim, oneLayer bool) {
	g.rate = g.uplink.rate(g.line())
	g.usable = g.uplink.usable(g.rate)
	forVideo := g.supply(now, claims)

	var current grouping
	demands := make([]demand, 0, len(current))
	for i, c := range claims {
		if g.reckon(now, c); !c.Unproved {
			g.workedAt = now
		}
		current[i], demands = c.Layer, append(demands, c.demand)
	}
	// When every path has stalled, the fault is the relay's or the uplink's, and other layers would not help.
	flowing := slices.ContainsFunc(claims, func(c Claim) bool { return !c.stalled() && now-c.reportedAt < fresh })
	if g.workedAt != now && g.workedAt != 0 {
		g.strayedAt = now
	}
	if !oneLayer && flowing && (g.strayedAt == 0 || now-g.strayedAt > settling) {
		current = g.layering.regroup(current, demands, forVideo)
	}
	ease := roomy
	sitOut(now, claims, current, demands)
	layers := divide(current, demands, forVideo)
	for i, c := range claims {
		l := layers[current[i]]
		if g.uplink.queue < idleUplink && g.uploads() == 1 { // one burst of Presence must not starve it: its backlog will say if it is full
			l.rate = max(l.rate, leastFrames*leastVideo)
		}
		c.Layer, c.budget = current[i], min(l.rate, max(c.room(l.need), leastFrames*leastVideo))*c.cost
		c.thrift = min(max(c.thrift+thriftStep*min(max(5*(plenty-l.rate/l.need), -1), 1), 0), 1)
		ease = min(ease, l.rate/l.need)
		c.allowance = c.gross(c.room(l.need))
		c.asked += needStep * (c.gross(c.ask(l.need)) - c.asked)
	}
	g.ease += calmStep * (ease - g.ease)
}

// supply is what the uplink has for video.
func (g *Group) supply(now time.Duration, claims []Claim) supply {
	forVideo := supply{max(g.usable-(g.all.rateAt(now)-g.video.rateAt(now)), 0), g.uplink.surplus()}
	if !slices.ContainsFunc(claims, func(c Claim) bool { return !c.Outlook.Unseen() }) {
		forVideo.surplus = min(forVideo.surplus, unseenSurplus)
	}
	if g.uplink.filled && slices.ContainsFunc(claims, func(c Claim) bool { return c.Outlook.Slack() < scantSlack }) {
		forVideo = supply{scantFill * forVideo.rate, min(forVideo.surplus, scantSurplus)}
	}
	return forVideo
}

// line is the uplink's rate by the spacing of trains. A busy downlink spaces them anew, so the one with most to spare is believed.
func (g *Group) line() float64 {
	var newest time.Duration
	for _, m := range g.members {
		newest = max(newest, m.reportedAt)
	}
	var line, spare float64
	for _, m := range g.members {
		if rate := m.spacing.rate(trainShare); newest-m.reportedAt < fresh && rate > 0 && (line == 0 || m.spare > spare) {
			// If the downlink is no faster than the trains, it may be what spaced them.
			if line, spare = rate, m.spare; rate > alike*m.crowd.Line && g.uplink.queue <= rise {
				line *= beyond
			}
		}
	}
	if line == 0 || g.uplink.queue > rise {
		return line
	}
	return max(line, g.uplink.load)
}
