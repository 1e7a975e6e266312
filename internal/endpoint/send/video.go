package send

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/repair"
	"github.com/harborline/harborline/internal/endpoint/share"
)

const (
	// With no video to measure it, a path gets a pair of padded packets every probeEvery.
	probeEvery = 100 * time.Millisecond
	// In a group, other media measures both links.
	groupProbeEvery = 400 * time.Millisecond
	// From evenFrom loss on, no piece is larger than pieceShare of a usual frame. Found by search (journal/control.md).
	evenFrom   = 0.03
	pieceShare = 0.7
	// Under severe loss, more and smaller pieces spread the risk (journal/floor.md).
	severePieceShare = 0.47
	// Where every frame takes a packet of repair, that is as long as a piece, and each piece costs about pieceCost
	// in headers and risk. The sum is least with the square root of their ratio, up to mostSmallPieces. Both searched.
	pieceCost       = 120
	mostSmallPieces = 8
	// That is so on a lossy path longer than farDelay.
	farDelay, someLoss = 250 * time.Millisecond, 0.005
)

var padding = make([]byte, 200)

// Orders says how to encode the next video frame. The result is valid until the next call.
func (s *Sender) Orders(now time.Duration) []frame.Order {
	var audience []*peer
	for _, p := range s.peers {
		s.choosePath(now, p)
		if s.look(now, p); p.active != nil {
			audience = append(audience, p)
			s.scout(now, p)
		}
	}
	s.noteThin(now, audience)
	s.planBeacons(now, audience)
	s.chatter.tick()
	s.orders = s.orders[:0]
	if s.group.Shared() {
		s.divide(now, audience)
	}
	for i := range s.layers {
		var members []*peer
		for _, p := range audience {
			if p.Layer == i {
				members = append(members, p)
			}
		}
		if len(members) > 0 {
			s.order(now, &s.layers[i], members)
		}
	}
	// The thinnest layer leaves first. It then waits least, and a policer drops from the one that has most to give up.
	slices.SortStableFunc(s.orders, func(a, b frame.Order) int { return cmp.Compare(a.Kbps, b.Kbps) })
	return s.orders
}

// order plans one layer's next frame for the peers that get it: no larger than the thinnest can take.
func (s *Sender) order(now time.Duration, l *layer, audience []*peer) {
	number := s.captured[event.Video]
	order, cost := l.reference(now, number, audience, s.KeyFramesOnly)
	var takers []*peer
	least := math.Inf(1)
	for _, p := range audience {
		choice := s.choose(now, p, plan.Frame{Cost: cost, Skipped: l.skipped, Audio: s.audio.rate(p) + s.chatter.rate})
		if p.beacon.due {
			choice = beaconChoice
		}
		if s.overspent(now, p) {
			choice = plan.Choice{Why: "most rate"}
		}
		s.tell(now, p, choice)
		// If the frame is made for others anyway, to go without it would cost more: the next could not lean on it,
		// and an encoder that cannot go back would need a key frame.
		if choice.Kbps == 0 && choice.Why != share.OverBudget && !(s.KeyFramesOnly && s.group.CanTake(&p.Member)) {
			s.probe(now, p)
			continue
		}
		l.audience, takers = l.audience|only(p.slot), append(takers, p)
		if least = min(least, max(choice.Kbps, frame.MinKbps)); choice.Kbps > 0 || order.Kbps > 0 {
			order.Kbps = least
		}
	}
	if len(takers) > 0 && len(takers) < len(audience) {
		// A peer that sits this frame out must not cost the others a key frame. Its references are still kept.
		keep := slices.Clone(order.Keep)
		theirs, theirCost := l.reference(now, number, takers, s.KeyFramesOnly)
		order.Key, order.Ref, order.Keep, l.keep = theirs.Key, theirs.Ref, keep, keep
		if order.Kbps > frame.MinKbps { // it was sized for the costlier reference
			order.Kbps = min(max(order.Kbps*cost/theirCost, frame.MinKbps), frame.MaxKbps)
		}
	}
	if order.Kbps > 0 {
		l.orderedKbps = order.Kbps
		if s.orders = append(s.orders, order); order.Key {
			l.keyAt = now // an encoder that is slow to obey would make one for each order meanwhile
		}
	}
}

