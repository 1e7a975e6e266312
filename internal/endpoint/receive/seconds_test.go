package receive

import (
	"reflect"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
)

// play scores a call of the given length, in which sound and a picture of so many bytes play whenever plays says.
func play(length time.Duration, bytes int, sated bool, plays func(s *seconds, now time.Duration) (picture, sound bool)) report.Stream {
	s := newSeconds()
	for n := uint32(0); time.Duration(n)*audioTick < length; n++ {
		now := time.Duration(n) * audioTick
		picture, sound := plays(&s, now)
		if picture && n%2 == 0 {
			s.shown(now, bytes, sated)
		}
		if sound {
			s.heard(now, n, 0)
		}
	}
	s.end = length
	score := s.summary("", forever)
	score.Kbps, score.Spells = 0, nil
	return score
}

func TestEachSecondOfAnOutageIsCountedOnce(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ from, to time.Duration }{{0, 12 * s}, {5 * s, 6 * s}, {5 * s, 300 * s}, {390 * s, 400 * s}, {0, 400 * s}} {
		got := play(400*s, 1000, false, func(_ *seconds, now time.Duration) (bool, bool) {
			up := now <= c.from && now > 0 || now >= c.to
			return up, up
		})
		n := int((c.to - max(c.from, setUp*s)) / s)
		// The second in which an outage of over a minute began is summed up before its sound is known to be missing.
		if c.to-c.from > openSeconds*s && got.BrokenAudioSeconds == n-1 {
			got.BrokenAudioSeconds++
		}
		if want := (report.Stream{Seconds: 398, BadSeconds: n, FrozenSeconds: n, BrokenAudioSeconds: n}); !reflect.DeepEqual(got, want) {
			t.Errorf("nothing played from %v to %v: got %+v, want %+v", c.from, c.to, got, want)
		}
	}
}

func TestAThinPictureIsMushUnlessItsEncoderWantedNoMore(t *testing.T) {
	for sated, want := range map[bool]int{false: 18, true: 0} {
		got := play(20*time.Second, 100, sated, func(*seconds, time.Duration) (bool, bool) { return true, true })
		if got.MushSeconds != want || got.BadSeconds != want {
			t.Errorf("sated %v: %+v", sated, got)
		}
	}
}

func TestTurningACameraOnAgainIsNoFreezeButStayingDarkIs(t *testing.T) {
	for _, dark := range []bool{false, true} {
		got := play(20*time.Second, 1000, false, func(s *seconds, now time.Duration) (bool, bool) {
			within := now % (5 * time.Second)
			off := within >= 1300*time.Millisecond && within < 3600*time.Millisecond
			s.pause(event.Video, now, off)
			return !off && !(dark && now > 2*time.Second), true
		})
		if got.BadSeconds > 0 != dark || got.CameraOffSeconds != 11 {
			t.Errorf("with no picture after the first %v: %+v", dark, got)
		}
	}
}

func TestSecondsAfterASenderVanishedAreBadButUnsure(t *testing.T) {
	got := play(20*time.Second, 1000, false, func(s *seconds, now time.Duration) (bool, bool) {
		s.sureUntil = 10 * time.Second
		return now < s.sureUntil, now < s.sureUntil
	})
	if got.BadSeconds != 11 || got.UnsureSeconds != 10 {
		t.Errorf("%+v", got)
	}
}

func TestTheSecondInWhichASenderVanishedIsUnsure(t *testing.T) {
	got := play(20*time.Second, 1000, false, func(s *seconds, now time.Duration) (bool, bool) {
		s.sureUntil = 10300 * time.Millisecond
		return now < s.sureUntil, now < s.sureUntil
	})
	if got.BadSeconds != 10 || got.UnsureSeconds != 10 {
		t.Errorf("%+v", got)
	}
}

func TestYearsOfNothingAreScoredAtOnce(t *testing.T) {
	const years = 50 * 365 * 24 * 3600
	if got := Unmet("tech", 0, (years+setUp)*time.Second); got.Seconds != years || got.FrozenSeconds != years || got.BrokenAudioSeconds != years {
		t.Errorf("%+v", got)
	}
}

