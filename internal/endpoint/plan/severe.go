package plan

import (
	"time"
)

// Under severe loss nearly every frame loses a packet, and so does the feedback that would say which.
// Repair then goes ahead of the news, into any time that the link has idle, and video takes what is left.
// All searched, on a link that falls to 500 kbit/s with 30% loss both ways: see journal/floor.md.
const (
	severeLoss = 0.18
	// A frame may be left to fail with a chance that falls from severeFirstFail, with severeSpan to go, to severeLastFail.
	// A late frame is still a reference, so one that fails costs only itself.
	severeFirstFail, severeLastFail = 0.6, 0.1
	severeSpan                      = 250 * time.Millisecond
	// That rises to severeMostFail as our queue grows from severeCrowded to severeFull.
	severeMostFail            = 0.9
	severeCrowded, severeFull = 30 * time.Millisecond, 170 * time.Millisecond
	// These stand in for overtime, audioFail, repairWeight, target and floorPatience.
	severeOvertime  = 200 * time.Millisecond
	severeAudioFail = 0.05
	severeWeight    = 1.2
	severeTarget    = 35 * time.Millisecond
	severePatience  = 55 * time.Millisecond
	// These stand in for sharpShare, catchUp and sharpQueue.
	severeSharp, severeCatchUp = 0.95, 0.5
	severeSharpQueue           = 42 * time.Millisecond
	// Beyond that, a frame and its expected repair take at most severeShare of the link.
	severeShare = 0.8
)

// Severe reports whether so much is lost that repair cannot wait for feedback.
func (o *Outlook) Severe() bool { return o.Loss > severeLoss }

// severeTolerance is Tolerance, for a frame with so long left.
func (o *Outlook) severeTolerance(left time.Duration) float64 {
	fail := severeLastFail + (severeFirstFail-severeLastFail)*ramp(left, 0, severeSpan)
	return fail + (severeMostFail-fail)*ramp(o.pressure(), severeCrowded, severeFull)
}

// underSevereLoss is the target that a frame is given, where within is that of one which takes the link so long.
func (o *Outlook) underSevereLoss(within func(rate float64, d time.Duration) float64) float64 {
	usual := min(
		within(o.Rate, min(severeTarget+o.Jitter, scale(o.Slack(), slackShare))-o.Queue),
		within(o.Low, scale(o.Slack(), lowShare)-o.QueueAtLow),
		within(o.Rate*min(o.share(), severeShare), Interval))
	sharp := min(sharpKbps, severeSharp*o.room(o.Train))
	sharp += severeCatchUp * max(sharp-o.Recent, 0)
	return max(usual, min(sharp, within(o.Rate, min(severeSharpQueue, o.Slack())-o.Queue)))
}
