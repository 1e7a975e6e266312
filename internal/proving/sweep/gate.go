package sweep

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
)

// How far chance may move the figures of 1,000 calls. Under a placebo, bad seconds have a deviation
// of 0.2 points, so their limit lies half way between no loss and the loss of a point.
const (
	pointsOfSlack = 0.5
	kbpsSlack     = 15
	fpsSlack      = 0.3
	lateSlack     = 4
	floorSlack    = 2
)

// A Standing is the figures of a fixed set of calls, which later builds are held to.
type Standing struct {
	Calls        int     `json:"calls"`
	First        string  `json:"first"` // the first call's name
	AvoidablePct float64 `json:"avoidable_pct"`
	Kbps         float64 `json:"kbps"`
	HarmonicFPS  float64 `json:"harmonic_fps"`
	Late         int     `json:"late"`
	OtherBroken  int     `json:"other_broken"`
	// LighterFloor counts apart the calls that show the known bug F5 at under 20% loss.
	LighterFloor int `json:"lighter_floor"`
}

// Standing sums up at least one call.
func (cs Calls) Standing() Standing {
	rounded := func(of func(Call) float64) float64 { return math.Round(100*mean(cs.values(of))) / 100 }
	return Standing{
		Calls: len(cs), First: cs[0].Name, AvoidablePct: rounded(avoidablePct), Kbps: rounded(kbps), HarmonicFPS: rounded(harmonicFPS),
		Late: len(cs.where(late)), OtherBroken: len(cs.where(otherBroken)) - len(cs.where(onlyLighterFloor)), LighterFloor: len(cs.where(onlyLighterFloor)),
	}
}

// Save writes the standing as JSON.
func (s Standing) Save(path string) error {
	text, err := json.MarshalIndent(s, "", "  ")
	return cmp.Or(err, os.WriteFile(path, append(text, '\n'), 0o644))
}

// LoadStanding reads what Save wrote.
func LoadStanding(path string) (s Standing, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return s, err
	}
	if err := json.Unmarshal(text, &s); err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Keeps returns nil if no figure is worse than the stored one by more than chance.
// A gain that was not stored is an error too, since it would hide a later loss of its size.
func (s Standing) Keeps(stored Standing) error {
	if s.Calls != stored.Calls || s.First != stored.First {
		return fmt.Errorf("the stored figures are of other calls: %d from %s", stored.Calls, stored.First)
	}
	var errs []error
	want := func(ok bool, what string, now, before any) {
		if !ok {
			errs = append(errs, fmt.Errorf("%s: %v, against %v stored", what, now, before))
		}
	}
	want(s.AvoidablePct <= stored.AvoidablePct+pointsOfSlack, "more avoidable bad seconds", s.AvoidablePct, stored.AvoidablePct)
	want(s.AvoidablePct >= stored.AvoidablePct-pointsOfSlack, "fewer avoidable bad seconds, so store the gain", s.AvoidablePct, stored.AvoidablePct)
	want(s.Kbps >= stored.Kbps-kbpsSlack, "a lower bitrate", s.Kbps, stored.Kbps)
	want(s.HarmonicFPS >= stored.HarmonicFPS-fpsSlack, "a lower harmonic frame rate", s.HarmonicFPS, stored.HarmonicFPS)
	want(s.Late <= stored.Late+lateSlack, "more late failovers", s.Late, stored.Late)
	want(s.LighterFloor <= stored.LighterFloor+floorSlack, "more calls that broke the floor at under 20% loss (F5)", s.LighterFloor, stored.LighterFloor)
	want(s.OtherBroken == 0, "calls that broke another promise", s.OtherBroken, stored.OtherBroken)
	return errors.Join(errs...)
}
