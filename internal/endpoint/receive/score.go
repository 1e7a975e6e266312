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
	if s := r.scoreOf(r.tracks[h.of]); h.of.Kind() == event.Video {
		s.shown(now, h.bytes, h.sated)
	} else {
		s.secondhand = h.secondhand
		s.heard(r.onGrid(now, h.captured), h.number, h.skipped)
	}
}

// scoreOf returns the score of a track that has been wanted. All of a sender's are for the same time together.
func (r *Receiver) scoreOf(t *track) *seconds {
	t.seconds.together, t.seconds.blame = r.seconds.together, &r.Blame
	return t.seconds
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

// ourTime returns where a score has a time of the sender's.
func (r *Receiver) ourTime(now time.Duration, kind event.Kind, theirs time.Duration) time.Duration {
	switch {
	case !r.lead.Heard():
		return now
	case kind == event.Audio:
		return r.onGrid(now, theirs)
	}
	return min(max(theirs-r.likelyLead(now), 0), now)
}

// Blurred takes the sender's word that its picture was under half of the room that it knew of, for the second from a time of its own.
func (r *Receiver) Blurred(now, from time.Duration) {
	const onTheWay = 100 * time.Millisecond
	r.seconds.at(floor(min(r.ourTime(now, event.Video, from+time.Second/2)+onTheWay, now))).blurred = true
}

// ScoreFrom leaves out of the Summary all that is before a time, and the set-up after it.
func (r *Receiver) ScoreFrom(at time.Duration) { r.seconds.begin = max(r.seconds.begin, at) }

// StopScoring leaves out of the Summary all that follows a time, which may have passed.
func (r *Receiver) StopScoring(at time.Duration) { r.seconds.end = min(r.seconds.end, at) }

// Vanished says that the sender never said when it left, and may have been gone from a time on.
func (r *Receiver) Vanished(at time.Duration) { r.seconds.sureUntil = at }

// Discount takes out of the score so much of the last leap of our clock, which never really passed.
func (r *Receiver) Discount(unreal time.Duration) {
	for s := range r.scores {
		s.discount(floor(unreal))
	}
}

// scores yields each of the sender's once.
func (r *Receiver) scores(yield func(*seconds) bool) {
	for _, t := range r.tracks[event.Camera:] {
		if t.seconds != nil && !yield(r.scoreOf(t)) {
			return
		}
	}
}

// Summary says how the camera has looked and the microphone sounded.
func (r *Receiver) Summary() report.Stream { return r.summary(&r.seconds) }

func (r *Receiver) summary(of *seconds) report.Stream {
	s := of.summary(r.from, r.now)
	if len(s.Spells) > 0 {
		s.Dialled = int(r.shift / time.Second)
	}
	return s
}

// TrackSummaries says the same of each other track that has been wanted.
func (r *Receiver) TrackSummaries() (all []report.Stream) {
	for _, t := range r.tracks[event.Camera+1:] {
		if t.seconds != nil {
			s := r.summary(r.scoreOf(t))
			s.Track, s.Content = r.sources.Tracks[t.id].Name, string(t.seconds.only)
			all = append(all, s)
		}
	}
	return all
}

// PlayedAssumed counts the played frames that only a declaration shows to have been in time.
func (r *Receiver) PlayedAssumed() body.Counts { return r.playedAssumed }
