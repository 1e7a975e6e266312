package invent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// AddTracks gives a call's senders up to three tracks each, which start late, pause, close and come back, and which others want for part of the time.
func AddTracks(s *scenario.Scenario) *scenario.Scenario {
	dice := rand.New(rand.NewPCG(s.Seed, 39))
	windows := func() (all scenario.Windows) {
		edges := dice.Perm(int(s.Duration / (10 * time.Millisecond)))[:2*dice.IntN(3)]
		slices.Sort(edges)
		for pair := range slices.Chunk(edges, 2) {
			all = append(all, scenario.Window{time.Duration(pair[0]) * 10 * time.Millisecond, time.Duration(pair[1]) * 10 * time.Millisecond})
		}
		return all
	}
	for i := range s.Parties {
		sender := &s.Parties[i]
		for n := dice.IntN(event.Tracks); sender.Send && n > 0; n-- {
			t := scenario.Track{Name: fmt.Sprint("track", n), Content: event.Contents[dice.IntN(len(event.Contents))], Priority: dice.IntN(3) - 1}
			if t.During, t.Idle = windows(), windows(); t.Content == event.Detail {
				t.Slides = scenario.Slides{Bytes: 2000 << dice.IntN(7), Every: time.Duration(1+dice.IntN(10)) * time.Second}
			}
			sender.Tracks = append(sender.Tracks, t)
			for j := range s.Parties {
				if receiver := &s.Parties[j]; j != i {
					receiver.Wants = append(receiver.Wants, scenario.Want{From: sender.ID, Track: t.Name, During: windows(), Kbps: 300 * dice.IntN(3)})
				}
			}
		}
	}
	return s
}
