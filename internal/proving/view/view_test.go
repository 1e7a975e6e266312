package view

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

const cliff = `
duration: 8s
relays: [{id: a, region: eu, capacity: 5}]
parties:
  - {id: tech, region: eu, networks: [{name: lte, up: {trace: cliff.csv}}]}
  - {id: desk, region: eu, networks: [{name: wire}]}
core: [{between: [tech, desk], blocked: true}]
events: [{at: 7s, do: kill, target: a}]
`

const markup = `</script></text><img src=x onerror="document.title='hacked'">&`

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t testing.TB, dir, name, text string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	must(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

func loadCliff(t testing.TB, dir string) (path string, s *scenario.Scenario) {
	write(t, dir, "cliff.csv", "0,2000,0,20\n4000,400,0,20\n8000,400,0,20\n")
	path = write(t, dir, "cliff.yaml", cliff)
	s, err := scenario.Load(path)
	must(t, err)
	return path, s
}

// simulated returns a folder that holds the cliff's scenario and a noted run of it.
func simulated(t *testing.T) (dir string) {
	dir = t.TempDir()
	path, s := loadCliff(t, dir)
	s.Seed = 7
	records, err := sim.Run(s, sim.Options{})
	must(t, err)
	must(t, records.Save(dir))
	must(t, Note(dir, path, s, 1))
	return dir
}

func open(t *testing.T, dir string) *Run {
	r, err := Open(dir, "")
	must(t, err)
	return r
}

// hostile returns a run with markup wherever a record or a user can put words.
func hostile(t *testing.T) *Run {
	r := open(t, simulated(t))
	r.Name, r.Scenario.Name = markup, markup
	for _, entries := range r.records {
		for i, entry := range entries {
			switch line := entry.Line.(type) {
			case record.Decision:
				line.Why, line.Network = markup, markup
				entries[i].Line = line
			case record.Event:
				entries[i].Line = record.Event{Do: markup, Hit: []string{markup}}
			}
		}
	}
	return r
}

func render(t testing.TB, as func(io.Writer, ...*Run) error, runs ...*Run) string {
	var out strings.Builder
	must(t, as(&out, runs...))
	return out.String()
}

func valueAt(f *figure, name string, t float64) float64 {
	value := float64(absent)
	for _, c := range f.Charts {
		if i := slices.IndexFunc(c.Series, func(s *series) bool { return s.Name == name }); i >= 0 {
			for _, p := range c.Series[i].Points {
				if p[0] <= t {
					value = p[1]
				}
			}
			break
		}
	}
	return value
}

func TestACallShowsTheCliffTheResponseAndTheFault(t *testing.T) {
	f := open(t, simulated(t)).figures()[0]
	for _, want := range []struct {
		series          string
		at, least, most float64
	}{
		{"true capacity", 3.99, 2000, 2000}, {"true capacity", 4, 400, 400},
		{"forecast", 3.5, 1000, 3000}, {"forecast", 6.5, 200, 800},
		{"played", 3.5, 800, 2200}, {"played", 6.5, 1, 450},
		{"empty path", 3, 40, 40}, {"oldest frame played", 3, 40, 400}, {"oldest frame played", 7.9, absent, absent},
	} {
		if got := valueAt(f, want.series, want.at); got < want.least || got > want.most {
			t.Errorf("%s at %g s is %g, want %g to %g", want.series, want.at, got, want.least, want.most)
		}
	}
	if want := []span{{From: 7, Label: "kill a"}}; !slices.Equal(f.Faults, want) {
		t.Errorf("faults are %v, want %v", f.Faults, want)
	}
	if !slices.ContainsFunc(f.Freezes, func(g [2]float64) bool { return g[0] > 6.5 && g[1] == 8 }) {
		t.Errorf("freezes are %v, want one from the kill to the end", f.Freezes)
	}
	if !slices.ContainsFunc(f.Lanes[0].Spans, func(s span) bool { return s.Label == "frozen" && s.To == 8 }) {
		t.Errorf("bad seconds are %v, want the last one frozen", f.Lanes[0].Spans)
	}
}

func TestRunsSideBySideShareTheirScales(t *testing.T) {
	dir := simulated(t)
	a, b := open(t, dir), open(t, dir)
	b.Scenario.Duration *= 2
	b.Scenario.Parties[0].Networks[0].Up = scenario.Clean()
	_, figures := gather([]*Run{a, b})
	x, y := figures["tech>desk"][0], figures["tech>desk"][1]
	if x.Seconds != 16 || x.Charts[0].Top != y.Charts[0].Top {
		t.Errorf("the scales are %g s by %g and %g s by %g", x.Seconds, x.Charts[0].Top, y.Seconds, y.Charts[0].Top)
	}
}

func TestAFleetShowsEachRelaysLoadAndAKilledRelayHoldsNothing(t *testing.T) {
	s := &scenario.Scenario{Duration: 10 * time.Second,
		Fleet: &scenario.Fleet{Regions: []scenario.Region{{Name: "eu", Relays: 2, Capacity: 4}}}}
	at := func(second int64, line record.Line) record.Entry {
		return record.Entry{Micros: second * 1e6, Line: line}
	}
	r, err := newRun("fleet", s, record.Run{
		"run":        {at(0, record.Start{}), at(5, record.Event{Do: scenario.Kill, Hit: []string{"eu-0"}})},
		"relay-eu-0": {at(0, record.Up{Capacity: 4}), at(1, record.Admit{Call: "c1"}), at(2, record.Admit{Call: "c2"})},
		"relay-eu-1": {at(0, record.Up{Capacity: 4}), at(6, record.Admit{Call: "c1"}), at(6, record.Refuse{}), at(8, record.Release{Call: "c1"})},
	})
	must(t, err)
	f := r.figures()[0]
	got := []float64{valueAt(f, "eu-0", 3), valueAt(f, "eu-0", 7), valueAt(f, "eu-1", 7), valueAt(f, "eu-1", 9), valueAt(f, "by all relays", 6.5)}
	if want := []float64{50, 0, 25, 0, 1}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	render(t, Page, r)
	if Picture(io.Discard, r) == nil {
		t.Error("a fleet got a call's picture")
	}
}

func TestUnusableInputIsRefusedWithItsCause(t *testing.T) {
	for _, c := range []struct{ file, text, want string }{
		{"tech.jsonl", "{\"t_us\":1}\nnonsense\n", "tech.jsonl:2"},
		{"run.jsonl", "", "no start line"},
		{noteFile, "{", "scenario.json is broken"},
		{"cliff.csv", "0,900,0,20\n8000,900,0,20\n", "changed since the run"},
	} {
		dir := simulated(t)
		write(t, dir, c.file, c.text)
		if _, err := Open(dir, ""); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with a bad %s, got %v, want %q", c.file, err, c.want)
		}
	}
}

