package plan

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
)

// All searched.
const (
	// While a resend can still follow, a frame is repaired once it is likelier than easyFail to be short.
	easyFail = 0.6
	// On a path with less than spare bytes a second, a needless repair costs video, so the bar is thriftyFail.
	thriftyFail = 0.96
	spare       = 3_500_000.0 / 8
	// Otherwise the chance allowed falls from firstFail, with lastSpan to go, to lastFail at the deadline.
	firstFail = 0.13
	lastFail  = 0.02
	lastSpan  = 150 * time.Millisecond
	// A frame is worth repairing for overtime past its deadline, as later frames' reference.
	overtime = 120 * time.Millisecond
	// audioFail is the chance of losing an audio frame at which another copy is worth its bytes, and crowdedAudioFail the same behind a queue.
	audioFail        = 0.02
	crowdedAudioFail = 0.06
	// Audio is sent even if the best forecast has it audioHope late, since forecasts err and audio is cheap.
	audioHope = 40 * time.Millisecond
	// Our queue begins to crowd out protection at crowdedFrom, and has done so crowdedSpan later.
	crowdedFrom = 40 * time.Millisecond
	crowdedSpan = 80 * time.Millisecond
	// Thrift counts as a queue of up to mostThrift. But where no resend can be in time, each loss is a freeze, so it stops at blindFail.
	mostThrift = 72 * time.Millisecond
	blindFail  = 0.45
)

// Tolerance is the chance of failing that a frame of the given age may be left with, for now.
// Spending late is cheaper: feedback may yet say that nothing is needed, and
// repair for later frames covers this one too.
func (o *Outlook) Tolerance(age time.Duration) float64 {
	left := frame.Deadline - margin - age - o.Arrival()
	switch {
	case o.PastSaving(age):
		return 1
	case o.Severe():
		return o.severeTolerance(left)
	case left > o.Round() && o.Rate > spare:
		return easyFail
	case left > o.Round():
		return thriftyFail
	}
	fail := lastFail + (firstFail-lastFail)*ramp(left, 0, lastSpan)
	if o.Thrift > 0 && o.Round()+o.Arrival()+margin > frame.Deadline && o.Queue < crowdedFrom+crowdedSpan {
		return fail + (blindFail-fail)*o.crowded()
	}
	return fail + (thriftyFail-fail)*o.crowded()
}

// PastSaving reports whether a frame of the given age is too old for repair to be worth sending.
func (o *Outlook) PastSaving(age time.Duration) bool {
	if o.Severe() {
		return age+o.Arrival() > frame.Deadline-margin+severeOvertime
	}
	return age+o.Arrival() > frame.Deadline-margin+overtime
}

// crowded runs from 0 to 1 as our own queue grows. Protection that may not be
// needed gives way as it does, since it would only delay the frames that it protects.
func (o *Outlook) crowded() float64 {
	return ramp(o.pressure(), crowdedFrom, crowdedFrom+crowdedSpan)
}

// pressure is our queue, with all else that counts as one.
func (o *Outlook) pressure() time.Duration { return o.Queue + o.Debt + scale(mostThrift, o.Thrift) }

func ramp(d, from, to time.Duration) float64 {
	return min(max(float64(d-from)/float64(to-from), 0), 1)
}

// WantsAudio reports whether to send another copy of an audio frame. Missing is the
// chance that no copy so far arrives, and sinceCopy how long ago the last was sent.
func (o *Outlook) WantsAudio(age, sinceCopy time.Duration, missing float64) bool {
	left := frame.Deadline - age - o.Delay
	allowed := audioFail + (crowdedAudioFail-audioFail)*o.crowded()
	if o.Severe() {
		allowed = severeAudioFail
	}
	switch {
	case missing == 1:
		return left+audioHope > o.QueueAtBest
	case missing < allowed || left < o.QueueAtBest:
		return false
	}
	return left-o.Queue-margin < o.Round()-sinceCopy
}
