package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// relayed returns a two-way call with no direct path, in which tech's access link is up and down.
func relayed(t testing.TB, duration time.Duration, up, down string) *scenario.Scenario {
	return simtest.Load(t, fmt.Sprintf(`name: relayed
duration: %v
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, networks: [{name: lte, up: %s, down: %s}]}
  - {id: clinic, region: eu, networks: [{name: fibre, up: {delay: 5ms}, down: {delay: 5ms}}]}
core: [{between: [tech, clinic], blocked: true}]
`, duration, up, down))
}

const modest = "{kbps: 1500, delay: 25ms}"

// A step is a link's state from a time on.
type step struct {
	at            time.Duration
	kbps, lossPct float64
}

// stepped returns a one-way call over a link that is 25 ms long and changes in steps.
func stepped(t testing.TB, duration time.Duration, queueBytes int, steps ...step) *scenario.Scenario {
	s := simtest.OneWay(t, duration, fmt.Sprintf("{delay: 25ms, queue_bytes: %d}", queueBytes))
	trace := new(scenario.Trace)
	for _, st := range append(steps, step{at: time.Hour}) {
		trace.Rows = append(trace.Rows, scenario.Row{At: st.at, Conditions: scenario.Conditions{Kbps: st.kbps, LossPct: st.lossPct}})
	}
	s.Parties[0].Networks[0].Up.Trace = trace
	return s
}

func atLeast(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(got >= want) {
		t.Errorf("%s is %.2f, want at least %g", what, got, want)
	}
}

func atMost(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(got <= want) {
		t.Errorf("%s is %.2f, want at most %g", what, got, want)
	}
}

// files returns a run as it is on disk.
func files(t *testing.T, run record.Run) (all []string) {
	dir := t.TempDir()
	if err := run.Save(dir); err != nil {
		t.Fatal(err)
	}
	names, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, name := range names {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, string(text))
	}
	return all
}

func TestTheSameSeedGivesTheSameRecords(t *testing.T) {
	t.Parallel()
	s := simtest.Load(t, "testdata/everything.yaml")
	run := func(seed uint64) []string {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed})
		call.Finish()
		return files(t, call.Records())
	}
	first := run(1)
	if !slices.Equal(first, run(1)) {
		t.Error("two runs with one seed differ")
	}
	if slices.Equal(first, run(2)) {
		t.Error("the seed changes nothing")
	}
}

func TestFramesPlayOnceAndInOrderOverALinkThatReordersAndLoses(t *testing.T) {
	t.Parallel()
	const bad = "{kbps: 1500, delay: 25ms, reorder_pct: 20, loss_pct: 5, loss_burst: 3}"
	call := simtest.StartWith(t, relayed(t, 15*second, bad, bad), sim.Options{})
	call.Finish()
	atLeast(t, "frames a second", call.Played("tech", "clinic").PerSecond(), 25)
}

// The queue keeps filling beyond the deadline, so frames arrive on both sides of it.
func TestNothingPlaysLateWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	for name, clocks := range map[string][2]*scenario.Clock{
		"both vouched for": {},
		"sender ahead":     {{Offset: 300 * ms, DriftPPM: 500}, nil},
		"receiver behind":  {nil, {Offset: -time.Hour, DriftPPM: -500}},
		"drifting apart":   {{Offset: 40 * second, DriftPPM: 500}, {Offset: -3 * second, DriftPPM: -500}},
	} {
		t.Run(name, func(t *testing.T) {
			r, steps := rand.New(rand.NewPCG(1, 1)), []step{{0, 1000, 0}}
			for at := 2 * second; at < 30*second; at += second {
				steps = append(steps, step{at, 0, 0}, step{at + time.Duration(250+r.IntN(250))*ms, 1000, 0})
			}
			s := stepped(t, 30*second, 300_000, steps...)
			s.Parties[0].Clock, s.Parties[1].Clock = clocks[0], clocks[1]
			call := simtest.StartWith(t, s, sim.Options{})
			call.Finish()
			atLeast(t, "audio frames a second", call.Heard("sender", "receiver").PerSecond(), 30)
		})
	}
}

