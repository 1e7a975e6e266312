package rare

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// readings has a bug show at a rate, by an excess of up to worst.
func readings(r *rand.Rand, n int, rate, worst float64) []Reading {
	all := make([]Reading, n)
	for i := range all {
		if r.Float64() < rate {
			all[i].Excess = worst * r.Float64()
		}
	}
	return all
}

func measured(all []Reading) (p pin) {
	for i, r := range all {
		p.add(uint64(i+1), r)
	}
	return p
}

func TestChancePassesAndARealRiseDoesNot(t *testing.T) {
	for name, c := range map[string]struct {
		rate, worst float64
		least, most int
	}{
		"the same":            {0.05, 1, 0, 2},
		"thrice as common":    {0.15, 1, 850, 1000},
		"five times as grave": {0.05, 5, 850, 1000},
	} {
		r, failed := rand.New(rand.NewPCG(1, 1)), 0
		for range 1000 {
			if measured(readings(r, 600, 0.05, 1)).judge(readings(r, 300, c.rate, c.worst)) != nil {
				failed++
			}
		}
		if failed < c.least || failed > c.most {
			t.Errorf("%s: %d of 1,000 counts failed, want %d to %d", name, failed, c.least, c.most)
		}
	}
}

func TestASearchIsLongEnoughToFindItsBugAgain(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		if p := measured(readings(r, 400, 0.05, 1)); measured(readings(r, p.searchLength(), 0.05, 1)).Shown == 0 {
			t.Errorf("%+v: not found in %d draws", p, p.searchLength())
		}
	}
}

func TestRepinningMovesTheSeedAndLowersTheRateOnlyByMoreThanChance(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, step := range []struct {
		every uint64
		want  pin
	}{{5, pin{5, 40, 200, 1}}, {6, pin{6, 40, 200, 1}}, {4, pin{4, 40, 200, 1}}, {50, pin{50, 3, 150, 1}}, {1000, pin{0, 0, 600, 1}}} {
		Draw(func(_ *testing.T, seed uint64) Reading { return AtLeast("the rest", float64(seed%step.every), 1) }).repin(t, 100)
		if got, err := readPin(t.Name()); got != step.want {
			t.Errorf("for one seed in %d the pin is %+v (%v), want %+v", step.every, got, err, step.want)
		}
	}
}

func TestTheLeastCountIsTheFirstThatCanFail(t *testing.T) {
	// The last shows nearly always, so only a graver draw can fail it.
	for p, excess := range map[pin]float64{{1, 0, 600, 0}: 1, {1, 2, 12, 2}: 1, {1, 8, 12, 2}: 1, {1, 65, 80, 2}: 1, {1, 47, 48, 2}: 3} {
		all := slices.Repeat([]Reading{{Excess: excess}}, p.leastCount())
		if p.judge(all) == nil || p.judge(all[1:]) != nil {
			t.Errorf("%+v: %d is not the fewest bad draws that fail", p, len(all))
		}
	}
}
