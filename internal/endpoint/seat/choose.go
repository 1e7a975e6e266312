package seat

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/survey"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file chooses the call's home by price, for a party that offers feature.Legs. Every party prices every relay alike, from its own
// findings and the others' views. The leader moves the call, and a party that has found the way out goes ahead.

const (
	// A gain of urgentFrom is about that of 10% less loss, or of a fifth more rate. It is taken at once, on one party's word.
	urgentFrom = 0.3
	// A gain wavers by about so much from round to round, which must not call off a move that is waiting.
	wavering = 0.05
	// A relay that only passes small packets costs narrowPrice.
	narrowPrice = 2.0
	// One that says that it ails needs its calls gone, so any detour on which they can play gains ailingGain. That is in no hurry.
	ailingGain = 0.2
	// Each second that a move adds costs detourPrice more than the plan's price, since the way back counts in the bound on a frame's age too.
	detourPrice = 4.0
	// To go back to a relay costs returnToll, and twice that for each further time that the call has left it, until it has stayed away for forgiven.
	returnToll = 0.15
	forgiven   = time.Minute
	// A relay that a party finds worse than the home by spoiledFrom, beyond what the table says, goes to the back of the order for spoiledFor.
	spoiledFrom = 0.5
	spoiledFor  = 30 * time.Second
	// thinStep is the resolution of View.Thin.
	thinStep = 0.3
	// MostThin is the highest View.Thin, which has three bits.
	MostThin = 7
)

// fault is the price of a leg's loss and want of rate.
func (v *View) fault() float64 {
	if v.Thin == 0 { // the party does not survey, and a dozen probes are all that it has
		return survey.LossPrice * max(v.Loss-lossNoise, 0) / 2
	}
	return survey.LossPrice*v.Loss/2 + thinStep*float64(v.Thin-1)
}

// describe fills in what we have found of our leg to y. Loss and thinness are those beyond our best leg's.
func (x *explorer) describe(v *View, y, home *Relay) {
	loss, thin := 0.0, 0.0
	for _, f := range x.found {
		if f.Known {
			loss, thin = max(loss, -f.Lossier), max(thin, -f.Thinner)
		}
	}
	f := x.about(y)
	if v.Measured = f.Known || y == home; v.Measured {
		v.Longer, v.Loss = f.Longer, min(max(loss+f.Lossier, 0), 1)
		v.Thin = uint8(min(1+math.Round(max(thin+f.Thinner, 0)/thinStep), MostThin))
	}
}

// A bargain is what the call would gain for each frame by a move to some relay.
type bargain struct {
	// gain is net of what a move must be worth. Of it, cure is by less loss, more rate and fewer late frames.
	gain, cure float64
	// homeward says that the move is to a nearer ring, and known that every party has measured the relay.
	homeward, known bool
	// spoiled says that some party finds its route there far worse than the table says.
	spoiled bool
}

// urgent reports that the picture is waiting for the move. All the calls that are abroad may find the way home at once, and can wait.
func (b bargain) urgent() bool { return b.gain >= urgentFrom && (!b.homeward || b.cure >= urgentFrom) }

// A detour is one party's part in a bargain.
type detour struct {
	// longer is by how much its round trip would grow, and excess by how much that to the home exceeds its shortest.
	longer, excess time.Duration
	cure           float64
	known          bool
}

// detour compares a party's views of the home and of y. If it has not measured y, the table speaks for it.
func (s *Seats) detour(y *Relay, home, view *View) detour {
	if view == nil || !view.Measured || home.ID != s.order[0].ID() {
		return detour{longer: s.tabled(y, s.order[0])}
	}
	return detour{longer: view.Longer, excess: max(-view.Longer, 0), cure: home.fault() - view.fault(), known: true}
}

func (s *Seats) bargain(y *Relay) (b bargain) {
	x, home := s.explorer, s.order[0]
	here, there := View{ID: home.ID()}, View{}
	x.describe(&here, home, home)
	x.describe(&there, y, home)
	ours := s.detour(y, &here, &there)
	b = bargain{cure: ours.cure, known: ours.known, homeward: y.Ring < home.Ring, spoiled: s.spoils(y, ours)}
	measured, weakest, peers := ours.known, ours.longer, 0
	var theirs detour // the worst of the peers, each way
	for slot, views := range s.views {
		if len(views) == 0 {
			continue
		}
		d := s.detour(y, &views[0], Find(views, y.ID()))
		if peers++; peers == 1 || d.longer+d.excess > theirs.longer+theirs.excess {
			theirs.longer = d.longer + d.excess - theirs.excess
		}
		if d.excess > theirs.excess {
			theirs.longer, theirs.excess = theirs.longer+theirs.excess-d.excess, d.excess
		}
		if wire.Slot(slot) == s.call.Weakest {
			weakest = d.longer
		}
		b.cure, b.known, b.spoiled, measured = b.cure+d.cure, b.known && d.known, b.spoiled || s.spoils(y, d), measured || d.known
	}
	if !measured {
		return bargain{}
	}
	longer, faults := (ours.longer+theirs.longer)/2, b.cure
	if x.lane != nil {
		way := (x.lane.Least + ours.excess + s.call.Trip + theirs.excess) / 2
		b.cure += survey.Lateness(way) - survey.Lateness(way+longer)
	}
	if s.narrow(home) {
		b.cure += narrowPrice
	}
	// The relay tells the party with the longest link of its uplink, so the nearer to that one the better.
	if s.call.Uneven && !s.call.Long {
		longer += min(max((weakest-longer)/2, -margin), margin)
	}
	b.gain = b.cure - survey.DelayPrice*(longer+s.threshold(y, home)).Seconds() - detourPrice*max(longer-margin, 0).Seconds() - s.toll(y)
	if s.ails(y) && faults > -urgentFrom && !s.tooFar(y, home) {
		b.gain = max(b.gain, ailingGain-s.toll(y))
	}
	return b
}

