package promises_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// A download has filled the phone's queue before it dials, so its short link looks like a satellite's.
func TestAQueueThatWasThereBeforeTheCallIsNotTakenForALongLink(t *testing.T) {
	simtest.Start(t, `
name: standing-queue
duration: 20s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - id: tech
    region: eu
    clock: {offset: 3s, drift_ppm: 80}
    join: 8s
    networks: [{name: lte, up: {kbps: 3000, delay: 20ms}, down: {kbps: 2000, delay: 20ms, queue_bytes: 100000, cross_tcp: [[0s, 30s]]}}]
  - id: clinic
    region: eu
    networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]
`).Finish()
}

// On a fast link a full queue holds as still as distance does.
func TestAFloodedLinkIsNotTakenForALongOne(t *testing.T) {
	simtest.Start(t, `
name: standing-queue
duration: 30s
seed: 1
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - id: tech
    region: eu
    clock: {offset: 3s, drift_ppm: 80}
    join: 8s
    networks: [{name: lte, up: {kbps: 3000, delay: 20ms}, down: {kbps: 10000, delay: 20ms, queue_bytes: 500000, cross_kbps: 20000}}]
  - id: clinic
    region: eu
    networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]

`).Finish()
}

func TestALinkThatIsOnlyJustOverfilledIsNotTakenForALongOne(t *testing.T) {
	simtest.Start(t, "../../../audit/standing-queue.yaml").Finish()
}

func TestEveryPromiseHoldsBehindRandomJams(t *testing.T) {
	need.TimeOrCI(t)
	// These are fast links that are only just overfilled, or just drain, and each has passed for a satellite under some rule.
	seeds, calls := []uint64{441, 493, 502, 1989, 2917, 16191593, 16197142, 16199392}, uint64(12)
	// These are so overfilled that a large packet never fits. They have held up a Welcome or a report for good.
	seeds = append(seeds, 16180452, 16180504, 16191994, 16194860, 16195956, 16197565, 16197739, 16198857, 16199974, 136, 780, 1656)
	if need.Long() {
		calls = 100
	}
	for n := range calls {
		seeds = append(seeds, n+1)
	}
	for _, seed := range seeds {
		for _, broken := range simtest.StartWith(t, invent.Jam(seed), sim.Options{}).Verdict().Broken {
			t.Errorf("jam %d: %s: %s", seed, broken.Name, broken.What)
		}
	}
}

// One direction is found clear, and the jam then comes over to it: before the parties meet, as they do, or after.
func TestAJamThatChangesDirectionAsTheCallBeginsPlaysNothingLate(t *testing.T) {
	const swap, held = 12 * time.Second, 500 * time.Millisecond
	step := 500 * time.Millisecond
	if need.Long() {
		step /= 10
	}
	slow, fast := scenario.Conditions{Kbps: 8000}, scenario.Conditions{Kbps: 32000}
	first := []scenario.Row{{}, {At: held, Conditions: slow}, {At: swap, Conditions: fast}, {At: time.Hour}}
	second := []scenario.Row{{Conditions: fast}, {At: swap - held}, {At: swap, Conditions: slow}, {At: time.Hour}}
	for before := time.Second; before < 6*time.Second; before += step {
		for _, rows := range [][2][]scenario.Row{{first, second}, {second, first}} {
			s := simtest.Load(t, fmt.Sprintf(`name: swap
duration: 18s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - id: tech
    region: eu
    clock: {offset: 3s, drift_ppm: 80}
    join: %v
    networks: [{name: lte, up: &jam {kbps: 8000, delay: 20ms, queue_bytes: 500000, cross_kbps: 8100}, down: *jam}]
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]}
`, swap-before))
			lte := &s.Parties[0].Networks[0]
			lte.Up.Trace, lte.Down.Trace = &scenario.Trace{Rows: rows[0]}, &scenario.Trace{Rows: rows[1]}
			simtest.StartWith(t, s, sim.Options{}).Finish()
		}
	}
}

// No measurement tells this from a satellite. Taken for one, it would play frames at 437 ms.
func TestALinkThatIsFarOneWayAndJammedTheOtherPlaysNothingLate(t *testing.T) {
	simtest.Start(t, "../../../audit/open/lopsided-jam.yaml").Finish()
}

func TestACallThatCannotProveItsFramesOnTimeSaysWhatToSetWithinTwoSeconds(t *testing.T) {
	const (
		jam   = "{kbps: 10000, delay: 20ms, queue_bytes: 562500, cross_kbps: 10500}"
		clear = "{kbps: 5000, delay: 20ms}"
		dish  = "{kbps: 5000, delay: 280ms}"
		join  = 10 * time.Second
	)
	for _, c := range []struct {
		up, down string
		proven   bool
	}{{clear, jam, false}, {jam, clear, false}, {dish, "{delay: 200ms}", false}, {dish, dish, true}, {clear, clear, true}} {
		call := simtest.Start(t, fmt.Sprintf(`name: one-way-jam
duration: 26s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, clock: {offset: 3s, drift_ppm: 80}, join: %v, networks: [{name: lte, up: %s, down: %s}]}
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]}
`, join, c.up, c.down))
		call.Finish()
		told := map[string]time.Duration{}
		for _, party := range []string{"tech", "clinic"} {
			for at, e := range record.All[record.Unproven](call.Records()[party]) {
				if told[party] == 0 && strings.Contains(e.Advice, "LongLinks") {
					told[party] = sim.SinceStart(at) - join
				}
			}
		}
		if c.proven && len(told) > 0 || !c.proven && (len(told) < 2 || told["tech"] > 2*time.Second) {
			t.Errorf("up %s, down %s: told after %v", c.up, c.down, told)
		}
	}
}

// The first three lost frames to dithering, and the thin ones lost sharpness to repair.
func TestASatelliteLinkPlaysWellOnceItIsBelieved(t *testing.T) {
	need.TimeOrCI(t)
	bad := 0
	for _, seed := range []uint64{54, 143, 146, 21, 68} {
		for _, stream := range simtest.StartWith(t, invent.Satellite(seed), sim.Options{}).Verdict().Streams {
			for second := 10; second < len(stream.Seconds.Kbps); second++ {
				if slices.Contains(stream.Seconds.Frozen, second) || slices.Contains(stream.Seconds.Mush, second) {
					bad++
				}
			}
		}
	}
	if bad > 30 {
		t.Errorf("%d seconds are bad in the last 20 of five calls, want at most 30", bad)
	}
}

func TestASatellitesProofDoesNotVouchForAnotherNetwork(t *testing.T) {
	const (
		jam   = "{kbps: 10000, delay: 20ms, queue_bytes: 562500, cross_kbps: 13000}"
		clear = "{kbps: 5000, delay: 20ms}"
	)
	for _, lte := range [][2]string{{clear, jam}, {jam, clear}} {
		for _, during := range [][2]string{{"0s, 12s", "10s, 24s"}, {"10s, 24s", "0s, 12s"}} {
			simtest.Start(t, fmt.Sprintf(`name: satellite-and-jam
duration: 24s
seed: 15
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - id: tech
    region: eu
    clock: {offset: 3s, drift_ppm: 80}
    join: 3s
    networks:
      - {name: geo, up: {kbps: 1500, delay: 280ms}, down: {kbps: 6000, delay: 280ms}, available: [[%s]]}
      - {name: lte, up: %s, down: %s, available: [[%s]]}
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]}
core: [{between: [tech, clinic], blocked: true}]
`, during[0], lte[0], lte[1], during[1])).Finish()
		}
	}
}
