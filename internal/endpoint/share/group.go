package share

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/route"
)

const (
	// A queue of deepQueue may be overflowing, and is acted on without waiting for the other paths' reports.
	deepQueue = 70 * time.Millisecond
	// Loss of up to mostSpared is taken to come after a downlink's queue, and so to be part of its load.
	mostSpared = 0.06
	// A downlink with room for boundless full videos is as wide as any. What it has to spare moves by spareStep with each report.
	boundless, spareStep = 12, 0.1
	// skew more of the uplink's queue is discounted from a downlink's, since layers wait in it one behind another.
	skew = 0.5
)

const (
	// A path whose reports are older than fresh says nothing about the uplink.
	fresh = 300 * time.Millisecond
	// Up to tcpWait of a TCP leg's delay is its own doing. More shows a downlink that is full.
	tcpWait = 25 * time.Millisecond
	// A receiver drops what comes in the first seating, until it knows our clock.
	seating = 300 * time.Millisecond
	// Our own account of the uplink's queue may run ahead of the measured one by at most unseen.
	unseen = 150 * time.Millisecond
	// A measured queue is taken to have drained by fading seconds a second since.
	fading = 0.25
	// sameQueue is how far two paths' queues may differ and still be one.
	sameQueue = 5 * time.Millisecond
)

// A Group is one sender's view of its uplink and of its receivers' downlinks. The zero value is ready.
//
// Every path crosses the uplink. So what all paths suffer is put down to the
// uplink, and what one suffers beyond that to its receiver's downlink.
type Group struct {
	members  []*Member
	uplink   links
	layering layering
	// spent counts all that went on the uplink. Of the flow of it, video is one copy of each layer.
	spent      int64
	all, video flow
	// rate is the uplink's, and usable the part to plan with.
	rate, usable float64
	// lost is the loss that was lately put down to the uplink.
	lost tally
	// ease is how many times over the uplink can meet the layers' needs.
	ease float64
	// workedAt is when some path was last known to work, and strayedAt when none was.
	workedAt, strayedAt time.Duration
	// free is when it will have sent all that it was given.
	free time.Duration
}

// A Member is one receiver.
type Member struct {
	// Layer is the encoding that it is sent.
	Layer int
	// Stream says that its path has a TCP leg. Its stalls are TCP's doing, not
	// the link's, so such a member is also held to its path's own plan.
	Stream bool
	// Upload is the same for members that one packet on the uplink can reach, and under frame.MaxLayers.
	Upload int
	// Unproved says that its path is not known to work.
	Unproved bool

	gauge
	blame    blame
	downlink links
	crowd    body.Crowd
	// outlook is its path's own, uncorrected.
	outlook plan.Outlook
	// since and reportedAt are when its first and last reports came, and weighedAt when its last span ended.
	since, reportedAt, weighedAt time.Duration
	// spare is what its downlink could carry besides.
	spare float64
	// near is the leg that it is sent by, and forgotten the number of the last packet that crossed other access links.
	near      route.Leg
	forgotten int64
	portion
}

// Join adds a receiver.
func (g *Group) Join(m *Member) { g.members = append(g.members, m) }

// Leave removes one.
func (g *Group) Leave(m *Member) {
	g.members = slices.DeleteFunc(g.members, func(other *Member) bool { return other == m })
}

// Shared reports whether there are several receivers. With one, its path's own plan is better informed.
func (g *Group) Shared() bool { return len(g.members) > 1 }

// Spend counts a packet of any kind, of the given size on the wire, that went on the uplink.
func (g *Group) Spend(now time.Duration, size int) {
	g.spent += int64(size)
	g.all.add(now, size)
	if g.Shared() && g.rate > 0 {
		g.free = min(max(g.free, now)+time.Duration(float64(size)/g.rate*float64(time.Second)), now+g.uplink.queue+unseen)
	}
}

// SpendVideo says that the next such packet is the first copy of some video or repair.
func (g *Group) SpendVideo(now time.Duration, size int) { g.video.add(now, size) }

// Rate is the uplink's, or 0 if it is unknown.
func (g *Group) Rate() float64 { return g.rate }

// Backlog is how long a packet sent now would wait for the uplink.
func (g *Group) Backlog(now time.Duration) time.Duration { return max(g.free-now, 0) }

// BacklogAfter is the same, behind so many more bytes.
func (g *Group) BacklogAfter(now time.Duration, bytes int) time.Duration {
	return g.Backlog(now) + time.Duration(float64(bytes)/max(g.rate, 1)*float64(time.Second))
}

// Stamp counts a packet that has just left for a member, by a path with the given baseline.
func (g *Group) Stamp(m *Member, size int, by route.Path, b *Baseline) Stamp {
	if m.sent.by != nil && (by.Near != m.near || by.Far != m.downlink.leg) {
		m.queue.cross(b)
		m.spacing, m.forgotten = spacing{}, m.sent.number
	}
	// Members may leave by different networks. There is one budget all the same, which follows the latest move.
	if (m.sent.by == nil || by.Near != m.near) && g.uplink.use(by.Near) {
		g.free = 0
	}
	m.near = by.Near
	m.downlink.use(by.Far)
	m.queue.adopt(b)
	m.sent = Stamp{g.spent, m.sent.own + int64(size), m.sent.number + 1, b}
	return m.sent
}

