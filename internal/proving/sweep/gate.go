package sweep

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"slices"

	"go.yaml.in/yaml/v4"
)

// How far chance may move 1,000 calls from the same calls before. The mean change in bad seconds has a standard error of about 0.16 points.
const (
	mostRise = 0.4
	// A larger gain must be pinned, since it would hide a later loss of its size.
	mostFall   = 0.5
	kbpsSlack  = 15
	fpsSlack   = 0.3
	lateSlack  = 4
	floorSlack = 2
	// A call is in a tail if it moved by over tailPoints. The worse tail may outnumber the better by tailDeviations of a fair coin's.
	tailPoints, tailDeviations = 15, 3
)

// A Pin is how one commit fared in each of a fixed set of calls. Later builds are held to it, call by call.
type Pin struct {
	Commit string `json:"commit"`
	// Scenarios is a digest of the calls. Figures of other calls cannot be compared.
	Scenarios string   `json:"scenarios"`
	Calls     []Pinned `json:"calls"`
}

// Pinned is what a Pin keeps of one call.
type Pinned struct {
	Name         string  `json:"name"`
	AvoidablePct float64 `json:"bad"`
	Kbps         float64 `json:"kbps"`
	HarmonicFPS  float64 `json:"fps"`
	Late         bool    `json:"late,omitzero"`
	// LighterFloor says that it broke the floor at under 20% loss, which is a known issue, and OtherBroken any other promise but failover.
	LighterFloor bool `json:"lighter_floor,omitzero"`
	OtherBroken  bool `json:"other_broken,omitzero"`
}

// Digest identifies the jobs' scenarios. Take it before they run, which may write to them.
func Digest(sets ...iter.Seq[Job]) (string, error) {
	digest := sha256.New()
	for _, jobs := range sets {
		for job := range jobs {
			if err := yaml.NewEncoder(digest).Encode(job.Scenario); err != nil {
				return "", err
			}
			for _, link := range job.Scenario.Links() {
				if link.Trace != nil {
					digest.Write(link.Trace.CSV())
				}
			}
		}
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil)), nil
}

// Pin returns the calls as those of the given commit, on the scenarios with the given Digest.
func (cs Calls) Pin(commit, scenarios string) Pin {
	p := Pin{Commit: commit, Scenarios: scenarios}
	for _, c := range cs {
		lighter := onlyLighterFloor(c)
		p.Calls = append(p.Calls, Pinned{c.Name, c.AvoidablePct, c.Kbps, c.HarmonicFPS, late(c), lighter, otherBroken(c) && !lighter})
	}
	return p
}

// Save writes the pin as JSON, with a line for each call.
func (p Pin) Save(path string) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(bytes.ReplaceAll(text, []byte(`{"name"`), []byte("\n{\"name\"")), '\n'), 0o644)
}

// LoadPin reads what Save wrote.
func LoadPin(path string) (p Pin, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return p, err
	}
	if err := json.Unmarshal(text, &p); err != nil {
		return p, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

// A Change is how a build differs from a pin.
type Change struct {
	// Rises is each call's change in bad seconds. The others are means, or changes in a count.
	Rises              []float64
	Kbps, HarmonicFPS  float64
	Late, LighterFloor float64
	// OtherBroken counts the build's own calls.
	OtherBroken float64
}

// Since compares a build with an earlier pin.
func (p Pin) Since(before Pin) (c Change, err error) {
	if p.Scenarios != before.Scenarios || len(p.Calls) != len(before.Calls) {
		return c, fmt.Errorf("the calls have changed since %s was pinned: scripts/gate --redraw runs that commit on the new ones", before.Commit)
	}
	one := map[bool]float64{true: 1}
	for i, now := range p.Calls {
		was, n := before.Calls[i], float64(len(p.Calls))
		c.Rises = append(c.Rises, now.AvoidablePct-was.AvoidablePct)
		c.Kbps += (now.Kbps - was.Kbps) / n
		c.HarmonicFPS += (now.HarmonicFPS - was.HarmonicFPS) / n
		c.Late += one[now.Late] - one[was.Late]
		c.LighterFloor += one[now.LighterFloor] - one[was.LighterFloor]
		c.OtherBroken += one[now.OtherBroken]
	}
	return c, nil
}

func (c Change) tails() (worse, better float64) {
	count := func(sign float64) float64 {
		return float64(len(slices.DeleteFunc(slices.Clone(c.Rises), func(rise float64) bool { return sign*rise <= tailPoints })))
	}
	return count(1), count(-1)
}

func (c Change) String() string {
	worse, better := c.tails()
	return fmt.Sprintf("bad seconds %+.2f ±%.2f points, %+.0f kbit/s; %.0f calls over %d points worse, and %.0f that much better",
		mean(c.Rises), limits(c.Rises), c.Kbps, worse, tailPoints, better)
}

// Passes returns nil if no figure is worse by more than chance, and no large gain is left unpinned.
func (c Change) Passes() error {
	if fall := -mean(c.Rises); fall > mostFall {
		return errors.Join(c.losses(mostRise), fmt.Errorf("bad seconds fell by %.2f points: pin the gain with scripts/gate --update", fall))
	}
	return c.losses(mostRise)
}

// MayBePinned returns nil if the build may take the pin's place. Bad seconds may not have risen at all, or small losses would add up.
func (c Change) MayBePinned() error { return c.losses(0) }

func (c Change) losses(mostRise float64) error {
	var errs []error
	atMost := func(what string, by, most float64) {
		if by > most {
			errs = append(errs, fmt.Errorf("%s: %.3g, where %.3g is the most", what, by, most))
		}
	}
	worse, better := c.tails()
	atMost("more points of avoidable bad seconds", mean(c.Rises), mostRise)
	atMost("more calls far worse than far better", worse-better, tailDeviations*math.Sqrt(worse+better))
	atMost("fewer kbit/s", -c.Kbps, kbpsSlack)
	atMost("a lower harmonic frame rate", -c.HarmonicFPS, fpsSlack)
	atMost("more late failovers", c.Late, lateSlack)
	atMost("more calls that broke the floor at under 20% loss", c.LighterFloor, floorSlack)
	atMost("calls that broke another promise", c.OtherBroken, 0)
	return errors.Join(errs...)
}
