package receive

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

func TestAPauseCountsThoughItIsToldOfOnlyOnceTheTrackIsNoLongerWanted(t *testing.T) {
	s := newTrackSeconds(event.Music)
	s.want(event.Audio, 5*time.Second, true)
	s.want(event.Audio, 20*time.Second, false)
	s.pause(event.Audio, 8*time.Second, true)
	s.pause(event.Audio, 18*time.Second, false)
	if got := s.summary("nurse", 30*time.Second); got.Seconds != 5 || got.BrokenAudioSeconds != 5 {
		t.Errorf("nothing played for the 5 s that were owed, and the score is %+v", got)
	}
}

func TestASoundHasNoCameraToBeOff(t *testing.T) {
	s := newTrackSeconds(event.Music)
	s.want(event.Audio, 0, true)
	if got := s.summary("nurse", 10*time.Second); got.Seconds != 8 || got.CameraOffSeconds != 0 {
		t.Errorf("the score is %+v", got)
	}
}
