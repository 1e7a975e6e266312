package receive

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
)

// score takes a frame that has played.
func (r *Receiver) score(now time.Duration, h handed) {
	if h.assumed {
		r.playedAssumed[h.of]++
	}
	switch h.of {
	case event.Camera:
		r.seconds.shown(now, h.bytes, h.sated)
	case event.Microphone:
		r.seconds.heard(r.onGrid(now, h.captured), h.number, h.skipped)
	}
}

// placeDial narrows when the sender dialled, while the bounds on its clock are young enough to tighten.
func (r *Receiver) placeDial(now time.Duration) {
	const young, every = 30 * time.Second, 250 * time.Millisecond
	if now < r.placeAt {
		return
	}
	if r.placeAt = now + every; now > r.metAt+young {
		r.placeAt = forever
	}
	s := &r.seconds
	if latest, known := r.lead.Latest(0); known {
		s.sureFrom = min(s.sureFrom, max(latest, 0))
	}
	if most, known := r.lead.Most(now); known {
		s.begin = max(s.begin, min(-most, s.sureFrom))
	}
}

// onGrid moves a time of the sender's by the whole seconds that bring it nearest to ours.
func (r *Receiver) onGrid(now, theirs time.Duration) time.Duration {
	if !r.aligned {
		r.shift, r.aligned = -r.likelyLead(now).Round(time.Second), true
	}
	return min(max(theirs+r.shift, 0), now+time.Second)
}

// likelyLead is the middle of the bounds on how far the sender's clock is ahead of ours.
func (r *Receiver) likelyLead(now time.Duration) time.Duration {
	if most, known := r.lead.Most(now); known {
		return (most + r.lead.Least(now)) / 2
	}
	return r.lead.Least(now)
}

// Paused takes the sender's word on what it has nothing to send of. Those seconds are not bad.
func (r *Receiver) Paused(now time.Duration, pauses body.Pauses) {
	audio, video := now, now
	if r.lead.Heard() {
		audio = r.onGrid(now, pauses[event.Audio].Since)
		video = min(max(pauses[event.Video].Since-r.likelyLead(now), 0), now)
	}
	r.seconds.pause(event.Audio, audio, pauses[event.Audio].On)
	r.seconds.pause(event.Video, video, pauses[event.Video].On)
}

// ScoreFrom leaves out of the Summary all that is before a time, and the set-up after it.
func (r *Receiver) ScoreFrom(at time.Duration) { r.seconds.begin = max(r.seconds.begin, at) }

// StopScoring leaves out of the Summary all that follows a time, which may have passed.
func (r *Receiver) StopScoring(at time.Duration) { r.seconds.end = min(r.seconds.end, at) }

// Vanished says that the sender never said when it left, and may have been gone from a time on.
func (r *Receiver) Vanished(at time.Duration) { r.seconds.sureUntil = at }

// Discount takes out of the score so much of the last leap of our clock, which never really passed.
func (r *Receiver) Discount(unreal time.Duration) { r.seconds.discount(floor(unreal)) }

// Summary says how the stream has looked and sounded.
func (r *Receiver) Summary() report.Stream { return r.seconds.summary(r.from, r.now) }

// PlayedAssumed counts the played frames that only a declaration shows to have been in time.
func (r *Receiver) PlayedAssumed() body.Counts { return r.playedAssumed }
