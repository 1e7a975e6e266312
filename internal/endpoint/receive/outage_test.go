package receive

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

func TestWordOfAPauseCountsTheSameThoughFramesOvertakeItAfterALongOutage(t *testing.T) {
	score := func(wordFirst bool) [4]int {
		s := newSeconds()
		say := func(at time.Duration, paused bool) {
			s.pause(event.Audio, at, paused)
			s.pause(event.Video, at, paused)
		}
		if say(0, true); wordFirst {
			say(10*time.Second, false)
		}
		s.shown(100*time.Second, 1000, true)
		s.heard(100*time.Second, 5000, 0)
		say(10*time.Second, false)
		r := s.summary("", 100*time.Second)
		return [...]int{r.FrozenSeconds, r.BrokenAudioSeconds, r.CameraOffSeconds, r.Seconds}
	}
	if early, late := score(true), score(false); early != late || late[0] < 88 {
		t.Errorf("frozen, broken, off and all: %v if the word comes first, and otherwise %v", early, late)
	}
}
