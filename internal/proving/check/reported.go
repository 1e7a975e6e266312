package check

import (
	"fmt"
	"math"
	"slices"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// reportedWithin is how many seconds a report may be out by.
const reportedWithin = 1

// reported holds the score in a receiver's report against the records, where those have it and each party stayed once.
// A report counts the whole seconds since its writer dialled, so the records are cut the same way. Its mush is only an estimate.
func (c *checker) reported(p pair) {
	said, ok := c.scoreInReport(p.video, "")
	if !ok {
		return
	}
	dialled := seconds(p.video.receiver.Join)
	first := math.Round(p.video.begin-dialled) + setUp
	var frozen, broken, brokenOnTheWay int
	video := p.video.asKnown()
	gaps := video.gaps()
	for i := first; i < first+float64(said.Seconds-said.UnsureSeconds); i++ {
		frozen += one(video.frozenIn(video.reportedSecond(i), gaps))
		missed, unsent := p.audio.missedIn(p.audio.reportedSecond(i), p.audio.sender.Media.Muted)
		broken, brokenOnTheWay = broken+one(missed > mostAudioMissed), brokenOnTheWay+one(missed-unsent > mostAudioMissed)
	}
	shared := max(int(p.video.end-dialled-first), 0)
	c.differs(p.video.name(), "seconds", said.Seconds, shared, shared+said.UnsureSeconds)
	c.differs(p.video.name(), "frozen-seconds", said.FrozenSeconds, frozen, frozen+said.UnsureSeconds)
	c.differs(p.video.name(), "broken-audio-seconds", said.BrokenAudioSeconds, brokenOnTheWay, broken+said.UnsureSeconds)
}

// reportedSecond returns the true times of a report's second i. A picture counts by its receiver's clock, and sound by its sender's,
// moved by whole seconds. Neither party can know how its clock drifts: see journal/bugs/seconds-of-a-drifting-clock.md.
func (s *stream) reportedSecond(i float64) span {
	by, pace := s.receiver, 1.0
	if !s.isVideo() {
		by, i = s.sender, i-math.Round(seconds(s.sender.Join-s.receiver.Join))
	}
	if by.Clock != nil {
		pace += by.Clock.DriftPPM / 1e6
	}
	return span{seconds(by.Join) + i/pace, seconds(by.Join) + (i+1)/pace}
}

// asKnown returns a stream with only the pauses that its parties can know of. A scenario's camera stops without a word, and
// unless it then gives nothing for over a second, it has stuttered: the viewer saw a freeze, which the report must count.
func (s *stream) asKnown() *stream {
	const stutter = 1.0
	known := *s
	known.pauses = slices.DeleteFunc(slices.Clone(s.pauses), func(pause span) bool {
		idle := span{math.Inf(-1), math.Inf(1)}
		for _, c := range s.captures {
			if c.Bytes > 0 && c.t < pause.from {
				idle.from = max(idle.from, c.t)
			} else if c.Bytes > 0 {
				idle.to = min(idle.to, c.t)
			}
		}
		return idle.length() < stutter+0.001
	})
	return &known
}

func (c *checker) differs(stream, what string, said, least, most int) {
	if said < least-reportedWithin || said > most+reportedWithin {
		c.Misreported = append(c.Misreported, Finding{Name: what, What: fmt.Sprintf("%s: the report has %d, and the records %d", stream, said, most)})
	}
}

func (c *checker) scoreInReport(s *stream, track string) (said record.Score, ok bool) {
	for _, party := range [...]string{s.sender.ID, s.receiver.ID} {
		stays := 0
		for range record.All[record.Join](c.run[party]) {
			stays++
		}
		if stays != 1 {
			return said, false
		}
	}
	for _, r := range record.All[record.Report](c.run[s.receiver.ID]) {
		if r.Scores == nil {
			continue
		}
		for _, score := range *r.Scores {
			if score.From == s.sender.ID && score.Track == track {
				said.Seconds, said.UnsureSeconds = said.Seconds+score.Seconds, said.UnsureSeconds+score.UnsureSeconds
				said.FrozenSeconds, said.BrokenAudioSeconds = said.FrozenSeconds+score.FrozenSeconds, said.BrokenAudioSeconds+score.BrokenAudioSeconds
			}
		}
		return said, true
	}
	return said, false
}

func (s *stream) frozenIn(second span, gaps []span) bool {
	for _, g := range gaps {
		if g.length() > freeze && g.within(second).length() > 0 {
			return true
		}
	}
	frames := 0
	for _, play := range s.onTime {
		frames += one(second.from <= play.t && play.t < second.to)
	}
	return frames < fewestFrames && !s.pauses.touch(second)
}

// missedIn counts the frames of a second that were spoken and not heard, and those of them that the sender was too busy to send.
func (s *stream) missedIn(second span, muted scenario.Windows) (missed, unsent int) {
	in := func(c *capture) bool {
		return second.from <= c.t && c.t < second.to && !within(muted, c.t)
	}
	for _, c := range s.captures {
		missed, unsent = missed+one(in(c)), unsent+one(in(c) && c.Bytes == 0)
	}
	for _, play := range s.onTime {
		missed -= one(in(play.capture))
	}
	return missed, unsent
}

func one(is bool) int {
	if is {
		return 1
	}
	return 0
}
