package ledger

import (
	"slices"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
)

// exists reports whether a stay whose tracks have these names has a stream.
func exists(s event.Stream, names *body.Names) bool { return s <= event.Camera || names[s] != "" }

// learnNames takes the names of the stay's tracks. One that it has given cannot change, or go to a second track.
func (a *Account) learnNames(names body.Names) {
	for s, name := range names {
		if a.names[s] == "" && !slices.Contains(a.names[:], name) {
			a.names[s] = name
		}
	}
}

// wanted reports whether the application ever asked for one of the stay's streams. It is told of no other's frames.
func (a *Account) wanted(s event.Stream) bool { return s <= event.Camera || a.track(a.names[s]) >= 0 }

func (a *Account) track(name string) int {
	return slices.IndexFunc(a.tracks, func(t report.Stream) bool { return t.Track == name })
}

// addTrack adds a player's score of a track to those of the players before it.
func (a *Account) addTrack(s report.Stream) {
	i := a.track(s.Track)
	if i < 0 {
		a.tracks = append(a.tracks, s)
		return
	}
	sum, counts := &a.tracks[i], s.Counts()
	sum.Kbps += int(float64(s.Kbps-sum.Kbps) * float64(s.Seconds) / max(float64(sum.Seconds)+float64(s.Seconds), 1))
	for i, n := range sum.Counts() {
		*n = max(*n+*counts[i], *n) // an int may have 32 bits
	}
	for _, spell := range s.Spells {
		sum.Spells = sum.Spells.With(spell)
	}
	sum.Spells = sum.Spells.Totalling(sum.BadSeconds)
}
