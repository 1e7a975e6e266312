package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// What is lost is nearly all in the first seconds, while joining fills the link. With no window it is a third at 100 kbit/s, and most at 64.
func TestAnInitialWindowSavesTheSoundOfTheFirstSeconds(t *testing.T) {
	const seeds = 6
	for link, most := range map[string]struct{ mean, worst float64 }{
		"kbps: 100":                     {1, 3},
		"kbps: 64":                      {10, 14},
		"kbps: 100, bucket_bytes: 1500": {1, 3},
		"kbps: 64, bucket_bytes: 1500":  {6, 9},
	} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			var mean, worst float64
			for seed := range uint64(seeds) {
				lost := watch(t, thin(t, link), Options{Seed: 100 + seed, Features: feature.Window}).finish()
				mean, worst = mean+lost/seeds, max(worst, lost)
			}
			if t.Logf("%.1f%% of the sound was lost, and at worst %.1f%%", mean, worst); mean > most.mean || worst > most.worst {
				t.Errorf("want at most %v%% and %v%%", most.mean, most.worst)
			}
		})
	}
}

// The bucket makes the link read as wide whenever it has no queue.
func TestSoundFitsTheRateBehindABucketAndIsNoThinner(t *testing.T) {
	s := thin(t, "kbps: 64, bucket_bytes: 1500")
	s.Duration = time.Minute
	c := watch(t, s, Options{Seed: 1, Features: feature.Window})
	c.finish()
	for _, way := range [][2]string{{"clinic", "doctor"}, {"doctor", "clinic"}} {
		if frames, bytes := c.count(way[0], way[1], event.Audio, 8, 58); frames < 2475 || bytes < 40*frames {
			t.Errorf("%d of %s's 2500 frames played, with %d bytes", frames, way[0], bytes)
		}
	}
}

func TestAWideUplinkIsNotPausedForItsPartysThinDownlink(t *testing.T) {
	need.Time(t)
	for seed := range uint64(4) {
		s := thin(t, "kbps: 64")
		s.Duration, s.Parties[0].Networks[0].Up.Kbps = 15*time.Second, 3000
		c := watch(t, s, Options{Seed: 1 + seed, Features: feature.Window})
		c.finish()
		c.told("clinic", "doctor")
		c.told("doctor", "clinic", event.Paused{Why: event.ThinLink})
		if seen, _ := c.count("clinic", "doctor", event.Video, 4, 14); seen < 280 {
			t.Errorf("with seed %d, %d pictures of 300 played", 1+seed, seen)
		}
	}
}

// Their full sound all but fills the link, so the first queue takes 4 s to drain, and a burst 3 s. With no window, four fifths is lost.
func TestAThinReceiverHearsMostOfBothOthers(t *testing.T) {
	need.Time(t)
	const seeds = 4
	var mean float64
	for seed := range uint64(seeds) {
		s := thin(t, "kbps: 100, bucket_bytes: 1500")
		nurse := s.Parties[1]
		nurse.ID = "nurse"
		s.Parties, s.Core = append(s.Parties, nurse), append(s.Core, scenario.Core{Between: [2]string{"clinic", "nurse"}, Blocked: true})
		s.Duration = 20 * time.Second
		mean += watch(t, s, Options{Seed: 1 + seed, Features: feature.Window}).finish() / seeds
	}
	if mean > 35 {
		t.Errorf("%.1f%% of the sound was lost in the first 20 s", mean)
	}
}

func TestAPictureThatWasPausedFromItsStartComesOnceTheLinkWidens(t *testing.T) {
	need.Time(t)
	for _, bucket := range []int{0, 1500} {
		s := thin(t, fmt.Sprint("queue_bytes: 10000, bucket_bytes: ", bucket))
		wide, narrow := scenario.Conditions{Kbps: 1000}, scenario.Conditions{Kbps: 70}
		s.Parties[0].Networks[0].Up.Trace = &scenario.Trace{Rows: []scenario.Row{{Conditions: narrow}, {At: 12 * time.Second, Conditions: wide}, {At: time.Hour, Conditions: wide}}}
		c := watch(t, s, Options{Seed: 1, Features: feature.Window})
		c.finish()
		c.told("clinic", "doctor", event.Paused{Why: event.ThinLink}, event.Paused{Why: event.ThinLink, Over: true})
		if seen, _ := c.count("clinic", "doctor", event.Video, 24, 29); seen < 145 {
			t.Errorf("with a bucket of %d, %d pictures of 150 played from 12 s after the link had widened", bucket, seen)
		}
	}
}

// Heavy jitter makes a path read thin, and skips frames by itself.
func TestAWindowCostsAWideLinkNoPicturesFromTheThirdSecond(t *testing.T) {
	for _, jitter := range []time.Duration{UsualJitter, 15 * ms} {
		seen, paused := map[feature.Set]int{}, 0
		for seed := range uint64(8) {
			for _, features := range []feature.Set{0, feature.Window} {
				s := thin(t, "kbps: 3000")
				s.Duration = 5 * time.Second
				c := watch(t, s, Options{Seed: 1 + seed, Jitter: jitter, Features: features})
				c.finish()
				if len(c.pauses) > 0 {
					paused++
				}
				frames, _ := c.count("clinic", "doctor", event.Video, 2, 4)
				seen[features] += frames
			}
		}
		if t.Logf("with %v of jitter, %d pictures played, and %d with no window", jitter, seen[feature.Window], seen[0]); seen[feature.Window] < seen[0]*9/10 {
			t.Error("the window cost over a tenth")
		}
		if most := int(jitter / (15 * ms)); paused > most { // the heavy jitter pauses one call in 24
			t.Errorf("with %v of jitter, %d calls of 8 were paused", jitter, paused)
		}
	}
}
