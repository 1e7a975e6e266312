package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/share"
	"github.com/harborline/harborline/internal/report"
)

const (
	// mostMoves keeps a report small.
	mostMoves = 40
)

// routes are the paths to one peer.
type routes struct {
	paths []*path
	// active carries the media. While it is in doubt, also may carry a second copy.
	active, also *path
	// movedAt is when active was last set, and moved says that it replaced another.
	chosenAt, movedAt time.Duration
	moved             bool
	// flowedAt is when the active path was last not stalled.
	flowedAt time.Duration
	// relayedAt is when the peer was last heard through some relay.
	relayedAt time.Duration
	scout     scout
	shake     shake
	hedging
	// busyUntil is when our own link will have sent what it holds, for when no one path's forecast knows.
	busyUntil time.Duration
	// promptest is the least time that a report has taken to come, on any path.
	promptest time.Duration
	lengths   lengths
	widths    widths
}

// A path is a candidate, with what sending on it has shown.
type path struct {
	route.Candidate
	forecast *forecast.Path
	baseline share.Baseline // only in a group

	lastSent, lastTrain time.Duration
	lastSize, lastPlace int
	newest              *forecast.Packet
	toldAt              time.Duration

	// lead sums by how much, and for how long, it has looked better than the active path.
	lead   float64
	survey survey
	// writtenOff is when what was in flight on it was last given up for lost.
	writtenOff time.Duration
	// heardFrom is when the peer last began to be heard by it.
	heardFrom time.Duration
	// spoiled says that the call has fled its relay. What was delayed or lost there is no news of the access links.
	spoiled bool
}

// shares reports whether one upload can serve both paths.
func (p *path) shares(other *path) bool {
	return p.Relay != "" && p.Relay == other.Relay && p.Near == other.Near
}

// sameLinks reports whether two paths differ only between the parties' access links.
func (p *path) sameLinks(other *path) bool { return p.Near == other.Near && p.Far == other.Far }

// followRoutes takes the router's news, and reports whether there was any.
func (s *Sender) followRoutes(now time.Duration, p *peer) bool {
	candidates := s.Network.Candidates(p.slot)
	if slices.EqualFunc(candidates, p.paths, func(c route.Candidate, known *path) bool {
		same := c.Path == known.Path && c.State == known.State && c.Stranded == known.Stranded &&
			c.Heard == known.Heard && c.Met == known.Met && c.Seated == known.Seated
		if same {
			known.Candidate = c
		}
		return same
	}) {
		return false
	}
	old := p.paths
	p.paths = make([]*path, len(candidates))
	for i, c := range candidates {
		if j := slices.IndexFunc(old, func(known *path) bool { return known.Path == c.Path }); j >= 0 {
			p.paths[i] = old[j]
		} else if p.active != nil && p.active.Path == c.Path {
			p.paths[i] = p.active
		} else {
			p.paths[i] = &path{forecast: forecast.New(s.Reactive)}
		}
		p.paths[i].update(now, c)
	}
	s.choosePath(now, p)
	return true
}

func (p *path) update(now time.Duration, c route.Candidate) {
	if c.State != p.State {
		p.survey.since = now
	}
	if c.Heard && !c.Stranded && (!p.Heard || p.Stranded) {
		p.heardFrom = now
	}
	if c.Seated > p.Seated {
		p.forecast.Forget(c.Seated - time.Millisecond)
	}
	p.Candidate = c
}

// choosePath decides where a peer's media goes next. It runs before each frame, and on any news.
func (s *Sender) choosePath(now time.Duration, p *peer) {
	if s.captured[event.Video]+s.captured[event.Audio] == 0 {
		return
	}
	for _, c := range p.paths {
		p.lengths.note(c)
		s.weigh(now, p, c)
	}
	also, direct := p.also, p.lastResort(now)
	switch p.also = nil; {
	case direct != nil:
		s.move(now, p, direct, whyNoRelay)
	case p.active == nil || !slices.Contains(p.paths, p.active):
		s.move(now, p, s.successor(now, p), whyClosed)
	case p.active.State == route.Open && !p.active.Stranded:
		s.improve(now, p, also)
	default:
		s.escape(now, p, also)
	}
	if also != nil && also != p.also && also != p.active && (also.State != route.Open || also.survey.wait > stallQueue) {
		also.writtenOff = now
	}
	p.chosenAt = now
	p.shake.watch(now, p.active != nil && p.active.Ragged && p.outlook.IsLate())
	for _, c := range p.paths {
		if s.tellForecast(now, p, c); c == p.active || c == p.also {
			s.Network.Want(now, c.Path)
		}
	}
}

// improve looks for a better path than one that works.
func (s *Sender) improve(now time.Duration, p *peer, also *path) {
	from := p.active
	to, why := s.better(now, p)
	if why != whyStall {
		p.flowedAt = now
	} else if now-p.flowedAt < together && !to.sameLinks(from) {
		p.also = to // two lost packets look like a stall for a moment
		return
	}
	if to != nil {
		s.move(now, p, to, why)
	}
	if p.also = s.hedge(now, p, also); why == whyStall && !to.sameLinks(from) {
		p.fledAt = now
	}
}

// Why the media moves.
const (
	whyFirst   = "first path"
	whyClosed  = "path closed"
	whySilent  = "silence"
	whyNoRelay = "no relay"
	whyStall   = "stall"
	whyDrain   = "drain"
	whyBetter  = "better path"
)

func (s *Sender) move(now time.Duration, p *peer, to *path, why string) {
	from := p.active
	if from == nil {
		why = whyFirst
	} else if why == whyClosed || why == whyStall || why == whyNoRelay || why == whySilent && from.State != route.Doubted {
		from.writtenOff = now
	}
	if p.active = to; to == nil {
		return
	}
	if from != nil {
		if why != whySilent {
			to.inherit(from)
		}
		p.leave(now, from, to, why)
		p.lengths.expect(to, from)
		if !to.sameLinks(from) {
			p.busyUntil = now
		}
		if from.survey.leftAt = now; from.State != route.Open {
			from.survey.leftAt = 0 // it was not found wanting, so it need not earn its place again
		}
	}
	p.movedAt, p.moved = now, from != nil
	to.survey.use(now)
	for _, c := range p.paths {
		c.lead, c.survey.trains, c.survey.last = 0, 0, sounding{}
	}
	s.Events(now, event.Path{State: "active", Path: to.Name(), Network: to.Network})
	if len(s.moves) < mostMoves {
		s.moves = append(s.moves, report.Move{AtMs: int(now.Milliseconds()), To: p.name, Path: to.Name(), Network: to.Network, Why: why})
	}
}
