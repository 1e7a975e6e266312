package verdict_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/audit/diary"
	"github.com/harborline/harborline/audit/verdict"
)

const (
	ms     = time.Millisecond
	frames = 30 // one every 100 ms

	tech, clinic = "calls/c/p0.1", "calls/c/p1.1"
)

// A record is the lines of each file, and what the one relay wrote.
type record struct {
	files map[string][]diary.Line
	relay string
}

// sound is a call of two and one more report, in which all goes well.
func sound() *record {
	r := &record{files: map[string][]diary.Line{}, relay: `{"ev":"up","capacity":1} {"ev":"admit","call":"c"}`}
	var ledgers []diary.Ledger
	for _, kind := range []string{"video", "audio"} {
		ledgers = append(ledgers,
			diary.Ledger{From: "p0", To: "p1", Kind: kind, Captured: frames, Played: frames, Confirmed: true},
			diary.Ledger{From: "p1", To: "p0", Kind: kind, Captured: frames, Played: frames, Confirmed: true})
	}
	for file, names := range map[string][2]string{tech: {"p0", "p1"}, clinic: {"p1", "p0"}} {
		r.add(file, diary.Line{T: ms, Ev: "join", Who: names[0]})
		for n := range frames {
			for _, kind := range []string{"video", "audio"} {
				l := diary.Line{T: time.Duration(n+1) * 100 * ms, Ev: "capture", Kind: kind, Frame: n, Key: n == 0, Ref: max(n-1, 0), Sum: "s"}
				r.add(file, l)
				l.Ev, l.Who, l.T, l.Stamped = "play", names[1], l.T+50*ms, l.T+50*ms
				r.add(file, l)
			}
		}
		r.add(file, diary.Line{T: 4000 * ms, Ev: "report", Sum: "s", Ledgers: slices.Clone(ledgers)})
	}
	r.add("reports", diary.Line{T: ms, Ev: "put", Who: "r/a", Sum: "s", Status: 204},
		diary.Line{T: 2 * ms, Ev: "get", Who: "r/a", Sum: "s", Status: 200}, diary.Line{Ev: "listing"})
	for _, id := range []string{"r/a", "c/p0", "c/p1"} {
		r.add("reports", diary.Line{Ev: "listed", Who: id, Sum: "s"})
	}
	r.add("reports", diary.Line{Ev: "listed to the end"}, diary.Line{Ev: "call", Who: "c", Status: 200, What: "true", Ledgers: ledgers})
	r.add("stage", diary.Line{Ev: "gauges", What: "before", Gauges: map[string]float64{"goroutines": 9}},
		diary.Line{Ev: "gauges", What: "after", Gauges: map[string]float64{"goroutines": 9}})
	return r
}

func (r *record) add(file string, lines ...diary.Line) {
	r.files[file] = append(r.files[file], lines...)
}

// line returns the first line of a kind, which for media is a frame of video.
func (r *record) line(file, ev string, frame int) *diary.Line {
	return &r.files[file][slices.IndexFunc(r.files[file], func(l diary.Line) bool { return l.Ev == ev && l.Frame == frame })]
}

func (r *record) broken(t *testing.T) map[string][]string {
	dir := t.TempDir()
	for name, lines := range r.files {
		d := diary.Open(dir, name)
		for _, l := range lines {
			d.Add(l)
		}
		d.Close()
	}
	os.WriteFile(filepath.Join(dir, "relay-a.jsonl"), []byte(r.relay), 0o644)
	v, err := verdict.Check(dir)
	if err != nil {
		t.Fatal(err)
	}
	return v.Broken
}

func TestASoundRecordBreaksNothing(t *testing.T) {
	if broken := sound().broken(t); len(broken) > 0 {
		t.Error(broken)
	}
}

