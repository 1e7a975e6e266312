package send

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/plan"
)

// A spell is a path that reads the same for some seconds, after which it should be at a stage.
type spell struct {
	lasts, kbps float64
	reading     reading
	want        stage
}

func TestAPictureIsPausedOnlyForAThinPathThatHurtsAndComesBackOnlyOnNews(t *testing.T) {
	var (
		queued = reading{hurts: true, queued: true}
		jammed = reading{hurts: true, jammed: true}
		wide   = spell{10, 2000, reading{}, roomy}
	)
	for name, spells := range map[string][]spell{
		"a fade":                          {wide, {9, 100, queued, roomy}, wide},
		"a fall":                          {wide, {10.5, 100, queued, thin}, {5, 180, reading{}, thin}, {0.2, 300, reading{}, roomy}},
		"a path that only reads thin":     {wide, {20, 100, reading{}, roomy}},
		"a queue on a wide path":          {wide, {20, 400, queued, roomy}},
		"a wide way back that is jammed":  {wide, {20, 2000, jammed, roomy}},
		"a thin way back, and no news":    {{0.1, 2000, reading{hurts: true, jammed: true, thinBack: true}, roomy}, {5.5, 2000, jammed, thin}, {3, 2000, reading{}, roomy}},
		"the same after a picture":        {wide, {20, 2000, reading{hurts: true, jammed: true, thinBack: true}, roomy}},
		"a return that a bucket feigned":  {wide, {11, 100, queued, thin}, {0.5, 900, reading{}, roomy}, {0.5, 100, queued, thin}, {0.7, 900, reading{}, tried}, {3, 900, reading{}, roomy}},
		"a trial that fails rests longer": {{6, 100, queued, thin}, {0.7, 900, reading{}, tried}, {0.1, 100, reading{queued: true}, thin}, {3.5, 900, reading{}, thin}, {0.7, 900, reading{}, tried}, {0.1, 100, queued, thin}, {7, 900, reading{}, thin}, {1.5, 900, reading{}, tried}},
	} {
		var p thinness
		now, heard, usual := 1.0, 0.0, 125*spells[0].kbps
		for i, s := range spells {
			for end := now + s.lasts; now < end; now += plan.Interval {
				r := s.reading
				if !r.jammed {
					heard = now - 0.1
				}
				r.last, r.level, r.usual, r.heard = 125*s.kbps, 125*s.kbps, usual, heard
				p.follow(now, r)
			}
			if p.stage != s.want {
				t.Errorf("%s: after spell %d the stage is %d, want %d", name, i, p.stage, s.want)
			}
		}
	}
}
