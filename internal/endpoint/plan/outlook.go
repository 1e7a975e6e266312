package plan

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

const (
	// margin is the wait for the next packet and the next report, before a loss can be heard of.
	margin = 30 * time.Millisecond
	// handOver is what playout keeps of the deadline for its own timer.
	handOver = 5 * time.Millisecond
	// lateAfter is how much older than usual feedback may be before it counts as late: five reports.
	lateAfter = 150 * time.Millisecond
	// blindLoss is assumed where a resend could not arrive in time, since loss that begins then is
	// heard of too late. A path under roomy bytes a second cannot afford that. Both searched.
	blindLoss = 0.02
	roomy     = 500_000.0 / 8
	// One that wavers needs ample: there the spare bytes deepen each dip. See journal/way-back.md.
	ample = 2_000_000.0 / 8
	// overheadKbps is what the score, in proving/check, takes off a link for audio and headers.
	overheadKbps = 90
)

// An Outlook is a forecast, with what it means for a frame's deadline.
type Outlook struct {
	forecast.Forecast
	// Delay is how old the receiver will take a packet to be that met no queue.
	Delay time.Duration
	// Silent is for how long nothing at all has been heard from the receiver.
	Silent time.Duration
	// Adrift says that the call is between relays. A queue built now would hold up the very packets that find the next.
	Adrift bool
	// Shaken says that the relay failed a moment ago, or is failing, and that feedback is late.
	Shaken bool
	// Braced says that a cliff is feared, and that Queue allows for it.
	Braced bool
	// Unsure says that the media has moved, and that no report has yet shown it arriving.
	Unsure bool
	// Thrift, from 0 to 1, is how far a group's budget holds back repair that may not be needed.
	Thrift float64
	// Recent is the video sent over the last half second or so, in kbit/s net of cost.
	Recent float64
}

// IsLate reports whether feedback is too old to steer by.
func (o *Outlook) IsLate() bool { return o.Late > lateAfter }

// Arrival is how old a packet sent now will be when it arrives, beyond its age now.
func (o *Outlook) Arrival() time.Duration { return o.Delay + o.Queue }

// Slack is how long a frame may wait and queue, and still be played.
func (o *Outlook) Slack() time.Duration { return max(frame.Deadline-o.Delay-o.Jitter-handOver, 0) }

// Round is how long it takes to hear of a loss.
func (o *Outlook) Round() time.Duration { return max(o.RoundTrip+margin, o.Age) }

// Blind reports whether a fresh frame's losses would be heard of too late to resend them.
func (o *Outlook) Blind() bool { return o.Round()+target+margin > o.Slack() }

// Risk is the chance to assume that a packet is lost.
func (o *Outlook) Risk() float64 {
	if o.Blind() && o.Rate > roomy && (o.Restless < Wavers || o.Rate > ample) {
		return max(o.Loss, blindLoss)
	}
	return o.Loss
}

// room is what a rate leaves for video, in kbit/s.
func (o *Outlook) room(rate float64) float64 { return rate*(1-o.Loss)/125 - overheadKbps }