func (s *Sender) probe(now time.Duration, p *peer) {
	every := probeEvery
	if s.group.Shared() {
		every = groupProbeEvery
	}
	if now-p.active.lastTrain > every && p.outlook.Queue < plan.Interval && p.outlook.Silent < time.Second {
		for range 2 {
			s.pacer.add(outgoing{tail: body.Media{Data: padding}, to: only(p.slot)})
		}
	}
}

// WriteVideo takes the next tick of the camera, with no encodings if it was skipped.
func (s *Sender) WriteVideo(now, captured time.Duration, encodings []frame.Encoding) {
	number := s.captured[event.Video]
	s.captured[event.Video]++
	s.dither(now)
	for _, e := range encodings {
		if e.Layer >= 0 && e.Layer < frame.MaxLayers && len(e.Data) > 0 && (e.Key || e.Ref < number) {
			s.write(now, &s.layers[e.Layer], number, captured, e)
		}
	}
	for i := range s.layers {
		s.layers[i].tick(now, number)
	}
	for _, p := range s.peers {
		s.look(now, p)
	}
	s.repair(now)
}

// pieceSize keeps symbols alike in size while there is loss to repair, since a mix is as long as the longest that it covers.
func (l *layer) pieceSize(peers []*peer) int {
	for _, p := range peers {
		if p.Layer == l.index && p.outlook.Loss > evenFrom {
			share, usual := pieceShare, l.recent
			if p.outlook.Severe() {
				share, usual = severePieceShare, min(usual, p.outlook.Rate/125/2) // recent may be from before a cliff
			}
			return min(int(max(usual, frame.MinKbps)*125*plan.Interval.Seconds()*share), body.MaxPiece)
		}
	}
	return body.MaxPiece
}

// worthSending reports whether a peer should get a frame from an encoder that may be slow to obey. One that
// it cannot decode would only delay the key frame. So would one that is too late to play, and larger than that.
func (l *layer) worthSending(p *peer, bytes int) bool {
	o, key := &p.outlook, keyCost*l.orderedKbps*125*plan.Interval.Seconds()
	late := o.QueueAtBest.Seconds()+float64(bytes)/o.Rate > o.Slack().Seconds()
	return l.intact(p) && !(late && float64(bytes) > key)
}

// repairsEveryFrame is true where there is loss, and no time to resend.
func (p *peer) repairsEveryFrame() bool {
	return p.outlook.Delay > farDelay && p.outlook.Risk() > someLoss
}

func (s *Sender) write(now time.Duration, l *layer, number uint32, captured time.Duration, e frame.Encoding) {
	if s.KeyFramesOnly && !e.Key && !slices.ContainsFunc(s.peers, func(p *peer) bool { return l.worthSending(p, len(e.Data)) }) {
		l.add(now, number, captured, e, 0)
		return
	}
	v := body.Video{Captured: captured, Skipped: uint32(l.skipped), Data: e.Data}
	if !e.Key {
		v.Back = number - e.Ref
	}
	whole := v.Append(make([]byte, 0, len(e.Data)+16))
	// At least two pieces, so that even the smallest frame is a train.
	size := l.pieceSize(s.peers)
	count := max((len(whole)+size-1)/size, 2)
	if slices.ContainsFunc(s.peers, func(p *peer) bool { return p.Layer == l.index && p.repairsEveryFrame() }) {
		count = max(count, min(int(math.Round(math.Sqrt(float64(len(whole))/pieceCost))), mostSmallPieces))
	}
	if count > body.MaxPieces {
		count = (len(whole) + body.MaxPiece - 1) / body.MaxPiece
	}
	if count > body.MaxPieces {
		return
	}
	cost := float64(keyCost)
	if !e.Key {
		cost = costOf(v.Back)
	}
	l.recent += recentShare * float64(len(e.Data)) / cost / 125 / plan.Interval.Seconds()
	f := l.add(now, number, captured, e, count)
	for _, p := range s.peers {
		if p.Layer == l.index && p.active != nil && (l.audience == 0 || l.audience.has(p.slot)) {
			f.to |= only(p.slot)
			f.state[p.slot] = open
			p.needKey = p.needKey && !e.Key
			l.noteRestart(p)
		}
	}
	for i := range count {
		piece := body.Piece{Frame: number, Index: i, Count: count, Data: whole[i*len(whole)/count : (i+1)*len(whole)/count]}
		f.symbols[i] = repair.Symbol(piece.Append(repair.NewSymbol(len(piece.Data) + 12))).Finish()
		s.pacer.add(l.source(f, i, f.to))
	}
	s.spread(now, l, f)
	s.protectBraced(l, f)
}