func TestARunWithNoNoteNeedsItsScenarioNamed(t *testing.T) {
	dir := simulated(t)
	must(t, os.Remove(filepath.Join(dir, noteFile)))
	if _, err := Open(dir, ""); err == nil || !strings.Contains(err.Error(), "--scenario") {
		t.Errorf("got %v, want a hint at --scenario", err)
	}
	_, err := Open(dir, filepath.Join(dir, "cliff.yaml"))
	must(t, err)
	other := write(t, dir, "other.yaml", strings.NewReplacer("tech", "x", "desk", "y").Replace(cliff))
	if _, err := Open(dir, other); err == nil {
		t.Error("another call's scenario was accepted")
	}
}

func TestWordsFromARunNeverBecomeMarkup(t *testing.T) {
	r := hostile(t)
	page, picture := render(t, Page, r, r), render(t, Picture, r, r)
	if strings.Contains(page+picture, "<img") || strings.Count(page, "</script>") != 1 {
		t.Error("markup got through")
	}
	must(t, xml.Unmarshal([]byte(picture), new(struct{})))
}

// pointer hovers at 3 s in the first stream, then chooses the other stream, and tells what it saw in the title.
const pointer = `<script>{
const shown = () => svgs.findIndex(svg => svg.style.display === ""), first = shown(), box = svgs[first].getBoundingClientRect();
svgs[first].dispatchEvent(new PointerEvent("pointermove", {clientX: box.left + 0.4 * box.width}));
choice.selectedIndex = 1;
choice.dispatchEvent(new Event("change"));
document.title = ["saw", first, shown(), document.images.length, tip.hidden, tip.textContent.includes("Reason<"+"/script>"), /true capacity\d/.test(tip.textContent)].join(" ");
}</script>`

func TestABrowserShowsTheReasonOnHoverAndChangesStream(t *testing.T) {
	browser := need.Program(t, "chromium")
	dir := t.TempDir()
	page := write(t, dir, "view.html", render(t, Page, hostile(t))+pointer)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dom, err := exec.CommandContext(ctx, browser, "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
		"--host-resolver-rules=MAP * ~NOTFOUND", "--user-data-dir="+filepath.Join(dir, "profile"), "--dump-dom", "file://"+page).Output()
	must(t, err)
	_, title, _ := strings.Cut(string(dom), "<title>")
	if title, _, _ = strings.Cut(title, "</title>"); title != "saw 0 1 0 false true true" {
		t.Errorf("the browser says %q", title)
	}
}

func FuzzAnyRecordsThatParseCanBeDrawn(f *testing.F) {
	_, s := loadCliff(f, f.TempDir())
	for _, micros := range []int64{0, 3e6, -1 << 63, 1<<63 - 1} {
		f.Add(fmt.Sprintf(`{"t_us":%d,"ev":"decision","to":"desk","video_kbps":1e308,"fec_ratio":-1e308,"path":"relay:"}
{"t_us":%[1]d,"ev":"capture","kind":"video","frame":-1,"bytes":9}
{"t_us":%[1]d,"ev":"play","from":"tech","kind":"video","frame":-1,"bytes":9000000000000000000}
{"t_us":%[1]d,"ev":"lost","from":"tech","kind":"video","frame":-1,"why":"late"}
{"t_us":%[1]d,"ev":"event","do":"kill"}
`, micros))
	}
	f.Fuzz(func(t *testing.T, text string) {
		entries, err := record.Parse("tech.jsonl", []byte(text))
		if err != nil {
			return
		}
		runner := append([]record.Entry{{Line: record.Start{}}}, entries...)
		if r, err := newRun("fuzz", s, record.Run{"run": runner, "tech": entries, "desk": entries}); err == nil {
			render(t, Page, r)
		}
	})
}
