package verdict_test

import (
	"slices"
	"testing"

	"github.com/harborline/harborline/audit/diary"
)

func TestTheAuditExcusesNoneOfThese(t *testing.T) {
	for name, c := range map[string]struct {
		promise string
		spoil   func(*record)
	}{
		"a stay's report under a second id": {"report", func(r *record) {
			r.add("reports", diary.Line{Ev: "listed", Who: "c/p0~1-2", Sum: "t"})
		}},
		"two verdicts on a frame of a sender that died": {"accounted", func(r *record) {
			r.line(clinic, "report", 0).Ev = "event"
			r.add(tech, diary.Line{T: 3000 * ms, Ev: "lost", Who: "p1", Kind: "video", Frame: 5})
		}},
		"no picture for the first 12 s": {"resumes", func(r *record) {
			for _, file := range []string{tech, clinic} {
				lines := slices.Clone(r.files[file])
				for i := 1; i < len(lines); i++ { // all but the join
					lines[i].T, lines[i].Stamped = lines[i].T+12000*ms, lines[i].Stamped+12000*ms
				}
				r.files[file] = lines
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound()
			if c.spoil(r); r.broken(t)[c.promise] == nil {
				t.Errorf("%s is not broken", c.promise)
			}
		})
	}
}
