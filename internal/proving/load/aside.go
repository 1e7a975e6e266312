package load

import (
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A generator that falls behind measures itself, so the waits that it may have lengthened are set aside. A relay that does is part of the test.
const (
	// PulseFile begins the name of each process's file of pulses.
	PulseFile = "pulse-"
	// A process is behind if a packet has waited longer than behindMs for it.
	behindMs = 100
	// A wait is set aside if its generator was behind from beforeMs before it began until it would have been late.
	beforeMs = 500
	// A run is void if more than mostAsidePct of the waits would be.
	mostAsidePct = 10
)

// A span is a stretch of the scenario, in ms.
type span struct{ from, to int }

func (j *judge) findBehind() {
	j.behind = map[string][]span{}
	for name, entries := range j.run {
		for at, p := range record.All[record.Pulse](entries) {
			if to, by := int(j.since(at).Milliseconds()), strings.TrimPrefix(name, PulseFile); p.Role == record.Generator && p.BehindMs > behindMs {
				j.behind[by] = append(j.behind[by], span{to - 1000 - int(p.BehindMs), to})
			}
		}
	}
}

// aside reports whether the waits that began at a time are, of one generator's calls. How long they took has no say.
func (j *judge) aside(generator string, beganMs int) bool {
	return slices.ContainsFunc(j.behind[generator], func(s span) bool { return s.from < beganMs+lateMs && beganMs-beforeMs < s.to })
}

// gapAside is for a call's longest gap. Only a long one has a time.
func (j *judge) gapAside(c call) bool {
	return c.LongestGapMs > lateMs && j.aside(c.by, c.GapEndedMs-c.LongestGapMs)
}

// blindest is the largest share of the generators that were set aside as a late gap or set-up began, in percent.
// Only the others can show whether the product was late then too.
func (j *judge) blindest(generators []string) (most float64) {
	began := map[int]bool{}
	for _, c := range j.calls {
		if c.Seated && j.gapAside(c) {
			began[c.GapEndedMs-c.LongestGapMs] = true
		}
		if c.DialMs >= 0 && setUp(c) > lateMs && j.aside(c.by, c.DialMs) {
			began[c.DialMs] = true
		}
	}
	for ms := range began {
		aside := slices.DeleteFunc(slices.Clone(generators), func(by string) bool { return !j.aside(by, ms) })
		most = max(most, percent(len(aside), len(generators)))
	}
	return most
}

// rig says whether the run counts at all.
func (j *judge) rig(parts int) {
	var generators []string
	hit, hitAside := map[int]int{}, map[int]int{}
	for _, c := range j.calls {
		generators = slices.Compact(append(generators, c.by))
		for _, h := range c.Hits {
			if hit[h.AtMs]++; j.aside(c.by, h.AtMs) {
				hitAside[h.AtMs]++
			}
		}
	}
	seconds, aside := 0, 0
	for _, by := range generators {
		for ms := 0; ms < int(j.scenario.Duration.Milliseconds()); ms += 1000 {
			if seconds++; j.aside(by, ms) {
				aside++
			}
		}
	}
	ofRun, ofFault, ofMoment := percent(aside, seconds), 0.0, j.blindest(generators)
	for at := range hit {
		ofFault = max(ofFault, percent(hitAside[at], hit[at]))
	}
	relays := j.scenario.AllRelays()
	heard := len(slices.DeleteFunc(slices.Clone(relays), func(r scenario.Relay) bool { return j.run[record.RelayFile(r.ID)] == nil }))
	lateStart := j.named(func(c call) bool { return c.DialMs < 0 && (!c.Seated || c.FirstMs > 0) })
	j.goal("all there", len(generators) == parts && heard == len(relays) && lateStart == nil,
		"records of %d generators of %d, and %d relays of %d; calls of the ramp that were not up at 0 s: %s", len(generators), parts, heard, len(relays), counted(lateStart))
	j.goal("not void", max(ofRun, ofFault, ofMoment) <= mostAsidePct && len(generators) == parts,
		"set aside, as their generator was over %d ms behind: %.1f%% of the run, at most %.1f%% of the calls that one fault hit, and at most %.1f%% of the generators as another late wait began",
		behindMs, ofRun, ofFault, ofMoment)
}
