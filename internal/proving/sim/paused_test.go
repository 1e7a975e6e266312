package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const thinCall = `name: thin
duration: 30s
relays: [{id: a, region: eu, capacity: 100}, {id: b, region: eu, capacity: 100}]
parties:
  - {id: clinic, region: eu, networks: [{name: cell, up: {%[1]s, delay: 50ms}, down: {%[1]s, delay: 50ms}}]}
  - {id: doctor, region: eu, networks: [{name: wire, up: {delay: 10ms}, down: {delay: 10ms}}]}
core: [{between: [clinic, doctor], blocked: true}]
`

// A watched call keeps what its applications are told of pauses, and what they play.
type watched struct {
	*World
	t      *testing.T
	pauses map[string][]event.Paused
	played map[string][]frame.Played
}

func thin(t *testing.T, link string) *scenario.Scenario {
	s, err := scenario.Parse("inline.yaml", fmt.Appendf(nil, thinCall, link))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func watch(t *testing.T, s *scenario.Scenario, o Options) *watched {
	o.Jitter = cmp.Or(o.Jitter, UsualJitter)
	w, err := New(s, o)
	if err != nil {
		t.Fatal(err)
	}
	c := &watched{w, t, map[string][]event.Paused{}, map[string][]frame.Played{}}
	for _, p := range w.parties {
		p.played = func(f frame.Played) { c.played[p.id] = append(c.played[p.id], f) }
		p.configure = func(config *endpoint.Config) {
			record := config.Events
			config.Events = func(now time.Duration, e event.Event) {
				if paused, ok := e.(event.Paused); ok {
					c.pauses[p.id] = append(c.pauses[p.id], paused)
				}
				record(now, e)
			}
		}
	}
	return c
}

// finish holds the call to every promise, and returns the most sound that a stream lost.
func (c *watched) finish() (lostPct float64) {
	v, err := check.Run(c.scenario, c.Finish())
	if err != nil {
		c.t.Fatal(err)
	}
	if err := v.Err(); err != nil {
		c.t.Error(err)
	}
	for _, s := range v.Streams {
		lostPct = max(lostPct, s.AudioLossPct)
	}
	return lostPct
}

// count returns how many frames of a kind one party played of another's, of those captured between two seconds, and their bytes.
func (c *watched) count(from, to string, kind event.Kind, first, end time.Duration) (frames, bytes int) {
	for _, f := range c.played[to] {
		if within := first*time.Second <= f.Captured && f.Captured < end*time.Second; within && f.From == from && f.Kind == kind {
			frames, bytes = frames+1, bytes+len(f.Data)
		}
	}
	return frames, bytes
}

// told fails the test unless both ends of a stream have heard just this of it.
func (c *watched) told(from, to string, want ...event.Paused) {
	c.t.Helper()
	for party, names := range map[string]event.Paused{from: {To: to}, to: {From: from}} {
		var got []event.Paused
		for _, e := range c.pauses[party] {
			if e.From == names.From && e.To == names.To {
				got = append(got, event.Paused{Why: e.Why, Over: e.Over})
			}
		}
		if !slices.Equal(got, want) {
			c.t.Errorf("of %s's picture to %s, %s was told %+v, want %+v", from, to, party, got, want)
		}
	}
}

// The bucket passes every train at once, so that the link reads as wide as soon as the picture has stopped.
func TestAShapersBucketDoesNotBringThePictureBack(t *testing.T) {
	c := watch(t, thin(t, "kbps: 100, bucket_bytes: 3000, queue_bytes: 6750"), Options{Seed: 1})
	c.finish()
	c.told("clinic", "doctor", event.Paused{Why: event.ThinLink})
	c.told("doctor", "clinic", event.Paused{Why: event.ThinLink})
	if heard, _ := c.count("doctor", "clinic", event.Audio, 10, 30); heard < 970 {
		t.Errorf("%d sounds of 1000 played", heard)
	}
}

// Without an initial window, the first picture fills these links for their first 10 to 25 s.
func TestSoundIsThinnedOnlyAsFarAsTheLinkNeeds(t *testing.T) {
	for kbps, want := range map[int][2]int{120: {media.AudioBytes, media.AudioBytes}, 56: {30, 60}} {
		s := thin(t, fmt.Sprint("kbps: ", kbps))
		s.Duration = time.Minute
		c := watch(t, s, Options{Seed: 1})
		c.finish()
		frames, bytes := c.count("clinic", "doctor", event.Audio, 50, 60)
		if frames < 490 || bytes < want[0]*frames || bytes > want[1]*frames {
			t.Errorf("at %d kbit/s, %d frames of 500 played with %d bytes in all, want %d to %d each", kbps, frames, bytes, want[0], want[1])
		}
	}
}

func TestAnApplicationThatIgnoresTheOrderForSoundIsStillHeard(t *testing.T) {
	s := thin(t, "kbps: 72")
	s.Duration = time.Minute
	c := watch(t, s, Options{Seed: 1, FullSound: true})
	c.finish()
	if frames, bytes := c.count("clinic", "doctor", event.Audio, 40, 60); frames < 970 || bytes != frames*media.AudioBytes {
		t.Errorf("%d frames of 1000 played, with %d bytes", frames, bytes)
	}
}

func TestAPausedPictureComesBackAndBothEndsAreTold(t *testing.T) {
	need.Time(t)
	for name, encoder := range map[string]scenario.Encoder{"steered": {}, "plain": {Lag: 67 * ms, KeyFramesOnly: true}} {
		t.Run(name, func(t *testing.T) {
			s := thin(t, "queue_bytes: 10000")
			wide, narrow := scenario.Conditions{Kbps: 1000}, scenario.Conditions{Kbps: 70}
			s.Parties[0].Encoder = encoder
			s.Parties[0].Networks[0].Up.Trace = &scenario.Trace{Rows: []scenario.Row{
				{Conditions: wide}, {At: 4 * time.Second, Conditions: narrow}, {At: 20 * time.Second, Conditions: wide}, {At: time.Hour, Conditions: wide},
			}}
			c := watch(t, s, Options{Seed: 1})
			c.finish()
			c.told("clinic", "doctor", event.Paused{Why: event.ThinLink}, event.Paused{Why: event.ThinLink, Over: true})
			c.told("doctor", "clinic")
			if heard, _ := c.count("clinic", "doctor", event.Audio, 16, 20); heard < 192 {
				t.Errorf("%d sounds of 200 played while the link was thin", heard)
			}
			if seen, _ := c.count("clinic", "doctor", event.Video, 23, 30); seen < 190 {
				t.Errorf("%d pictures of 210 played from 3 s after the link had widened", seen)
			}
		})
	}
}

func TestOneThinReceiverCostsTheOthersNeitherPictureNorSound(t *testing.T) {
	need.Time(t)
	s := thin(t, "kbps: 130")
	nurse := s.Parties[1]
	nurse.ID = "nurse"
	s.Parties, s.Core = append(s.Parties, nurse), append(s.Core, scenario.Core{Between: [2]string{"clinic", "nurse"}, Blocked: true})
	c := watch(t, s, Options{Seed: 1})
	c.finish()
	c.told("doctor", "clinic", event.Paused{Why: event.ThinLink})
	c.told("doctor", "nurse")
	seen, _ := c.count("doctor", "nurse", event.Video, 10, 30)
	heard, bytes := c.count("doctor", "nurse", event.Audio, 10, 30)
	if seen < 590 || heard < 995 || bytes != heard*media.AudioBytes {
		t.Errorf("the nurse played %d pictures of 600, and %d sounds of 1000 with %d bytes", seen, heard, bytes)
	}
}

func TestAPictureThatIsHeldForAnotherShortageLeavesTheSoundWhole(t *testing.T) {
	s := thin(t, "kbps: 600")
	s.Duration = 12 * time.Second
	c := watch(t, s, Options{Seed: 1})
	c.Run(4 * time.Second)
	c.parties[0].endpoint.HoldPicture(event.BusyDevice)
	c.Run(8 * time.Second)
	c.parties[0].endpoint.HoldPicture("")
	c.finish()
	c.told("clinic", "doctor", event.Paused{Why: event.BusyDevice}, event.Paused{Why: event.BusyDevice, Over: true})
	held, _ := c.count("clinic", "doctor", event.Video, 5, 8)
	after, _ := c.count("clinic", "doctor", event.Video, 9, 12)
	heard, bytes := c.count("clinic", "doctor", event.Audio, 4, 8)
	if held != 0 || after < 85 || heard*media.AudioBytes != bytes || heard != 200 {
		t.Errorf("%d pictures played while they were held and %d of 90 after, with %d sounds of 200 in %d bytes", held, after, heard, bytes)
	}
}

// The camera is paused first. Slides need no floor, and 2af154d0 showed them on such a link.
func TestSlidesCrossALinkThatIsTooThinForACamera(t *testing.T) {
	const call = `name: slides
duration: 40s
relays: [{id: a, region: eu, capacity: 100}]
parties:
  - id: clinic
    region: eu
    media: {camera_off: [[15s, 40s]]}
    tracks: [{name: screen, content: detail, during: [[15s, 40s]], slides: {bytes: 30000, every: 10s}}]
    networks: [{name: cell, up: {kbps: %d, queue_bytes: 10000, delay: 50ms}, down: {delay: 50ms}}]
  - {id: doctor, region: eu, wants: [{from: clinic, track: screen}], networks: [{name: wire, up: {delay: 10ms}, down: {delay: 10ms}}]}
core: [{between: [clinic, doctor], blocked: true}]
`
	for _, link := range []struct {
		kbps     int
		fits     bool
		features feature.Set
	}{{130, true, 0}, {64, false, 0}, {130, true, feature.Window}, {88, false, feature.Window}, {64, false, feature.Window}} {
		kbps, fits := link.kbps, link.fits
		s, err := scenario.Parse("inline.yaml", fmt.Appendf(nil, call, kbps))
		if err != nil {
			t.Fatal(err)
		}
		c := watch(t, s, Options{Seed: 1, Features: link.features})
		c.Run(39 * time.Second)
		want := []event.Paused{{Why: event.ThinLink}}
		if fits {
			want = append(want, event.Paused{Why: event.ThinLink, Over: true})
		}
		c.told("clinic", "doctor", want...)
		c.finish()
		_, bytes := c.count("clinic", "doctor", event.Video, 15, 40)
		heard, _ := c.count("clinic", "doctor", event.Audio, 20, 40)
		if fits != (bytes >= 60_000) || heard < 970 {
			t.Errorf("at %d kbit/s, %d bytes of three slides of 30000 played, and %d sounds of 1000", kbps, bytes, heard)
		}
	}
}
