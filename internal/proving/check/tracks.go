package check

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// In seconds: a want is given wantTakes to reach its sender, and a screen is frozen once its last frame is stale.
// A sender tells of a source that has given nothing for toldAfter.
const wantTakes, stale, toldAfter = 1, 2, 1.05

// A TrackScore is how one track, other than a camera or a microphone, looked or sounded to one receiver.
type TrackScore struct {
	Stream string `json:"stream"`
	Track  string `json:"track"`
	// Seconds are those in which it was sent and wanted. BadSeconds of them were frozen, or had broken audio.
	Seconds      int `json:"seconds"`
	BadSeconds   int `json:"bad_seconds"`
	Kbps         int `json:"kbps"`
	LongestGapMs int `json:"longest_gap_ms"`
}

// A named stream is one of those tracks between a pair.
type named struct {
	*stream
	spec   *scenario.Track
	wanted bool
	// declared are its pauses, less those that are too short for its sender to tell of.
	declared spans
}

// namedTracks returns what a sender captured of each of its tracks.
func (c *checker) namedTracks(sender *scenario.Party) (all []*track) {
	for _, t := range sender.Tracks {
		kind, rate := video, float64(media.VideoRate)
		if t.Content == "speech" || t.Content == "music" {
			kind, rate = audio, media.AudioRate
		}
		all = append(all, c.track(sender, record.Kind(kind, t.Name), rate))
	}
	return all
}

func (c *checker) named(tr *track, spec *scenario.Track, sender, receiver *scenario.Party) named {
	s := named{stream: c.stream(tr, sender, receiver), spec: spec}
	var published, wanted spans
	for _, w := range spec.Published(c.scenario.Stay(sender)) {
		published = append(published, span{seconds(w[0]) + deadline, seconds(w[1])})
	}
	for at, w := range record.All[record.Want](c.run[receiver.ID]) {
		switch {
		case w.From != sender.ID || w.Track != spec.Name:
		case w.On:
			wanted, s.wanted = append(wanted, span{c.since(at) + wantTakes + deadline, math.Inf(1)}), true
		case s.wanted:
			wanted[len(wanted)-1].to = c.since(at)
		}
	}
	always := []span{{math.Inf(-1), s.end}}
	s.declared = slices.Concat(published.cutFrom(always), wanted.cutFrom(always))
	s.pauses = slices.Concat(s.declared, felt(spec.Idle))
	for _, w := range spec.Published(c.scenario.Stay(sender)) {
		for _, idle := range spec.Idle {
			if idle = (scenario.Window{max(idle[0], w[0]), min(idle[1], w[1])}); seconds(idle[1]-idle[0]) > toldAfter {
				s.declared = append(s.declared, felt(scenario.Windows{idle})...)
			}
		}
	}
	return s
}

// tracks holds each of a pair's other tracks to the promises, and scores it.
func (c *checker) tracks(p pair) {
	for _, s := range p.named {
		c.orderAndDeadline(s.stream)
		c.real(s.stream)
		c.paths(s.stream)
		c.trackLedgers(s)
		score := s.score(0)
		c.Tracks = append(c.Tracks, score)
		c.trackReported(s)
	}
}

// trackLedgers checks that both ends counted the frames that were captured while both were in the call, and that each has one verdict if any was wanted.
func (c *checker) trackLedgers(s named) {
	_, confirmed := c.readLedgers(s.stream)
	lived := !c.faults.gone(s.sender.ID) && !c.faults.gone(s.receiver.ID)
	owed := slices.DeleteFunc(slices.Clone(s.captures), func(from *capture) bool { return from.t < s.begin+setUp || from.t > s.end-setUp })
	if lived && len(owed) > 0 && len(confirmed) != 2 {
		c.breaks("reconciled", "%v: %d confirmed ledgers, expected 2", s, len(confirmed))
	}
	c.verdictsSoFar(s.stream)
	for _, l := range confirmed {
		frames, verdicts := map[int]bool{}, tally(s.plays, s.losses)
		for _, from := range s.captures {
			if l.First <= from.Frame && from.Frame < l.First+l.Captured {
				frames[from.Frame] = true
			}
		}
		plays := s.plays
		if !lived { // a ledger is of one stay at each end
			plays = slices.DeleteFunc(slices.Clone(plays), func(p handover) bool { return !frames[p.Frame] })
			maps.DeleteFunc(verdicts, func(n, _ int) bool { return !frames[n] })
		} else if slices.ContainsFunc(owed, func(from *capture) bool { return !frames[from.Frame] }) {
			c.breaks("accounted", "%v: the ledger leaves out frames that were owed", s)
		}
		if s.wanted && lived {
			c.verdicts(s.stream, frames, verdicts)
		} else if !s.wanted && len(verdicts) > 0 {
			c.breaks("accounted", "%v: %d frames have verdicts, though none was wanted", s, len(verdicts))
		}
		truth := [3]int{len(frames), len(plays), len(frames) - len(plays)}
		if claim := [3]int{l.Captured, l.Played, l.Lost}; claim != truth {
			c.breaks("reconciled", "%v: ledger says captured, played, lost = %v; the records say %v", s, claim, truth)
		}
	}
}

// score counts the receiver's whole seconds that are at least so far from any pause. Sound counts by its sender's seconds, as in a report.
func (s named) score(margin float64) TrackScore {
	score := TrackScore{Stream: s.name(), Track: s.spec.Name}
	dialled := seconds(s.receiver.Join)
	gaps, used, bytes := s.gaps(), slices.Concat(s.onTime, s.decodes), 0
	for i := math.Round(s.begin-dialled) + setUp; dialled+i+1 <= s.end; i++ {
		second := s.reportedSecond(i)
		if s.pauses.touch(span{second.from - margin, second.to + margin}) {
			continue
		}
		score.Seconds, score.BadSeconds = score.Seconds+1, score.BadSeconds+one(s.pauses.touch(second) || s.badIn(second, gaps))
		for _, play := range used {
			bytes += play.Bytes * one(second.from <= play.t && play.t < second.to)
		}
	}
	for _, g := range gaps {
		score.LongestGapMs = max(score.LongestGapMs, whole(1000*g.length())*one(g.to > s.begin+setUp))
	}
	score.Kbps = bytes / 125 / max(score.Seconds, 1)
	return score
}

func (s named) badIn(second span, gaps []span) bool {
	switch s.spec.Content {
	case "motion":
		return s.frozenIn(second, gaps)
	case "detail":
		return slices.ContainsFunc(gaps, func(g span) bool { return second.within(span{g.from + stale, g.to}).length() > 0 })
	}
	missed, _ := s.missedIn(second, nil)
	return missed > mostAudioMissed
}

// trackReported holds a report's score of a track against the records. Clocks decide whether a second that nearly meets a pause counts.
func (c *checker) trackReported(s named) {
	const near = 0.45
	said, ok := c.scoreInReport(s.stream, s.spec.Name)
	if !ok || c.faults.stopped(s.sender.ID) { // it then published and closed later than the scenario says
		return
	}
	if down := c.faults.inForce(s.end - deadline); down[s.sender.ID] || down[s.receiver.ID] { // the receiver may never hear what became of the track
		return
	}
	least := s.score(near)
	s.pauses = s.declared
	most := s.score(-near)
	name := fmt.Sprint(s)
	c.differs(name, "seconds", said.Seconds, least.Seconds, most.Seconds+said.UnsureSeconds)
	c.differs(name, "bad-seconds", said.FrozenSeconds+said.BrokenAudioSeconds, least.BadSeconds, most.BadSeconds+said.UnsureSeconds)
}
