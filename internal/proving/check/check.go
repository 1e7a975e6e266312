// Package check holds a run's records against Harborline's promises, and scores it.
//
// It sees only the scenario and the records, and imports nothing of the endpoint's
// logic. Its arithmetic is in float seconds, in the order that the outside judge
// uses, because the two must agree to the last digit.
package check

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// The promises' numbers, in seconds.
const (
	deadline      = 0.4
	freeze        = 0.2
	failoverLimit = 1.5
	setUp         = 2
)

// A Verdict is all that a run's records show.
type Verdict struct {
	// Worst is the stream that a call scores as.
	Worst        string  `json:"worst"`
	BadPct       float64 `json:"bad_pct"`
	AvoidablePct float64 `json:"avoidable_pct"`
	// FailoverMs is how long each stream took to resume after each fault of its relay.
	FailoverMs []int        `json:"failover_ms"`
	Streams    []Score      `json:"streams"`
	Tracks     []TrackScore `json:"tracks,omitempty"`
	Files      []FileScore  `json:"files,omitempty"`
	// Broken are promises, and fail the run. Missed are guards, which keep the score honest.
	Broken []Finding `json:"broken"`
	Missed []Finding `json:"missed"`
	// Misreported are the scores in the parties' own reports that the records contradict.
	Misreported []Finding `json:"misreported,omitempty"`
	// WireRatio is the largest of the senders' bytes on the wire over their bytes played.
	WireRatio float64     `json:"wire_ratio"`
	Forecasts Calibration `json:"forecasts"`
	Fleet     *FleetScore `json:"fleet,omitempty"`
}

// A Finding is one instance of a broken promise or a missed guard.
type Finding struct {
	Name string `json:"name"`
	What string `json:"what"`
	// Stall is set for a failover that took too long.
	Stall *Stall `json:"-"`
}

func (v *Verdict) breaks(promise, format string, args ...any) {
	v.Broken = append(v.Broken, Finding{Name: promise, What: fmt.Sprintf(format, args...)})
}

func (v *Verdict) misses(guard, format string, args ...any) {
	v.Missed = append(v.Missed, Finding{Name: guard, What: fmt.Sprintf(format, args...)})
}

// Names returns the different names among findings, in order of appearance.
func Names(findings []Finding) (names []string) {
	for _, f := range findings {
		if !slices.Contains(names, f.Name) {
			names = append(names, f.Name)
		}
	}
	return names
}

// Err is nil unless a promise was broken.
func (v *Verdict) Err() error {
	if len(v.Broken) == 0 {
		return nil
	}
	return fmt.Errorf("broken promises: %v, first: %s", Names(v.Broken), v.Broken[0].What)
}

// WorstScore returns the score of the Worst stream, which is zero for a fleet.
func (v *Verdict) WorstScore() Score {
	if i := slices.IndexFunc(v.Streams, func(s Score) bool { return s.Stream == v.Worst }); i >= 0 {
		return v.Streams[i]
	}
	return Score{}
}

// A checker is one run being checked.
type checker struct {
	Verdict
	scenario *scenario.Scenario
	run      record.Run
	start    int64
	kind     record.Start
	rule     Rule
	faults   faults
	links    map[string][]linkSecond
}

// Run checks and scores a run. It returns an error only if the records are unusable.
func Run(s *scenario.Scenario, run record.Run) (*Verdict, error) { return RunBy(Strict, s, run) }

// RunBy is Run with a choice of the failover rule.
func RunBy(rule Rule, s *scenario.Scenario, run record.Run) (*Verdict, error) {
	c := &checker{scenario: s, run: run, rule: rule}
	if !c.readRunner() {
		return nil, errors.New("run.jsonl has no start line")
	}
	if s.Fleet != nil {
		c.fleet()
	} else {
		c.call()
	}
	verdict := c.Verdict // a copy, so that keeping it does not keep the records
	return &verdict, nil
}

// since turns a record's time into seconds since the scenario's start.
func (c *checker) since(micros int64) float64 { return float64(micros-c.start) / 1e6 }

// A linkSecond is the traffic on an access link in the second that begins at second.
type linkSecond struct {
	record.Link
	second int
}

func (c *checker) readRunner() (started bool) {
	for at, line := range record.All[record.Start](c.run[record.RunFile]) {
		c.start, c.kind, started = at, line, true
		break
	}
	for at, e := range record.All[record.Event](c.run[record.RunFile]) {
		c.faults = append(c.faults, fault{e, c.since(at)})
	}
	c.links = map[string][]linkSecond{}
	for at, line := range record.All[record.Link](c.run[record.LinksFile]) {
		c.links[line.Link] = append(c.links[line.Link], linkSecond{line, whole(c.since(at)) - 1})
	}
	return started
}

func (c *checker) call() {
	pairs := c.pairs()
	var streams []*stream
	for _, p := range pairs {
		score := p.score()
		score.Clean = c.clean(p)
		worst := c.WorstScore()
		if c.Worst == "" || score.AvoidablePct > worst.AvoidablePct || score.AvoidablePct == worst.AvoidablePct && score.BadPct > worst.BadPct {
			c.Worst, c.AvoidablePct, c.BadPct = score.Stream, score.AvoidablePct, score.BadPct
		}
		if c.Streams = append(c.Streams, score); c.kind.Peer != "" {
			continue // it made no promises
		}
		for _, s := range []*stream{p.video, p.audio} {
			streams = append(streams, s)
			c.orderAndDeadline(s)
			c.real(s)
			c.captures(s, p.video)
			c.keptSilent(s)
			c.ledgers(s)
			c.paths(s)
			c.physics(s)
			if c.rule == Lenient {
				c.lenientFailovers(s, p.dark)
			} else {
				c.failovers(s)
			}
		}
		c.floor(p, score)
		c.cleanLink(p, score)
		c.calibrate(p)
		c.reported(p)
		c.tracks(p)
	}
	if c.kind.Peer != "" {
		return
	}
	c.files()
	c.relays(streams)
	c.reports()
	c.eventsApplied(streams)
	c.delivered(streams)
	c.wire(pairs)
	c.accessLinks()
}
