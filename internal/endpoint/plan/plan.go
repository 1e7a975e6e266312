// Package plan shares a path's forecast capacity between audio, video and
// repair. It plans again before every frame, against the queue that all the
// packets in flight are forecast to build, and does no I/O.
//
// A constant marked "searched" came from the parameter search in
// journal/control.md, which also says how little most of them matter.
package plan

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

// Interval is the time between video frames.
const Interval = time.Second / 30

// A Frame is what is known of the next video frame.
type Frame struct {
	// Cost is how many times larger than usual its reference makes it.
	Cost float64
	// Skipped is how many frames in a row were skipped before it.
	Skipped int
	// Audio is the rate that audio and feedback are taking, in bytes a second.
	Audio float64
}

// A Choice is how to spend one frame's share of a path.
type Choice struct {
	// Kbps is the encoder's target, or 0 to skip the frame.
	Kbps float64
	// Repair is the bytes of repair expected for each byte of video.
	Repair float64
	Why    string
}

// The limits on a frame's size. All searched.
const (
	// target is how long after capture a frame should have left the bottleneck.
	target = 42 * time.Millisecond
	// Under loss it is cut by lossHaste times the loss, since every resend waits in the queue again.
	lossHaste = 2.5
	// slackShare is the most of the time before its deadline that a frame is planned to take,
	// and lowShare the most that it may take if the link falls to its 5th percentile.
	slackShare = 0.68
	lowShare   = 0.8
	// As the ambient delay grows by ambientScale, our share of the link falls from mostShare toward leastShare.
	// It may be other people's traffic, which we must neither crowd out nor give way to altogether.
	mostShare    = 1.8
	leastShare   = 0.5
	ambientScale = 40 * time.Millisecond
	// repairWeight and repairSpread turn a loss rate into the bytes of repair to leave room for.
	repairWeight = 1.5
	repairSpread = 0.15
)

// Mush is as bad as a freeze, so caution stops at a sharp picture. All searched.
const (
	// A picture is sharp at sharpShare of the room or at sharpKbps, and at lateKbps while feedback is late.
	sharpShare = 0.6
	sharpKbps  = 1400
	lateKbps   = 1250
	// After a dip, catchUp times what the picture has lately lacked is made up.
	catchUp = 1.5
	// sharpQueue is the longest queue that a sharp picture is worth.
	sharpQueue = 55 * time.Millisecond
)

// A link that wavers is sent little more than a sharp picture once its news is unseenAfter late,
// since all that is sent into a dip must drain afterwards. See journal/way-back.md.
const (
	Wavers      = 0.3
	unseenAfter = 100 * time.Millisecond
	unseenShare = 0.65
	// A harmlessShare of the room is always allowed: on a fast link, mere timing looks like wavering.
	harmlessShare = 0.25
)

// The reactive control has no replay to warn it, and was tuned apart.
const (
	reactiveTarget = 50 * time.Millisecond
	reactiveShare  = 0.9
	reactiveSharp  = 0.8
)

const (
	// giveUp is how long a receiver may be silent before video stops: longer than feedback is ever late.
	giveUp = 3 * time.Second
	// A link that has been busy for drainAfter is left some room until it idles, as BBR does. A path
	// that was first measured behind a queue would otherwise keep that queue for ever.
	drainAfter = time.Second
	drainShare = 0.85
	// notableLoss is the least that is given as the reason for a choice.
	notableLoss = 0.02
)