func TestTheAuditCatchesEachSpoiledRecord(t *testing.T) {
	for name, c := range map[string]struct {
		promise string
		spoil   func(*record)
	}{
		"played twice":                 {"order, once", func(r *record) { r.add(tech, *r.line(tech, "play", frames-1)) }},
		"a stay that is not one":       {"order, once", func(r *record) { r.line(tech, "play", 5).Stay++ }},
		"played late":                  {"deadline", func(r *record) { r.line(tech, "play", 5).Stamped += 351 * ms }},
		"stamped too early":            {"deadline", func(r *record) { r.line(tech, "play", 5).Began = 1001 * ms }},
		"other bytes":                  {"real", func(r *record) { r.line(tech, "play", 5).Sum = "x" }},
		"no reference":                 {"real", func(r *record) { r.line(tech, "play", 5).Ev = "lost" }},
		"no verdict":                   {"accounted", func(r *record) { r.line(tech, "play", 5).Ev = "decode" }},
		"ledgers differ":               {"reconciled", func(r *record) { r.line(tech, "report", 0).Ledgers[0].Played-- }},
		"confirmed though an end died": {"reconciled", func(r *record) { r.line(clinic, "report", 0).Ev = "event" }},
		"a message twice": {"messages", func(r *record) {
			r.add(clinic, diary.Line{T: ms, Ev: "write", Sum: "m"})
			r.add(tech, diary.Line{Ev: "message", Who: "p1", Sum: "m"}, diary.Line{Ev: "message", Who: "p1", Sum: "m"})
		}},
		"a row out of place": {"sealed", func(r *record) {
			r.add("reports", diary.Line{Ev: "bucket"}, diary.Line{Ev: "row", Who: "r/a", Count: 2})
		}},
		"no webhook":          {"webhooks", func(r *record) { r.add("reports", diary.Line{Ev: "bucket"}) }},
		"heard after removal": {"removal", func(r *record) { r.add("stage", diary.Line{Ev: "removal", Began: ms, Stamped: 3000 * ms}) }},
		"wrong account":       {"reconciled", func(r *record) { r.line("reports", "call", 0).Ledgers[0].Played-- }},
		"an account of nothing played": {"reconciled", func(r *record) {
			call := r.line("reports", "call", 0)
			call.Ledgers = append(call.Ledgers, diary.Ledger{From: "p0", To: "p1", Kind: "video", Confirmed: true})
		}},
		"an account with other losses": {"reconciled", func(r *record) { r.line("reports", "call", 0).Ledgers[0].Lost++ }},
		"refused with a mended clock": {"report", func(r *record) {
			r.add("stage", diary.Line{T: 1, Ev: "fault", What: "step clock", Who: "coordinator-0"}, diary.Line{T: 2, Ev: "mended", What: "step clock", Who: "coordinator-0"})
			read := r.line("reports", "get", 0)
			read.Began, read.Status = ms, 401
		}},
		"a long gap": {"failover", func(r *record) {
			for n := 5; n < 20; n++ {
				r.line(tech, "play", n).Ev = "decode"
			}
		}},
		"over capacity":             {"capacity", func(r *record) { r.relay += `{"ev":"admit","call":"d"}` }},
		"no hint":                   {"capacity", func(r *record) { r.relay += `{"ev":"refuse","call":"d"}` }},
		"not found":                 {"report", func(r *record) { r.line("reports", "get", 0).Status = 404 }},
		"refused with a good clock": {"report", func(r *record) { r.line("reports", "get", 0).Status = 401 }},
		"not listed":                {"report", func(r *record) { r.line("reports", "listed", 0).Ev = "event" }},
		"listed twice":              {"report", func(r *record) { r.add("reports", *r.line("reports", "listed", 0)) }},
		"a listing ended early":     {"report", func(r *record) { r.add("reports", diary.Line{Ev: "followed to the end", Began: 2 * ms}) }},
		"a leak":                    {"no leak", func(r *record) { r.files["stage"][1].Gauges["goroutines"] = 99 }},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound()
			if c.spoil(r); r.broken(t)[c.promise] == nil {
				t.Errorf("%s is not broken", c.promise)
			}
		})
	}
}

// A stay's file is named by the time, and 10 s sorts before 9 s.
func TestStaysAreReadInTheOrderOfTime(t *testing.T) {
	for _, c := range []struct {
		first int // of the ledgers of the second stay
		late  bool
	}{{first: 2}, {first: 60, late: true}} {
		for _, names := range [][2]string{{"p1.1", "p1.2"}, {"p1.9", "p1.10"}} {
			r := &record{files: map[string][]diary.Line{}}
			ledger := diary.Ledger{From: "p0", To: "p1", Kind: "video", First: c.first, Confirmed: true}
			r.add("calls/c/"+names[0], diary.Line{T: ms, Ev: "join", Who: "p1"}, diary.Line{T: 50 * ms, Ev: "tick", Kind: "video"})
			for file, who := range map[string]string{tech: "p0", "calls/c/" + names[1]: "p1"} {
				r.add(file, diary.Line{T: map[string]time.Duration{"p0": ms, "p1": 90 * ms}[who], Ev: "join", Who: who})
				for n := range 60 {
					r.add(file, diary.Line{T: time.Duration(n+1) * 100 * ms, Ev: "tick", Kind: "video", Frame: n})
				}
				r.add(file, diary.Line{T: 7000 * ms, Ev: "report", Ledgers: []diary.Ledger{ledger}})
			}
			if broken := r.broken(t)["accounted"]; (broken != nil) != c.late {
				t.Errorf("files %v, ledger from frame %d: %v", names, c.first, broken)
			}
		}
	}
}
