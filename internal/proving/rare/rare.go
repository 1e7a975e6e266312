// Package rare tests an open bug that only some simulated calls show. A change to the endpoint draws every call anew,
// so no test may count on what one seed does. journal/rare-bugs.md has the reasons and the figures.
package rare

import (
	"fmt"
	"iter"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

// A Reading says how one draw stands to its limit.
type Reading struct {
	Excess float64 // above 0, the bug showed
	Says   string
}

// AtMost reads a figure that should not pass its limit.
func AtMost(what string, got, limit float64) Reading {
	return Reading{got - limit, fmt.Sprintf("%s is %.2f, want at most %g", what, got, limit)}
}

// AtLeast reads a figure that should reach its limit.
func AtLeast(what string, got, limit float64) Reading {
	return Reading{limit - got, fmt.Sprintf("%s is %.2f, want at least %g", what, got, limit)}
}

// A figure that is not a number is beyond every limit.
func (r Reading) beyond(excess float64) bool { return !(r.Excess <= excess) }

// A Draw plays one seed, from 1 up. It fails t only for what the bug does not explain. Several run at once.
type Draw func(t *testing.T, seed uint64) Reading

// Bug makes two long tests, from t's pin in testdata/rare, which scripts/repin writes. Its caller must do no work of its own.
//
// "shows" is marked with need.Fix. It searches from the pinned seed until a draw breaks the limit. It is skipped if the pin has too few breaches to give a rate.
// "is no worse" plays the first count seeds. It fails if more of them break the limit, or the pinned worst, than chance explains.
// A count is refused if chance would explain them all.
//
// Once the bug is mended, give "" for its id and delete the pin: no draw may then break the limit.
func Bug(t *testing.T, id string, count int, draw Draw) {
	need.Time(t)
	t.Parallel()
	if count < 1 {
		t.Fatalf("a count of %d cannot fail", count)
	}
	if id == "" {
		draw.expectNone(t, 1, count)
		return
	}
	if os.Getenv("HARBORLINE_REPIN") == "1" {
		draw.repin(t, count)
		return
	}
	pinned, err := readPin(t.Name())
	if err != nil {
		t.Fatalf("%v: run scripts/repin %s", err, t.Name())
	}
	if least := pinned.leastCount(); count < least {
		t.Fatalf("a count of %d cannot fail for a bug that showed in %d of %d draws: give at least %d", count, pinned.Shown, pinned.Of, least)
	}
	t.Run("shows", func(t *testing.T) {
		t.Parallel()
		if pinned.Shown < fewest {
			t.Skipf("known bug %s is too rare here to search for: it showed in %d of %d draws", id, pinned.Shown, pinned.Of)
		}
		need.Fix(t, id)
		draw.expectNone(t, pinned.Seed, pinned.searchLength())
	})
	t.Run("is no worse", func(t *testing.T) {
		t.Parallel()
		var all []Reading
		for _, r := range draw.from(t, 1, count) {
			all = append(all, r)
		}
		if err := pinned.judge(all); err != nil {
			t.Error(err)
		}
	})
}

func (draw Draw) expectNone(t *testing.T, first uint64, count int) {
	for seed, r := range draw.from(t, first, count) {
		if r.beyond(0) {
			t.Fatalf("seed %d: %s", seed, r.Says)
		}
	}
}

// from yields so many seeds' readings in order. Each draw is a subtest, so that its records are freed as it ends.
func (draw Draw) from(t *testing.T, seed uint64, count int) iter.Seq2[uint64, Reading] {
	atOnce := min(runtime.GOMAXPROCS(0), 8) // many tests do this side by side, and each call takes memory
	return func(yield func(uint64, Reading) bool) {
		for size := 1; count > 0; size = min(2*size, atOnce, count) {
			batch := make([]Reading, size)
			var all sync.WaitGroup
			for i := range uint64(size) {
				all.Go(func() { t.Run(fmt.Sprint("seed ", seed+i), func(t *testing.T) { batch[i] = draw(t, seed+i) }) })
			}
			all.Wait()
			for _, r := range batch {
				if !yield(seed, r) {
					return
				}
				seed, count = seed+1, count-1
			}
		}
	}
}
