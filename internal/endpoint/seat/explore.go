package seat

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/survey"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file measures our legs to the relays, for a party that offers feature.Legs. Routine probes are rounds of its survey too.

const (
	// fareEvery is how often a party asks how its media fares.
	fareEvery = 100 * time.Millisecond
	// For guessedFor the media's rate is a guess, and on a thin link the first sound needs every byte. The routine rounds are quick then.
	guessedFor = 600 * time.Millisecond
	// No more rounds are sent behind mostAwaited that nobody has answered: the access link has stalled.
	mostAwaited = 6
	// A relay that is farther by evenDetour is surveyed half as often.
	evenDetour = 25 * time.Millisecond
)

// An explorer is what a party has found of its legs, and when it will look again.
type explorer struct {
	survey.Survey
	pace   survey.Pace
	trains survey.Trains
	fare   survey.Fare
	past   survey.Past
	// lane is the one that is surveyed: that which the media uses.
	lane  *Lane
	found []finding
	// reliefs are the relays that have lately been found to rid the lane of a bad route.
	reliefs []relief
	// began is when media first had a lane.
	began time.Duration
	// bypass compares our leg to the home with the direct path, while the media is on that.
	bypass bypass
}

// A finding compares our leg to a relay with that to the home.
type finding struct {
	relay *Relay
	survey.Finding
}

func (x *explorer) about(y *Relay) survey.Finding {
	for _, f := range x.found {
		if f.relay == y {
			return f.Finding
		}
	}
	return survey.Finding{}
}

func (y *Relay) topic() wire.Topic { return y.site.Value().topic }

// Came notes any packet that has come by a lane.
func (s *Seats) Came(now time.Duration, l *Lane, size int) {
	if s.explorer != nil && l == s.explorer.lane {
		s.explorer.Came(now, size)
	}
}

// weigh brings the findings up to date.
func (s *Seats) weigh() {
	x := s.explorer
	if x.found, x.fare = x.found[:0], (survey.Fare{}); len(s.order) == 0 {
		return
	}
	if x.lane, x.fare = s.config.Owner.Fare(); x.lane == nil {
		return
	}
	if ceiling := 125 * float64(s.CeilingKbps()); ceiling > 0 {
		// The others have it too.
		allowed := &x.fare.Allowed
		allowed[survey.Up], allowed[survey.Down] = survey.Least(allowed[survey.Up], ceiling), survey.Least(allowed[survey.Down], ceiling*float64(x.fare.Senders))
	}
	home := s.order[0]
	x.fare.Late = x.HeldBack()
	if k := home.Link(x.lane); k != nil {
		rtt, loss := k.Measured()
		x.fare.Longer = max(rtt-x.lane.Least-s.tabled(home, nil), 0)
		if !x.fare.Measured() {
			x.fare.Loss = loss / 2
		}
	}
	if x.fare.Measured() {
		s.Reached(s.Now + fareEvery)
	}
	x.began = cmp.Or(x.began, s.Now)
	x.past.Follow(s.Now, x.fare)
	x.trains.Follow(s.Now, home.topic(), x.fare)
	s.weighDirect()
	x.pace.Follow(s.Now, x.fare)
	for _, y := range s.order[1:] {
		if y.Link(x.lane) == nil {
			continue
		}
		f := x.Compare(s.Now, y.topic(), home.topic(), x.fare)
		if f.Due != 0 {
			s.Reached(f.Due)
		}
		if y == s.move.from && f.AsOf < s.move.made && f.Longer < 0 { // whatever made the call leave it is newer than that
			f = survey.Finding{Hints: survey.Probes}
		}
		if !y.gauges() || !home.gauges() {
			f.Lacks = min(f.Lacks, survey.Probes)
		}
		if x.fare.Trip == 0 || !x.trains.Passed(s.Now, home.topic()) {
			x.trains.Credit(s.Now, y.topic(), x.fare, &f)
		}
		s.noteRelief(y, f)
		x.found = append(x.found, finding{y, f})
	}
}

func (y *Relay) gauges() bool { return y.features.Has(feature.Legs) }

// tabled is by how much the table says that y is farther than another relay, or than none.
func (s *Seats) tabled(y, than *Relay) time.Duration {
	ms := y.RTTMs
	if than != nil {
		ms -= than.RTTMs
	}
	return time.Duration(ms) * time.Millisecond
}

