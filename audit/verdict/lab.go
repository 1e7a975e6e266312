package verdict

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/harborline/audit/diary"
)

// A labLine is a line of a party's file in docs/testing-formats.md.
type labLine struct {
	diary.Ledger
	Micros               int64 `json:"t_us"`
	Ev, Party, Sum, Path string
	Frame, Layer, Ref    int
	Key                  bool
}

// CheckLab holds the frames and ledgers of `harborline lab` to the same rules as the audit's own. It is how the audit reads browsers,
// whose pages write that record. Each party must join once, and live to hang up.
func CheckLab(dir string) (*Verdict, error) {
	v := &Verdict{Counts: map[string]int{}, Broken: map[string][]string{}, spans: map[string][]time.Duration{}}
	var runs []*run
	captures := map[string]map[encoding]diary.Line{}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.jsonl"))
	for _, path := range paths {
		lines, err := diary.Read[labLine](path)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(lines, func(l labLine) bool { return l.Ev == "join" }); i >= 0 {
			runs = append(runs, newRun(fromLab(lines[i:]), captures))
		}
	}
	for _, to := range runs {
		for i, l := range to.lines { // the lab notes a frame's reference only at its sender
			if l.Ev == "play" || l.Ev == "decode" {
				c := captures[l.Who][encoding{l.Kind, l.Frame, l.Layer, l.Sum}]
				to.lines[i].Key, to.lines[i].Ref = c.Key, c.Ref
			}
		}
		v.checkFrames("lab", to, captures)
		v.checkOneVerdict("lab", to)
		for _, from := range runs {
			if from != to {
				v.checkFlow("lab", from, to, captures[from.party])
				v.checkLedgers("lab", from, to)
			}
		}
	}
	v.hold("audit", v.Counts["frames played"] > 0, "no frames played in the record")
	return v, nil
}

func fromLab(lines []labLine) (all []diary.Line) {
	report := diary.Line{Ev: "report"}
	for _, l := range lines {
		t := time.Duration(l.Micros) * time.Microsecond
		if l.Ev == "ledger" {
			l.Meeting = 0 // it is no part of that format, and only browsers add it
			report.Ledgers = append(report.Ledgers, l.Ledger)
		}
		all = append(all, diary.Line{
			T: t, Stamped: t, Ev: l.Ev, Who: l.Party + l.From, What: l.Path, Kind: l.Kind, Frame: l.Frame, Layer: l.Layer, Key: l.Key, Ref: l.Ref, Sum: l.Sum,
		})
	}
	return append(all, report)
}
