package check

import (
	"errors"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A Detail is a stream's score, with what it takes to ask how another bitrate would have scored.
type Detail struct {
	Score
	From, To string
	// Played lists the video frames that were in time.
	Played []int

	room []float64
	dark []bool
}

// Details scores each stream of a call, and checks no promise.
func Details(s *scenario.Scenario, run record.Run) (all []Detail, _ error) {
	c := &checker{scenario: s, run: run}
	if !c.readRunner() {
		return nil, errors.New("run.jsonl has no start line")
	}
	for _, p := range c.pairs() {
		d := Detail{Score: p.score(), room: p.room, dark: darkTicks(p.room, floorKbps, deadlineTicks)}
		d.From, d.To, _ = strings.Cut(d.Stream, ">")
		for _, play := range p.video.onTime {
			d.Played = append(d.Played, play.Frame)
		}
		all = append(all, d)
	}
	return all, nil
}

// Needs is the kbit that the second from a time on must play in order not to be mush. It is 0 if that second would not count.
func (d Detail) Needs(from time.Duration) float64 {
	const least = 20
	first := int(from * ticksPerSecond / time.Second)
	if first < setUp*ticksPerSecond || first+ticksPerSecond > len(d.room) {
		return 0
	}
	for _, dark := range d.dark[first : first+ticksPerSecond] {
		if dark {
			return 0
		}
	}
	room := func(back int) float64 { return mean(d.room[first-back*ticksPerSecond:][:ticksPerSecond]) }
	return max(min(sharpKbps, min(room(0), room(1), room(2))/2), least)
}