func TestSoundLostInTheLastMillisecondOfASecondCountsInIt(t *testing.T) {
	const last = 10*time.Second - time.Millisecond
	for before := range int32(50) {
		for after := range int32(50) {
			s := newSeconds()
			s.heardAt, s.numbered = last-time.Duration(before)*audioTick, true
			s.heard(last+time.Duration(after+1)*audioTick, uint32(before+after+1), 0)
			if got := [2]int32{s.at(9).audioOff, s.at(10).audioOff}; got != [2]int32{before, after} {
				t.Errorf("%d frames were lost in one second and %d in the next: counted %v", before, after, got)
			}
		}
	}
}

// Its ticks are dropped, so the frames' numbers have no gap.
func TestSoundIsBrokenWhileItsSenderIsHeldUp(t *testing.T) {
	for _, held := range []time.Duration{600 * time.Millisecond, 200 * time.Millisecond, 120 * time.Millisecond} {
		t.Run(held.String(), func(t *testing.T) {
			s, n := newSeconds(), uint32(0)
			for now := time.Duration(0); now < 10*time.Second; now, n = now+audioTick, n+1 {
				if now == 5*time.Second {
					now += held
				}
				s.heard(now, n, 0)
			}
			if got := s.summary("", 9*time.Second); got.BrokenAudioSeconds != 1 {
				t.Errorf("got %+v", got)
			}
		})
	}
}

func TestLongPacketsAndAGatewaysSilencesAreNoHoldUp(t *testing.T) {
	for secondhand, lasts := range map[bool]time.Duration{false: 120 * time.Millisecond, true: 220 * time.Millisecond} {
		s := newSeconds()
		s.secondhand = secondhand
		for n := range uint32(100) {
			s.heard(time.Duration(n)*lasts, n, 0)
		}
		if got := s.summary("", 9*time.Second); got.BrokenAudioSeconds != 0 {
			t.Errorf("with a packet every %v, got %+v", lasts, got)
		}
	}
}

func TestSoundThatIsStampedInBurstsIsNotBroken(t *testing.T) {
	for _, burst := range []uint32{7, 10, 25} {
		s := newSeconds()
		for n := range uint32(600) {
			s.heard(time.Duration(n/burst*burst)*audioTick+time.Duration(n%burst)*time.Microsecond, n, 0)
		}
		if got := s.summary("", 9*time.Second); got.BrokenAudioSeconds != 0 {
			t.Errorf("in bursts of %d, got %+v", burst, got)
		}
	}
}

// The camera comes on at 11.65 s. Its picture plays from 11.8 s, and stands from 12 to 12.7 s.
func TestAFreezeCountsInTheSecondAfterACameraHasComeBack(t *testing.T) {
	const ms, off, on = time.Millisecond, 5300 * time.Millisecond, 11650 * time.Millisecond
	for _, told := range []time.Duration{11700 * ms, 13500 * ms} {
		got := play(20*time.Second, 1000, false, func(s *seconds, now time.Duration) (bool, bool) {
			switch now {
			case off:
				s.pause(event.Video, off, true)
			case told:
				s.pause(event.Video, on, false)
			}
			return now < off || now >= 11800*ms && now < 12000*ms || now >= 12700*ms, true
		})
		if got.FrozenSeconds != 1 || got.CameraOffSeconds != 7 {
			t.Errorf("told at %v: %+v", told, got)
		}
	}
}

func TestABacklogThatIsStampedLateDoesNotMendALongHoldUp(t *testing.T) {
	const from, until = 250, 325
	s := newSeconds()
	for n := range uint32(600) {
		at := time.Duration(n) * audioTick
		if from <= n && n < until {
			at = until*audioTick - time.Duration(until-n)*time.Microsecond
		}
		s.heard(at, n, 0)
	}
	if got := s.summary("", 9*time.Second); got.BrokenAudioSeconds == 0 {
		t.Errorf("after 1.5 s of silence, got %+v", got)
	}
}
