package roster

import (
	"maps"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// A removal is kept for as long as any token could last, while there is room. Past that, the oldest go
// once they have outlasted every kind of token that is in use. Forgets keeps out any other that they voided.
const (
	// PastLife is how much longer than its tokens a removal is kept. It outlasts the lease of a stay that was put out.
	PastLife = 30 * time.Minute
	// So many folded endings, and so many removals of parties, are never cut short.
	plentyFolded, plentyNamed = 16_000_000, 900_000
	// leastLife is assumed of tokens however short those are that have been seen, and lifeStep is how finely their lives are told apart.
	leastLife, lifeStep = time.Hour, 10 * time.Minute
)

// ThisRelease numbers what a coordinator can apply. d32179ec is 0. 1 has Sweep.Forget, and keeps Revoked stays as Absent. 2 has extra places and takeovers.
const ThisRelease = 2

// tokenLives has the longest life of each step that has lately been seen.
type tokenLives map[int64]tokenLife

type tokenLife struct{ Seconds, Seen int64 }

func (s *State) noteLife(life int64) {
	if step := life / seconds(lifeStep); life > seconds(leastLife) {
		s.lives[step] = tokenLife{max(life, s.lives[step].Seconds), seconds(s.date)}
	}
}

func (l tokenLives) age(date int64) {
	maps.DeleteFunc(l, func(_ int64, life tokenLife) bool { return life.Seen < date-seconds(meet.RemovalLife) })
}

// LongestLife is that of the tokens of the last month, in seconds.
func (s *State) LongestLife() int64 {
	longest := seconds(leastLife)
	for _, life := range s.lives {
		longest = max(longest, life.Seconds)
	}
	return longest
}

// surplus returns the second up to which removals should be dropped to make room, or 0.
func (s *State) surplus(date int64) (upTo int64) {
	k := &s.removals
	if k.folded.len() > k.scaled(plentyFolded) {
		upTo = k.folded[0].Latest
	}
	for i, over := 0, k.named-k.scaled(plentyNamed); over > 0; i++ {
		if r := k.all[i]; r.Party != "" {
			upTo, over = max(upTo, r.At), over-1
		}
	}
	return max(min(upTo, date-s.LongestLife()-seconds(PastLife)), 0)
}

// hasRoomToFold has the bound of the oldest release that may be applying the log. A new history must hold whatever the store has.
func (s *State) hasRoomToFold() bool {
	most := mostFolded
	if s.oldest == 0 && !s.Unseeded {
		most = plentyFolded
	}
	return s.removals.folded.len() < s.removals.scaled(most)
}

func (k *removals) scaled(count int) int { return count / max(k.shrink, 1) }
