package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/scenario"
)

var pauseBegins, pauseEnds = event.Paused{Why: event.ThinLink}, event.Paused{Why: event.ThinLink, Over: true}

// thinUplink is a minute's call in which only the clinic's uplink is thin.
func thinUplink(t *testing.T, link string) *scenario.Scenario {
	s := thin(t, link+", queue_bytes: 10000")
	s.Duration, s.Parties[0].Networks[0].Down = time.Minute, s.Parties[1].Networks[0].Down
	return s
}

// The bucket holds more than a short trial sends beyond the link's rate.
func TestADeepBucketMisleadsOnlyOneTrial(t *testing.T) {
	for _, kbps := range []int{100, 140} {
		c := watch(t, thinUplink(t, fmt.Sprintf("kbps: %d, bucket_bytes: 20000", kbps)), Options{Seed: 1})
		c.finish()
		seen, _ := c.count("clinic", "doctor", event.Video, 30, 60)
		heard, _ := c.count("clinic", "doctor", event.Audio, 30, 60)
		if seen > 0 || heard < 1490 {
			t.Errorf("at %d kbit/s, %d pictures played in the last 30 s, and %d sounds of 1500", kbps, seen, heard)
		}
	}
}

func TestAPictureComesBackWhenALinkBehindADeepBucketWidens(t *testing.T) {
	s := thinUplink(t, "bucket_bytes: 20000")
	narrow, wide := scenario.Conditions{Kbps: 100}, scenario.Conditions{Kbps: 1000}
	s.Parties[0].Networks[0].Up.Trace = &scenario.Trace{Rows: []scenario.Row{{Conditions: narrow}, {At: 30 * time.Second, Conditions: wide}, {At: time.Hour, Conditions: wide}}}
	c := watch(t, s, Options{Seed: 1})
	c.finish()
	if seen, _ := c.count("clinic", "doctor", event.Video, 50, 60); seen < 290 {
		t.Errorf("%d pictures of 300 played from 20 s after the link had widened", seen)
	}
}

func TestAPictureHasTheSoundsRoomWhileItsPartyIsMuted(t *testing.T) {
	const second = time.Second
	for name, want := range map[string]struct {
		kbps  int
		muted scenario.Windows
		told  []event.Paused
		// From 30 s to 40 s, at least so many pictures play. From 40 s on, so many sounds do.
		seen, heard int
	}{
		"throughout":            {130, scenario.Windows{{0, 60 * second}}, nil, 80, 0},
		"for a while":           {130, scenario.Windows{{15 * second, 40 * second}}, []event.Paused{pauseBegins, pauseEnds, pauseBegins}, 80, 980},
		"for moments":           {130, scenario.Windows{{15 * second, 17 * second}, {20 * second, 22 * second}}, []event.Paused{pauseBegins}, 0, 990},
		"with no room even now": {64, scenario.Windows{{0, 60 * second}}, []event.Paused{pauseBegins}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := thinUplink(t, fmt.Sprint("kbps: ", want.kbps))
			s.Parties[0].Media.Muted = want.muted
			c := watch(t, s, Options{Seed: 1})
			c.finish()
			c.told("clinic", "doctor", want.told...)
			seen, _ := c.count("clinic", "doctor", event.Video, 30, 40)
			heard, _ := c.count("clinic", "doctor", event.Audio, 40, 60)
			if seen < want.seen || heard < want.heard {
				t.Errorf("%d pictures and %d sounds played, want %d and %d", seen, heard, want.seen, want.heard)
			}
		})
	}
}

func TestAMutedPartysPictureStillGivesWayToTheSoundOfOthers(t *testing.T) {
	s := thin(t, "kbps: 130, queue_bytes: 10000")
	nurse := s.Parties[1]
	nurse.ID, nurse.Media.Muted = "nurse", scenario.Windows{{0, s.Duration}}
	s.Parties, s.Core = append(s.Parties, nurse), append(s.Core, scenario.Core{Between: [2]string{"clinic", "nurse"}, Blocked: true})
	c := watch(t, s, Options{Seed: 1})
	c.finish()
	c.told("nurse", "clinic", pauseBegins)
}
