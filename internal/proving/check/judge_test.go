package check

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

// The outside judge shares no code with this package, and is not part of the project.
const (
	outside = "../../../../shared"
	judge   = outside + "/judge"
)

func needJudge(t *testing.T) {
	if _, err := os.Stat(judge); err != nil {
		t.Skip("the outside judge is not beside this checkout")
	}
	need.That(t, exec.Command("python3", "-c", "import yaml").Run() == nil, "python3 with PyYAML, for the judge")
}

func agree(t *testing.T, s *scenario.Scenario, run record.Run) {
	t.Helper()
	ours, theirs := bothVerdicts(t, s, run)
	if got, want := common(ours), common(theirs); !reflect.DeepEqual(got, want) {
		t.Errorf("we say\n%v\nthe judge says\n%v", got, want)
	}
}

// bothVerdicts has both judges rule on the same files.
func bothVerdicts(t *testing.T, s *scenario.Scenario, run record.Run) (_, _ *Verdict) {
	t.Helper()
	dir := t.TempDir()
	file := filepath.Join(dir, "scenario.yaml")
	if err := s.Save(file); err != nil {
		t.Fatal(err)
	}
	if err := run.Save(dir); err != nil {
		t.Fatal(err)
	}
	run, err := record.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	ours := verdictOf(t, s, run)

	text, _ := exec.Command("python3", judge, "--json", file, dir).Output() // it exits 1 on a broken promise
	var theirs struct {
		Verdict
		Broken [][2]string `json:"broken"`
	}
	if err := json.Unmarshal(text, &theirs); err != nil {
		t.Fatalf("the judge said %q: %v", text, err)
	}
	for _, b := range theirs.Broken {
		theirs.breaks(b[0], "%s", b[1])
	}
	return ours, &theirs.Verdict
}

// common leaves out what only we check.
func common(v *Verdict) []any {
	for i := range v.Streams {
		v.Streams[i].Clean, v.Streams[i].Blank = false, false
	}
	broken := slices.DeleteFunc(Names(v.Broken), func(name string) bool { return name == "floor" || name == LighterFloor })
	slices.Sort(broken)
	return []any{v.Worst, v.BadPct, v.AvoidablePct, v.Streams, fmt.Sprint(v.FailoverMs, broken)}
}

func TestTheJudgeAgreesOnSpoiledRecords(t *testing.T) {
	needJudge(t)
	for _, c := range spoils {
		t.Run(c.how, func(t *testing.T) {
			t.Parallel()
			s := parse(t, relayed)
			run := ideal.run(s)
			c.spoil(run)
			agree(t, s, run)
		})
	}
}

func TestTheJudgeAgreesToTheDigitOnRaggedCalls(t *testing.T) {
	needJudge(t)
	files, _ := filepath.Glob(outside + "/scenarios/[clr]*/*.yaml")
	for i, file := range files {
		if i%6 != 0 && !need.Long() {
			continue
		}
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(file)
			if err != nil {
				t.Fatal(err)
			}
			random := rand.New(rand.NewPCG(uint64(i), 0))
			agree(t, s, script{
				kbps: 200 + 1000*random.Float64(),
				delay: func(at time.Duration) time.Duration {
					return time.Duration((230 + 175*math.Sin(at.Seconds())) * 1e6)
				},
				loses: func(_ string, at time.Duration) bool { return random.Float64() < 0.04 || at%(7*time.Second) < at/200 },
			}.run(s))
		})
	}
}

var chaosCalls = flag.Int("chaos", 3, "on how many random calls to compare failovers with the judge's")

// The judge reads join and leave only for failover, so nothing else is compared.
func TestTheJudgeAgreesOnTheFailoversOfRandomCalls(t *testing.T) {
	needJudge(t)
	for i := range uint64(*chaosCalls) {
		s := invent.Chaos(8800001 + i)
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			run, err := sim.Run(s, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if ours, theirs := bothVerdicts(t, s, run); !slices.Equal(ours.FailoverMs, theirs.FailoverMs) {
				t.Errorf("we say %v, the judge says %v", ours.FailoverMs, theirs.FailoverMs)
			}
		})
	}
}
