package blame

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

const (
	// What spoils a second happens from justBefore it until justAfter it began. A picture takes up to recovery to come back from it.
	justBefore, justAfter, recovery = 700 * time.Millisecond, 1300 * time.Millisecond, 4 * time.Second
	// Weights are in seconds of trouble. Under slight, a link has explained nothing. A process that is held up for a freeze has.
	slight, freeze = 0.06, 0.2
)

func (s *Stream) weigh(from, to time.Duration) (w weights) {
	w.add(s.Receiver.signs, from, to)
	w.add(s.signs, from, to)
	w.add(signs{s.up.open(theirUplink), s.down.open(ourDownlink), s.direct.open(unsplit), s.dropped.open(weDropped)}, from, to)
	w.add(signs{{s.last.at + silence, forever, 1, stillSilent}}, from, to)
	return w
}

// Usual is the harm that a stream's links do even in its good seconds, and which therefore explains nothing.
type Usual float64

// Learn takes a good second.
func (u *Usual) Learn(s *Stream, second int64) {
	const gain, most = 0.25, 0.2 // where it is always more, a second is only good by luck
	if at := time.Duration(second) * time.Second; s != nil && s.Receiver != nil {
		w := s.weigh(at, at+time.Second)
		*u += (Usual(min(w.network()*(justBefore+justAfter).Seconds(), most)) - *u) * gain
	}
}

func (w *weights) network() float64 {
	return max(w[theirUplink], w[ourDownlink]+w[offline], w[unsplit])
}

// Cause says why a second was bad, and where. The same goes for any bad second from there to before until.
func (s *Stream) Cause(second int64, usual Usual) (_ report.Cause, leg string, until int64) {
	if s == nil || s.Receiver == nil {
		return report.Unknown, "", int64(forever / time.Second)
	}
	at := time.Duration(second) * time.Second
	cause, leg := s.judge(at-justBefore, at+justAfter, usual)
	if cause == report.Unknown && leg != report.Sender {
		cause, leg = s.judge(at-recovery, at+justAfter, 3*usual)
	}
	if until = second + 1; at-recovery > s.last.at { // in a long silence, nothing changes between the signs' edges
		edge := min(s.signs.nextEdge(at-recovery), s.Receiver.signs.nextEdge(at-recovery))
		until = max(until, int64((edge-justAfter)/time.Second))
	}
	return cause, leg, until
}

func (s *Stream) judge(from, to time.Duration, usual Usual) (_ report.Cause, leg string) {
	w := s.weigh(from, to)
	up, down, busy := w[theirUplink], w[ourDownlink]+w[offline], max(w[weStalled], w[weDropped]/2)
	network := w.network()
	switch {
	case w[weSlept] > freeze:
		return report.Device, report.Receiver
	case busy > freeze && 2*busy > network: // packets that wait for us seem to have waited in our downlink
		return report.Processor, report.Receiver
	case w[relayDown] > 0 && down < freeze, w[relayFled] > 0 && s.flightHelped(to, up, down):
		return report.Relay, s.Receiver.failedBy(to)
	case w[theyFellSilent] > max(freeze, 2*network):
		return report.Unknown, report.Sender
	case w[stillSilent] > 3*network:
		return report.Unknown, ""
	case w[slowOut] > max(3*freeze, 7*network): // a sender that hears nothing from us holds back
		return report.Uplink, report.Receiver
	case network < max(slight, 1.2*float64(usual)):
		return report.Unknown, ""
	case w[unsplit] > 2*max(up, down):
		return w.split()
	case up > down:
		return report.Uplink, report.Sender
	}
	return report.Downlink, report.Receiver
}

// flightHelped reports whether the harm before a relay ended once the call had fled it. A call also flees in vain, from its own links.
func (s *Stream) flightHelped(at time.Duration, up, down float64) bool {
	w := s.weigh(at+fleeing, at+fleeing+justBefore+justAfter)
	return up > 3*max(down, w[theirUplink])
}

// split judges a direct path by our probes of the relays, which share our downlink with it.
func (w *weights) split() (_ report.Cause, leg string) {
	switch {
	case w[slowBack] > w[unsplit]/2:
		return report.Downlink, report.Receiver
	case w[slowBack] < slight && w[promptBack] > 2*freeze:
		return report.Uplink, report.Sender
	}
	return report.Unknown, ""
}