// needs says what kind of round would tell whether the call should go to y.
func (s *Seats) needs(y *Relay) survey.Need {
	f := s.explorer.about(y)
	if f.Hints != survey.Nothing {
		return f.Hints
	}
	if b := s.bargain(y); b.gain <= 0 || b.urgent() && f.Known {
		return survey.Nothing
	} else if y.Link(s.explorer.lane) == nil {
		return survey.Probes
	}
	return f.Lacks
}

// A prospect is a relay that might be better than the home.
type prospect struct {
	*Relay
	need   survey.Need
	detour time.Duration
}

// prospects appends them to list. One that is too far to be worth it, whatever its route, is left out.
func (s *Seats) prospects(list []prospect) []prospect {
	x := s.explorer
	for _, y := range s.order[1:] {
		detour := max(s.tabled(y, s.order[0]), 0)
		if tooFar := survey.DelayPrice*detour.Seconds() > max(x.fare.Regret(), urgentFrom); !s.welcomes(y) || tooFar && !s.ails(y) {
			continue
		}
		if f := x.about(y); f.Known { // however slow it was, it may have healed
			detour = min(max(f.Longer, 0), detour+8*evenDetour)
		}
		list = append(list, prospect{y, s.needs(y), detour})
	}
	return list
}

// overdue is for how long a prospect has been left out of rounds of a kind. Time passes slower for a far one.
func (p prospect) overdue(now time.Duration, gauges bool) float64 {
	last := p.surveyed
	if gauges {
		last = p.gauged
	}
	return float64(min(now-last, time.Minute)) / float64(evenDetour+p.detour)
}

// explore sends a round, if one is due, to the home and the likeliest prospects: first those that something hints at, and then each in turn.
func (s *Seats) explore(send func(wire.Datagram)) {
	x := s.explorer
	if ready := x.lane != nil && s.call.Begun && !s.searching(); !ready || x.Awaited() >= mostAwaited {
		return
	}
	var room [maxRelays]prospect
	prospects, hinted := s.prospects(room[:0]), survey.Nothing
	for _, p := range prospects {
		hinted = max(hinted, p.need)
	}
	s.sendTrain(prospects, send)
	need := max(hinted, x.bypass.hints)
	if slices.ContainsFunc(x.found, func(f finding) bool { return f.Queued > x.pace.Gauged() }) {
		need = survey.Gauges
	}
	at, size := x.pace.Next(x.fare, need)
	if alone := len(prospects) == 0 && x.fare.Trip == 0; alone || !s.Reached(at) || !s.mayAsk() {
		return
	}
	// Behind a queue in the access link the bottleneck is no route's, and only Probes that something hints at are worth adding to it.
	if cheap := need == survey.Probes && size == 0; !s.Reached(x.began+guessedFor) || !cheap && x.Crowded(s.Now, s.order[0].topic()) {
		return
	}
	slices.SortStableFunc(prospects, func(a, b prospect) int {
		return cmp.Or(cmp.Compare(b.need, a.need), cmp.Compare(b.overdue(s.Now, size > 0), a.overdue(s.Now, size > 0)))
	})
	// The first packet is the likeliest to find room in a queue, or tokens in a bucket. With the home first, that never moves a call.
	round := append(make([]*Relay, 0, survey.Width+1), s.order[0])
	for _, p := range prospects[:min(len(prospects), survey.Width)] {
		if near := p.detour <= 2*evenDetour; near || p.need == hinted { // a near one may turn out to be better still
			round = append(round, p.Relay)
		}
	}
	for _, y := range round {
		s.survey(y, size, send)
	}
	x.pace.Spend(s.Now, x.fare, len(round), size)
	at, _ = x.pace.Next(x.fare, need)
	s.Reached(at)
}

// survey sends a relay its part of a round.
func (s *Seats) survey(y *Relay, size int, send func(wire.Datagram)) {
	x := s.explorer
	k := s.openLink(y, int(x.lane.ID%wire.LanesPerParty))
	if k == nil {
		return
	}
	y.surveyed = s.Now
	s.asking.Spend(s.Now, s.config.AskEvery)
	s.sendProbe(y, k, wire.Probe{Cookie: k.cookie}, send)
	if x.fare.Reliable && y == s.order[0] { // it would wait behind the media
		size = 0
	}
	if size == 0 || !y.gauges() || !k.hasCookie(s.Now) {
		x.Sent(s.Now, y.topic(), k.counter, 0, x.fare)
		return
	}
	y.gauged = s.Now
	x.Sent(s.Now, y.topic(), k.counter, size+wire.IPOverhead, x.fare)
	s.request(y, k, wire.Gauge{Cookie: k.cookie, Size: size, Echo: x.fare.WantsEcho()}, send)
}
