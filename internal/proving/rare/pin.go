package rare

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const (
	// falseAlarm is how often a count may fail by chance, once its calls are drawn anew. There are about fifty counts.
	falseAlarm = 1.0 / 5000
	// fewest is how often a bug must have shown for its rate to mean anything.
	fewest = 3
	// mostCounts is how many times its count a test may draw, to see that many.
	mostCounts = 6
)

// A pin is what was measured of a bug.
type pin struct {
	Seed  uint64  `json:"seed"` // the first that showed it
	Shown int     `json:"shown"`
	Of    int     `json:"of"`
	Worst float64 `json:"worst_excess"`
}

func (p *pin) add(seed uint64, r Reading) {
	if p.Of++; r.beyond(0) {
		p.Seed, p.Shown, p.Worst = cmp.Or(p.Seed, seed), p.Shown+1, max(p.Worst, math.Ceil(1000*r.Excess)/1000)
	}
}

// searchLength is 10/p, for a rate p that is one standard error under what was measured.
func (p pin) searchLength() int {
	shown := float64(p.Shown)
	return int(math.Ceil(10 * float64(p.Of) / (shown - math.Sqrt(shown))))
}

// judge says whether the bug has become commoner, or graver.
func (p pin) judge(all []Reading) (err error) {
	for _, was := range []struct {
		excess float64
		shown  int
	}{{0, p.Shown}, {p.Worst, 0}} {
		var beyond []string
		for i, r := range all {
			if r.beyond(was.excess) {
				beyond = append(beyond, fmt.Sprintf("seed %d: %s", i+1, r.Says))
			}
		}
		if most := quantile(1-falseAlarm, len(all), was.shown, p.Of); len(beyond) > most {
			err = errors.Join(err, fmt.Errorf("%d of %d draws miss the limit by over %g. It was %d of %d, so chance explains %d:\n%s",
				len(beyond), len(all), was.excess, was.shown, p.Of, most, strings.Join(beyond, "\n")))
		}
	}
	return err
}

// leastCount is the fewest draws that judge can fail, both for a graver bug and for a commoner one.
// A bug that shows in over nine draws of ten can hardly become commoner.
func (p pin) leastCount() int {
	shown := p.Shown
	if 10*shown > 9*p.Of {
		shown = 0
	}
	n := 1
	for quantile(1-falseAlarm, n, shown, p.Of) == n {
		n++
	}
	return n
}

// quantile is the count that n new draws stay within with chance q, given an earlier count.
// The distribution is beta-binomial, since that count had its luck too.
func quantile(q float64, n, shown, of int) int {
	logFactorial := func(n int) float64 {
		v, _ := math.Lgamma(float64(n + 1))
		return v
	}
	logChoose := func(n, k int) float64 { return logFactorial(n) - logFactorial(k) - logFactorial(n-k) }
	for k := range n {
		q -= math.Exp(logChoose(n, k)+logChoose(of, shown)-logChoose(n+of, k+shown)) * float64(of+1) / float64(n+of+1)
		if q <= 0 {
			return k
		}
	}
	return n
}

// after is the pin once the bug has been measured again. Its rate falls only by more than chance, or lucky counts would ratchet it down.
func (p pin) after(now pin) pin {
	if lower := now.Shown*p.Of <= p.Shown*now.Of; lower && now.Shown < max(fewest, quantile(0.02, now.Of, p.Shown, p.Of)) {
		p.Shown, p.Of = now.Shown, now.Of
	}
	p.Seed = now.Seed
	return p
}

// repin measures the bug, and writes its pin unless it has become worse.
func (draw Draw) repin(t *testing.T, count int) {
	old, err := readPin(t.Name())
	isNew, most := errors.Is(err, fs.ErrNotExist), mostCounts*count
	if isNew {
		count *= 2
	} else if err != nil {
		t.Fatal(err)
	}
	var now pin
	var all []Reading
	for seed, r := range draw.from(t, 1, most) {
		if all = append(all, r); r.beyond(0) && now.Shown < fewest {
			t.Logf("seed %d: %s", seed, r.Says)
		}
		if now.add(seed, r); now.Of >= count && now.Shown >= fewest {
			break
		}
	}
	t.Logf("%s showed in %d of %d draws, and missed its limit by up to %g", t.Name(), now.Shown, now.Of, now.Worst)
	if !isNew {
		if err := old.judge(all); err != nil {
			t.Fatal(err)
		}
		now = old.after(now)
	}
	if err := now.write(t.Name()); err != nil {
		t.Fatal(err)
	}
}

func pinFile(test string) string {
	return filepath.Join("testdata", "rare", strings.ReplaceAll(test, "/", "-")+".json")
}

func readPin(test string) (p pin, err error) {
	text, err := os.ReadFile(pinFile(test))
	if err != nil {
		return p, err
	}
	if json.Unmarshal(text, &p) != nil || p.Of < max(p.Shown, 1) {
		return p, fmt.Errorf("%s is no pin, and must be deleted", pinFile(test))
	}
	return p, nil
}

func (p pin) write(test string) error {
	text, err := json.Marshal(p)
	if err = cmp.Or(err, os.MkdirAll(filepath.Dir(pinFile(test)), 0o755)); err != nil {
		return err
	}
	return os.WriteFile(pinFile(test), append(text, '\n'), 0o644)
}