// ails reports that the home says that it is less than half as healthy as y.
func (s *Seats) ails(y *Relay) bool { return s.order[0].Health < y.Health/2 }

func (s *Seats) spoils(y *Relay, d detour) bool {
	return d.known && survey.DelayPrice*(d.longer-s.tabled(y, s.order[0])).Seconds()-d.cure >= spoiledFrom
}

// threshold is how much sooner y must deliver a frame than the home does. A call that is abroad has a seat that a failover may need.
func (s *Seats) threshold(y, home *Relay) time.Duration {
	if y.Ring == table.Home && home.Ring != table.Home {
		return max(margin/2, s.tabled(home, y)/3)
	}
	return margin + s.allowance(y, home)
}

func (s *Seats) toll(y *Relay) float64 {
	if y.left == 0 || s.Now >= y.leftAt+forgiven {
		return 0
	}
	return math.Ldexp(returnToll, int(y.left)-1)
}

// noteLeft raises the toll of a relay that the call is leaving.
func (s *Seats) noteLeft(y *Relay) {
	if s.Now >= y.leftAt+forgiven {
		y.left = 0
	}
	y.left, y.leftAt = OneMore(y.left), s.Now
}

// rehomed is for the moment before the first relay in the order gives up its place. What was found was relative to it.
func (s *Seats) rehomed() {
	if s.explorer != nil {
		s.noteLeft(s.order[0])
		s.explorer.found = s.explorer.found[:0]
	}
}

// cheaperFirst swaps the two standbys if the second is clearly the better.
func (s *Seats) cheaperFirst() {
	o := s.order
	second, third := s.bargain(o[1]), s.bargain(o[2])
	if known := second.known && third.known; known && third.gain > second.gain+survey.DelayPrice*margin.Seconds() && o[2].Free(table.Failover) > 0 {
		o[1], o[2] = o[2], o[1]
	}
}

// welcomes reports that the call could move to y.
func (s *Seats) welcomes(y *Relay) bool {
	saidFull := y.Admits(table.Move) <= 0 && y.anyLink(func(k *Link) bool { return s.Now < k.Heard+fullFor })
	room := !saidFull && !s.full(y, wire.Move) || y.Held()
	sound := y.Health >= s.order[0].Health/2 && !s.Shunned(y)
	return room && sound && s.usable(y)
}

// cheaperHome returns the relay with the best bargain, if that is worth a move, and says how soon.
func (s *Seats) cheaperHome() (to *Relay, why cause) {
	var best bargain
	for _, y := range s.order[1:] {
		b := s.bargain(y)
		if s.move.why == poor || s.move.why == abroad {
			b.gain += min(wavering, max(urgentFrom-wavering-b.gain, 0))
		}
		if b.spoiled {
			y.spoiled = s.Now + spoiledFor
		}
		room := !b.homeward || y.Free(table.NewCall) > 0
		tried := s.explorer.about(y).Lacks == survey.Nothing || s.ails(y)
		sure := b.known && room && tried
		if ripe := b.urgent() || sure; ripe && b.gain > best.gain && s.welcomes(y) {
			to, best = y, b
		}
	}
	switch {
	case to == nil || s.spent():
		return nil, stay
	case best.urgent():
		return to, spoiled
	case best.homeward:
		return to, abroad
	}
	return to, poor
}

// goAhead takes a party that does not lead to the relay that the leader is about to choose, so that it is there when the others come.
func (s *Seats) goAhead() {
	if s.fleeing() || s.searching() {
		return
	}
	if y, why := s.cheaperHome(); why == spoiled && s.explorer.about(y).Known {
		s.order[0].shunned, s.move.fled, s.move.refuge = s.Now+fleeFor, s.Now, y
		s.noteLeft(y) // in case the leader sees it otherwise
	}
}
