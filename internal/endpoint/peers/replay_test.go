package peers

import (
	"math/rand/v2"
	"testing"
)

func TestNoCounterIsAcceptedTwice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var w replayWindow
	seen, newest := map[uint32]bool{}, uint32(5000)
	for range 100_000 {
		counter := newest + 3 - uint32(random.ExpFloat64()*200)
		if random.IntN(5000) == 0 {
			counter += 4000
		}
		accepted := w.accept(counter)
		if accepted && seen[counter] || !accepted && !seen[counter] && counter+1900 > newest {
			t.Fatalf("counter %d, newest %d: accepted %v, seen %v", counter, newest, accepted, seen[counter])
		}
		seen[counter], newest = true, max(newest, counter)
	}
}
