package playout

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

// pictureWaits plays 20 s over a path of 40 ms, on which the sound captured at 5 s is late by so much.
// It returns how long each second's last picture was held after it was whole.
func pictureWaits(t *testing.T, eager bool, late time.Duration) (waits [20]time.Duration) {
	const transit, soundTick, pictureTick, lateAt = 40 * ms, 20 * ms, 40 * ms, 5 * time.Second
	pace, lose := &Pace{ToPlay: 35 * ms, Eager: eager}, func(n uint32, why string) { t.Errorf("frame %d was lost: %s", n, why) }
	sound, picture := New(event.Microphone, 0, pace, lose), New(event.Camera, 0, pace, lose)
	offer := func(s *Stream, now, captured, tick time.Duration) {
		if captured%tick == 0 {
			s.Offer(now, 0, Frame{Played: frame.Played{Number: uint32(captured / tick), Captured: captured}})
		}
	}
	for now := transit; now < 20*time.Second; now += ms {
		captured := now - transit
		if captured == lateAt+late {
			offer(sound, now, lateAt, soundTick)
		}
		if captured != lateAt {
			offer(sound, now, captured, soundTick)
		}
		offer(picture, now, captured, pictureTick)
		for _, ok := sound.Read(now, 0); ok; _, ok = sound.Read(now, 0) {
		}
		for f, ok := picture.Read(now, 0); ok; f, ok = picture.Read(now, 0) {
			waits[now/time.Second] = f.Waited
		}
	}
	return waits
}

func TestAnEagerPartyHoldsPicturesOnlyForTenSecondsAfterSoundWasLate(t *testing.T) {
	for _, c := range []struct {
		name     string
		eager    bool
		late     time.Duration
		from, to int // the seconds in which pictures are held
	}{
		{"not eager", false, 0, 0, 20},
		{"a little jitter", true, 30 * ms, 0, 0},
		{"a resend", true, 90 * ms, 5, 15},
	} {
		for second, waited := range pictureWaits(t, c.eager, c.late) {
			if held := second >= c.from && second < c.to; held != (waited > 0) {
				t.Errorf("%s: in second %d a picture waited %v", c.name, second, waited)
			}
		}
	}
}
