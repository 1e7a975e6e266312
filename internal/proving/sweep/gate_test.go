package sweep

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
)

// changed compares made-up calls with a pin that has been saved and read again.
func changed(t *testing.T, change func(int, *Call)) Change {
	t.Helper()
	file := filepath.Join(t.TempDir(), "pin.json")
	if err := madeUp(asDrawn).Pin("old", "same").Save(file); err != nil {
		t.Fatal(err)
	}
	pinned, err := LoadPin(file)
	if err != nil {
		t.Fatal(err)
	}
	c, err := madeUp(change).Pin("new", "same").Since(pinned)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestTheGateLetsOnlyChancePass(t *testing.T) {
	if err := changed(t, func(_ int, c *Call) { c.AvoidablePct += 0.3 }).Passes(); err != nil {
		t.Error(err)
	}
	for how, change := range map[string]func(int, *Call){
		"half a point lost":      func(_ int, c *Call) { c.AvoidablePct += 0.5 },
		"a point won, unpinned":  func(_ int, c *Call) { c.AvoidablePct-- },
		"a lower bitrate":        func(_ int, c *Call) { c.Kbps -= 30 },
		"a lower frame rate":     func(_ int, c *Call) { c.HarmonicFPS-- },
		"late failovers":         func(_ int, c *Call) { c.FailoverMs = new(1501) },
		"the floor broken":       func(_ int, c *Call) { c.Broken = []string{check.LighterFloor} },
		"another promise broken": func(_ int, c *Call) { c.Broken = []string{"deadline"} },
		"ten calls ruined, and the mean kept": func(i int, c *Call) {
			c.AvoidablePct += map[bool]float64{true: 18, false: -6}[i < 10]
		},
	} {
		if changed(t, change).Passes() == nil {
			t.Errorf("%s passed", how)
		}
	}
}

func TestAWorseFigureCannotBePinned(t *testing.T) {
	if changed(t, func(_ int, c *Call) { c.AvoidablePct += 0.05 }).MayBePinned() == nil {
		t.Error("a small loss may be pinned")
	}
	if err := changed(t, func(_ int, c *Call) { c.AvoidablePct-- }).MayBePinned(); err != nil {
		t.Error(err)
	}
}

func TestOtherCallsOfTheSameNamesAreNotCompared(t *testing.T) {
	pin := func(bucketBytes int) Pin {
		s := invent.Population{}.Call(1)
		s.Parties[0].Networks[0].Up.BucketBytes = bucketBytes
		digest, err := Digest(slices.Values([]Job{{Scenario: s}}))
		if err != nil {
			t.Fatal(err)
		}
		return madeUp(asDrawn).Pin("", digest)
	}
	if _, err := pin(0).Since(pin(0)); err != nil {
		t.Error(err)
	}
	if _, err := pin(1500).Since(pin(0)); err == nil {
		t.Error("a call with a shaper was compared with one without")
	}
}