func TestNothingPlaysLateAfterAPartyWasSuspended(t *testing.T) {
	t.Parallel()
	s := relayed(t, 30*second, modest, modest)
	s.Parties[1].Clock = &scenario.Clock{Offset: -40 * second, DriftPPM: -200}
	call := simtest.StartWith(t, s, sim.Options{})
	for _, pause := range []time.Duration{150 * ms, 330 * ms, 2 * second, 8 * second} {
		call.Run(3 * second)
		call.Do(scenario.Event{Do: scenario.Pause, Target: "clinic"})
		call.Run(pause)
		call.Do(scenario.Event{Do: scenario.Resume, Target: "clinic"})
	}
	call.Finish()
	for _, seen := range []simtest.Seen{call.Played("tech", "clinic"), call.Played("clinic", "tech")} {
		atLeast(t, "frames a second after waking", seen.Between(25*second, 30*second).PerSecond(), 28)
	}
}

func ledgers(call *simtest.Call, party string) (confirmed, unconfirmed int) {
	for _, l := range record.All[record.Ledger](call.Records()[party]) {
		if l.Confirmed {
			confirmed++
		} else {
			unconfirmed++
		}
	}
	return confirmed, unconfirmed
}

func TestLedgersSettleWhenNoMediaPathIsLeft(t *testing.T) {
	t.Parallel()
	call := simtest.StartWith(t, relayed(t, 10*second, modest, modest), sim.Options{})
	call.Run(7 * second)
	call.Kill("region:eu")
	call.Finish()
	if confirmed, unconfirmed := ledgers(call, "tech"); confirmed != 4 || unconfirmed != 0 {
		t.Errorf("%d ledgers are confirmed and %d are not, want 4 and 0", confirmed, unconfirmed)
	}
}

func TestALedgerNeverGuessesWhatADeadPartySaw(t *testing.T) {
	t.Parallel()
	call := simtest.StartWith(t, relayed(t, 10*second, modest, modest), sim.Options{})
	call.Run(7 * second)
	call.Kill("clinic")
	call.Finish()
	if confirmed, unconfirmed := ledgers(call, "tech"); confirmed != 0 || unconfirmed != 4 {
		t.Errorf("%d ledgers are confirmed and %d are not, want 0 and 4", confirmed, unconfirmed)
	}
}

func TestPartiesMayJoinLateAndLeaveEarly(t *testing.T) {
	t.Parallel()
	s := relayed(t, 15*second, "{kbps: 2500, delay: 25ms}", "{delay: 25ms}")
	expert := s.Parties[1]
	expert.ID, expert.Join, expert.Leave = "expert", 4*second, 10*second
	s.Parties = append(s.Parties, expert)
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	atLeast(t, "frames a second to the guest", call.Played("tech", "expert").Between(6*second, 10*second).PerSecond(), 28)
	atLeast(t, "frames a second from the guest", call.Played("expert", "tech").Between(6*second, 10*second).PerSecond(), 28)
	atMost(t, "the others' longest gap in seconds", call.Played("tech", "clinic").LongestGap().Seconds(), 0.2)
}

func TestAReportIsStoredOnceThoughTheStoreWasDownAtHangup(t *testing.T) {
	t.Parallel()
	call := simtest.StartWith(t, relayed(t, 5*second, modest, modest), sim.Options{})
	call.Run(4 * second)
	call.Kill("coordinator:0")
	call.Kill("coordinator:1")
	call.Run(8 * second)
	call.Do(scenario.Event{Do: scenario.Restart, Target: "tech"}) // its outbox is on its disk
	call.Do(scenario.Event{Do: scenario.RestartEmpty, Target: "coordinator:0"})
	call.Do(scenario.Event{Do: scenario.Restart, Target: "coordinator:1"})
	call.Finish()
	for _, listing := range record.All[record.Listing](call.Records()[record.StoreFile]) {
		if !slices.EqualFunc(listing.IDs, []string{"c1/clinic~", "c1/tech~"}, strings.HasPrefix) {
			t.Errorf("coordinator %d lists %v", listing.Coordinator, listing.IDs)
		}
	}
}
