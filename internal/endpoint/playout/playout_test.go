package playout

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

const ms, tickVideo = time.Millisecond, time.Second / 30

// play offers video frame n at ready[n], unless that is 0, and reads whenever awake.
func play(t *testing.T, ready []time.Duration, awake func(time.Duration) bool) (plays []time.Duration, ages []time.Duration) {
	t.Helper()
	verdicts, last := make([]int, len(ready)), -1
	s := New(event.Camera, 0, &Pace{}, func(n uint32, _ string) { verdicts[n]++ })
	for now := ms; now < slices.Max(ready)+2*time.Second; now += ms {
		for n, at := range ready {
			if at.Truncate(ms) == now {
				s.Offer(now, 0, Frame{Played: frame.Played{Number: uint32(n), Captured: time.Duration(n) * tickVideo}})
			}
		}
		for awake(now) {
			f, ok := s.Read(now, 0)
			if !ok {
				break
			}
			if f.DecodeOnly {
				continue
			}
			age := now - time.Duration(f.Number)*tickVideo
			if int(f.Number) <= last || age > frame.Deadline {
				t.Fatalf("frame %d played after %d, at age %v", f.Number, last, age)
			}
			last, plays, ages = int(f.Number), append(plays, now), append(ages, age)
			verdicts[f.Number]++
		}
	}
	s.Drop()
	s.ruleBefore(uint32(len(ready)), event.Incomplete)
	if i := slices.IndexFunc(verdicts, func(n int) bool { return n != 1 }); i >= 0 {
		t.Fatalf("frame %d has %d verdicts", i, verdicts[i])
	}
	return plays, ages
}

func always(time.Duration) bool { return true }

func steady(frames int, delay time.Duration) []time.Duration {
	ready := make([]time.Duration, frames)
	for n := range ready {
		ready[n] = time.Duration(n)*tickVideo + delay
	}
	return ready
}

func TestEveryFrameHasOneVerdictInOrderAndOnTime(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		ready := steady(120, 30*ms)
		for n := range ready {
			if ready[n] += time.Duration(random.ExpFloat64()*120) * ms; random.IntN(10) == 0 {
				ready[n] = 0
			}
		}
		play(t, ready, func(now time.Duration) bool { return now < 2*time.Second || now > 2700*ms })
	}
}

func TestAGoodLinkPlaysSoonAndEvenly(t *testing.T) {
	plays, ages := play(t, steady(200, 35*ms), always)
	for n := 30; n < 190; n++ {
		if gap := plays[n] - plays[n-1]; ages[n] > 80*ms || (gap-tickVideo).Abs() > 5*ms {
			t.Fatalf("frame %d played at age %v, %v after the last", n, ages[n], gap)
		}
	}
}

func TestAShortStallIsNotAFreeze(t *testing.T) {
	ready := steady(200, 35*ms)
	for n := 100; n < 109; n++ {
		ready[n] = ready[109]
	}
	plays, _ := play(t, ready, always)
	for n := 1; n < len(plays); n++ {
		if gap := plays[n] - plays[n-1]; gap > 200*ms {
			t.Errorf("a gap of %v", gap)
		}
	}
}

// A call is one sender's sound and picture, with the delay at which each frame played.
type call struct{ audio, video map[uint32]time.Duration }

// listen plays 20 s of both kinds. A frame that takes no time is lost, and lead is the bound on the sender's clock.
func listen(takes func(kind event.Kind, captured time.Duration) time.Duration, lead func(now time.Duration) time.Duration) call {
	var pace Pace
	c := call{map[uint32]time.Duration{}, map[uint32]time.Duration{}}
	ticks, delays := [...]time.Duration{20 * ms, tickVideo}, [...]map[uint32]time.Duration{c.audio, c.video}
	var streams [event.Kinds]*Stream
	arrivals := map[time.Duration][]Frame{}
	for kind := range event.Kinds {
		streams[kind] = New(event.StreamOf(kind, 0), 0, &pace, func(uint32, string) {})
		for n := range uint32(20 * time.Second / ticks[kind]) {
			captured := time.Duration(n) * ticks[kind]
			if took := takes(kind, captured); took > 0 {
				at := (captured + took).Truncate(ms)
				arrivals[at] = append(arrivals[at], Frame{Played: frame.Played{Kind: kind, Number: n, Captured: captured}})
			}
		}
	}
	for now := ms; now < 21*time.Second; now += ms {
		for _, f := range arrivals[now] {
			streams[f.Kind].Offer(now, lead(now), f)
		}
		for kind, s := range streams {
			for f, ok := s.Read(now, lead(now)); ok; f, ok = s.Read(now, lead(now)) {
				if !f.DecodeOnly {
					delays[kind][f.Number] = now - time.Duration(f.Number)*ticks[kind]
				}
			}
		}
	}
	return c
}

func exact(time.Duration) time.Duration { return 0 }

func TestSoundComesAtASteadyPaceAndInStepOverALinkThatDeliversInBunches(t *testing.T) {
	bunched := func(_ event.Kind, captured time.Duration) time.Duration { return 170*ms - captured%(140*ms) }
	wavering := func(now time.Duration) time.Duration { return now % time.Second / 20 }
	c := listen(bunched, wavering)
	for n := uint32(250); n < 950; n++ {
		if step := c.audio[n] - c.audio[n-1]; c.audio[n] == 0 || step.Abs() > 2*ms {
			t.Fatalf("audio frame %d played %v after capture, and the one before it %v", n, c.audio[n], c.audio[n-1])
		}
		if lag := c.video[n*3/5] - c.audio[n]; lag < 0 || lag > 45*ms {
			t.Fatalf("at audio frame %d the picture lags by %v", n, lag)
		}
	}
}

func TestTheDelayLearnsToWaitForResendsAndForgetsWhenLossEnds(t *testing.T) {
	c := listen(func(kind event.Kind, captured time.Duration) time.Duration {
		if kind == event.Audio && captured%time.Second == 0 && captured < 8*time.Second {
			return 160 * ms
		}
		return 30 * ms
	}, exact)
	if lost := 1000 - len(c.audio); lost > 2 {
		t.Errorf("%d audio frames were lost", lost)
	}
	if during, after := c.audio[350], c.audio[999]; after > during-50*ms {
		t.Errorf("the delay was %v, and 13 s later is still %v", during, after)
	}
}