// Next chooses the next frame's size: the largest that keeps every limit.
func Next(o Outlook, f Frame) Choice {
	if o.Silent > giveUp {
		return Choice{Why: "no path"}
	}
	c := Choice{Kbps: math.Inf(1), Repair: o.expectedRepair()}
	// within is the target of a frame that, with its repair and the audio, takes a link of the given rate so long.
	within := func(rate float64, d time.Duration) float64 {
		return kbpsFor((rate*d.Seconds() - f.Audio*Interval.Seconds()) / (1 + c.Repair))
	}
	sharp := o.sharp()
	if o.Reactive {
		c.limit(within(o.Rate, min(reactiveTarget-o.Queue, scale(Interval, reactiveShare))), "last measurement")
		sharp *= reactiveSharp
	} else {
		c.limit(within(o.Rate, o.aim()-o.Queue), o.why())
		c.limit(within(o.Low, scale(o.Slack(), lowShare)-o.QueueAtLow), "uncertain")
	}
	c.limit(within(o.Rate*o.share(), Interval), "shared queue")
	c.Kbps = max(c.Kbps, min(sharp, within(o.Rate, min(sharpQueue-o.haste(), o.Slack())-o.Queue)))
	if o.distant() {
		c.limit(max(distantShare*o.room(o.Train), frame.MinKbps*f.Cost), "uncertain")
	}
	if o.Severe() && !o.Reactive {
		c.Kbps, c.Why = o.underSevereLoss(within), o.why()
	}
	if o.Busy > drainAfter {
		c.limit(within(o.Rate*drainShare, Interval), "draining")
	}
	if o.untried() {
		c.limit(within(o.Rate*untriedShare, Interval), "draining")
	}
	if o.Allowance > 0 {
		c.limit(max(within(o.Allowance, Interval), frame.MinKbps), "sharing")
	}
	if o.Late > unseenAfter && o.Restless > Wavers {
		c.limit(max(min(sharpKbps, unseenShare*o.room(o.Train)), harmlessShare*o.room(o.Train), frame.MinKbps*f.Cost), "late feedback")
	}
	c.Kbps /= f.Cost
	c.limit(frame.MaxKbps, "full rate")
	c.limit(o.Wary(o.Train, f.Cost), "late feedback")
	if o.Adrift {
		c.limit(frame.MinKbps, "floor")
	}
	switch {
	case c.Kbps < frame.MinKbps:
		return o.atFloor(f, c.Repair)
	case o.IsLate():
		c.Why = "late feedback"
	case o.Overflow > 0:
		c.Why = "overflow"
	}
	return c
}

func (c *Choice) limit(kbps float64, why string) {
	if kbps < c.Kbps {
		c.Kbps, c.Why = kbps, why
	}
}

func (o *Outlook) why() string {
	if o.Loss > notableLoss {
		return "random loss"
	}
	return "capacity"
}

// aim is how long after capture the frame should have left the bottleneck.
func (o *Outlook) aim() time.Duration {
	return min(scale(target, 1/(1+lossHaste*o.Loss))+o.Jitter-o.haste(), scale(o.Slack(), slackShare))
}

// share is the most of the link that one frame may take.
func (o *Outlook) share() float64 {
	return leastShare + (mostShare-leastShare)*math.Exp(-float64(o.Ambient)/float64(ambientScale))
}

// sharp is the target that keeps this second from being mush.
func (o *Outlook) sharp() float64 {
	if o.IsLate() {
		return min(lateKbps, o.room(o.Rate))
	}
	sharp := min(sharpKbps, sharpShare*o.room(o.Train))
	return sharp + catchUp*max(sharp-o.Recent, 0)
}

func (o *Outlook) expectedRepair() float64 {
	p := o.Risk()
	if o.Blind() {
		p += repairSpread * math.Sqrt(p*o.Run)
	}
	p = min(p, 0.5)
	if o.Severe() {
		return severeWeight * p / (1 - p)
	}
	return repairWeight * p / (1 - p)
}

// kbpsFor is the encoder's target that makes a frame take the given bytes on the wire.
func kbpsFor(wire float64) float64 {
	const perPacket = body.Overhead + 10 // with a piece's own fields
	packets := max(math.Ceil(wire/(body.MaxPiece+perPacket)), 2)
	return (wire - packets*perPacket) / 125 / Interval.Seconds()
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