// Forget learns nothing from the packets sent so far: their relay delayed and lost them, and no access link did.
func (m *Member) Forget() { m.forgotten = m.sent.number }

// Arrived takes the news that a stamped packet arrived, at a time of the receiver's clock.
func (m *Member) Arrived(stamp Stamp, size int, sent, at time.Duration) {
	if stamp.number > m.forgotten {
		m.arrive(stamp, size, sent, at)
	}
}

// Report learns about both access links from a member's report, once its arrivals have been told.
func (g *Group) Report(now time.Duration, m *Member, r *body.Report) {
	if m.since == 0 {
		m.since = now
	}
	m.crowd, m.reportedAt = r.Crowd, now
	m.spare += spareStep * (min(r.Crowd.Line, boundless*mostVideo) - r.Crowd.Own - r.Crowd.Others - m.spare)
	if m.Stream {
		m.spare = -mostVideo // TCP spaces packets in its own way
	}
	if m.queue.length <= deepQueue {
		spared := 1 - min(m.outlook.Loss, mostSpared)
		m.crowd.Own, m.crowd.Others = m.crowd.Own/spared, m.crowd.Others/spared
	}
	if !m.queue.update(r.At, m.downlink.busy() || g.uplink.busy(), m.newest.by) {
		return
	}
	m.weighedAt = now
	g.weighLoss(now, m, r.Crowd.Own+r.Crowd.Others)
	g.weighQueue(now, m)
}

// reporting yields the members whose reports are fresh.
func (g *Group) reporting(now time.Duration) func(func(*Member) bool) {
	return func(yield func(*Member) bool) {
		for _, m := range g.members {
			if m.weighedAt != 0 && now-m.weighedAt < fresh && !yield(m) {
				return
			}
		}
	}
}

func (g *Group) weighQueue(now time.Duration, m *Member) {
	queue, overflow := m.queue.length, m.outlook.Overflow
	for other := range g.reporting(now) {
		queue, overflow = min(queue, other.queue.length), min(overflow, other.outlook.Overflow)
	}
	g.uplink.stream, m.downlink.stream = !slices.ContainsFunc(g.members, func(o *Member) bool { return !o.Stream }), m.Stream
	if m.queue.length <= queue+sameQueue && m.steady() {
		g.uplink.observe(now, queue, m.uplinkLoad(queue > deepQueue || overflow > 0), overflow > 0, m.slowNews())
		g.replay(now, m, queue)
	}
	own, ok := reading{queue: m.queue.length - queue, load: m.crowd.Own + m.crowd.Others}, true
	if own.queue <= deepQueue {
		own, ok = g.apart(now, m)
	}
	if m.Stream {
		m.downlink.observe(now, max(own.queue-tcpWait, 0), m.crowd.Own+m.crowd.Others, false, false)
	} else if ok {
		m.downlink.observe(now, own.queue, own.load, m.outlook.Overflow > 2*overflow, m.slowNews())
	}
}

// replay sets our account of the uplink's queue by what a report shows: the queue that
// its newest packet met, and all that has been sent behind that one.
func (g *Group) replay(now time.Duration, m *Member, queue time.Duration) {
	if g.rate == 0 || g.uplink.contested {
		return
	}
	behind := time.Duration(float64(g.spent-m.newest.all) / g.rate * float64(time.Second))
	// The account runs high if the link has recovered, or dropped some of what it was given.
	g.free = min(g.free, max(m.newestSent+max(queue, m.queue.last)+behind, now+skipBacklog))
	if queue > deepQueue {
		g.free = max(g.free, min(m.newestSent+queue+behind, now+queue+unseen))
	}
}

// queue is how long a packet sent to a member now would wait. What was measured fades with its age,
// since every sender has been holding back: a frozen picture must not wait for news that is seconds late.
func (g *Group) queue(now time.Duration, m *Member) time.Duration {
	measured, backlog := m.queue.length-time.Duration(fading*float64(max(now-m.newestSent-m.outlook.RoundTrip, 0))), g.Backlog(now)
	if g.uplink.contested {
		return max(measured, backlog)
	}
	return max(measured-g.uplink.queue, 0) + backlog
}

// apart returns a member's newest reading that the other paths have caught up with, less the queue
// that they met too. Without that wait, the quickest path would be blamed for every queue on the uplink.
func (g *Group) apart(now time.Duration, m *Member) (reading, bool) {
	for _, r := range slices.Backward(m.readings) {
		common, known := r.queue, true
		for other := range g.reporting(now) {
			queue, ok := other.queueAt(r.sent)
			common, known = min(common, queue), known && ok
		}
		if known {
			r.queue = max(r.queue-time.Duration((1+skew)*float64(common)), 0)
			return r, true
		}
	}
	return reading{}, false
}

// slowNews reports whether an overshoot would do its harm before we heard of it.
func (m *Member) slowNews() bool { return m.outlook.IsLate() || m.outlook.RoundTrip > frame.Deadline }
