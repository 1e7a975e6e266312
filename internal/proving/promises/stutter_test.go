package promises

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// stuttering is a lossy link that, between two times, keeps stopping for 30 to 330 ms.
func stuttering(seed uint64, from, until, end time.Duration) *scenario.Trace {
	draw, usual := rand.New(rand.NewPCG(seed, 1)), scenario.Conditions{Kbps: 3000, LossPct: 2}
	rows := []scenario.Row{{Conditions: usual}}
	for at := from; at < until; at += time.Duration(20+draw.IntN(250)) * time.Millisecond {
		rows = append(rows, scenario.Row{At: at})
		at += time.Duration(30+draw.IntN(300)) * time.Millisecond
		rows = append(rows, scenario.Row{At: at, Conditions: usual})
	}
	return &scenario.Trace{Rows: append(rows, scenario.Row{At: end, Conditions: usual})}
}

// The queues that such a link leaves can pass for a shaper's. These are the 4 draws of 60 in which they did.
func TestThePictureComesBackOnceALinkStopsStuttering(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const party = "region: eu, clock: {offset: 1s}, networks: [{name: n, up: {delay: 30ms, queue_bytes: 75000}, down: {delay: 30ms, queue_bytes: 75000}}]"
	for _, seed := range []uint64{8, 21, 26, 59} {
		s := simtest.Load(t, `duration: 45s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties: [{id: p0, `+party+`}, {id: p1, `+party+`}, {id: p2, `+party+`}, {id: p3, `+party+`}]
core:
  - {between: [p0, p1], blocked: true}
  - {between: [p0, p2], blocked: true}
  - {between: [p0, p3], blocked: true}
  - {between: [p1, p2], blocked: true}
  - {between: [p1, p3], blocked: true}
  - {between: [p2, p3], blocked: true}
`)
		link := stuttering(seed, 4*second, 24*second, s.Duration)
		for _, p := range s.Parties {
			p.Networks[0].Up.Trace, p.Networks[0].Down.Trace = link, link
		}
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(s.Duration)
		for _, from := range s.Parties {
			for _, to := range s.Parties {
				if gap := call.Played(from.ID, to.ID).Between(25*second, s.Duration).LongestGap(); from.ID != to.ID && gap > 1500*time.Millisecond {
					t.Errorf("seed %d: on a sound link, %s saw nothing of %s for %v", seed, to.ID, from.ID, gap)
				}
			}
		}
	}
}

// This link flows for under 10 ms at a time, and stops for under 100. These are 3 of the 5 draws of 96 that showed it.
func TestThePictureComesBackOnceALinkStopsStutteringFast(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for _, seed := range []uint64{8, 28, 56} {
		s := nearAndFar(t, mobile, fibre)
		s.Duration = 27 * second
		draw, usual := rand.New(rand.NewPCG(seed, 1)), scenario.Conditions{Kbps: 3000, LossPct: 2}
		rows := []scenario.Row{{Conditions: usual}}
		for at := 4 * second; at < 20*second; at += time.Duration(5+draw.IntN(5)) * time.Millisecond {
			rows = append(rows, scenario.Row{At: at})
			at += time.Duration(60+draw.IntN(35)) * time.Millisecond
			rows = append(rows, scenario.Row{At: at, Conditions: usual})
		}
		link := &scenario.Trace{Rows: append(rows, scenario.Row{At: s.Duration, Conditions: usual})}
		s.Parties[0].Networks[0].Up.Trace, s.Parties[0].Networks[0].Down.Trace = link, link
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(s.Duration)
		atMost(t, "on a sound link, the longest gap, in seconds,", call.Played("clinic", "tech").Between(21*second, 26*second).LongestGap().Seconds(), 1.5)
	}
}

// This one flows for under 7 ms at a time, and stops for over 100. About one draw in five shows it, so the test looks through many.
func TestThePictureComesBackOnceALinkStopsBarelyFlowing(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := range uint64(80) {
		s := nearAndFar(t, mobile, fibre)
		s.Duration = 27 * second
		draw, usual := rand.New(rand.NewPCG(seed, 1)), scenario.Conditions{Kbps: 3000, LossPct: 2}
		rows := []scenario.Row{{Conditions: usual}}
		for at := 4 * second; at < 20*second; at += time.Duration(2+draw.IntN(5)) * time.Millisecond {
			rows = append(rows, scenario.Row{At: at})
			at += time.Duration(110+draw.IntN(35)) * time.Millisecond
			rows = append(rows, scenario.Row{At: at, Conditions: usual})
		}
		link := &scenario.Trace{Rows: append(rows, scenario.Row{At: s.Duration, Conditions: usual})}
		s.Parties[0].Networks[0].Up.Trace, s.Parties[0].Networks[0].Down.Trace = link, link
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(s.Duration)
		for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
			if gap := call.Played(way[0], way[1]).Between(21*second, 26*second).LongestGap(); gap > 1500*time.Millisecond {
				t.Fatalf("seed %d: on a sound link, the picture from the %s stood still for %v", seed, way[0], gap)
			}
		}
	}
}
