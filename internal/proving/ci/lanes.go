//go:build linux

package main

import (
	"slices"
	"time"
)

// A lane is a queue of jobs, with cores that no other lane uses while it runs.
type lane struct {
	name string
	// cores is how many it takes. On a smaller machine, and if it is zero, it takes all.
	cores int
	// atOnce is how many of its jobs run together, given its cores.
	atOnce func(cores int) int
	// virtual is for jobs that come out the same however slowly they run. The others are timed: they miss their limits for want of a core.
	virtual bool
}

func one(int) int { return 1 }

func eachCore(cores int) int { return cores }

// The lanes start in this order, each as soon as its cores are free. journal/ci-lanes.md has the measurements behind their widths.
var (
	building    = &lane{name: "build", atOnce: eachCore, virtual: true}
	simulations = &lane{name: "simulations", atOnce: eachCore, virtual: true}
	// alone is for tests that fill every core that they get: with fewer, they would fail or push less hard. It is also for packages that nobody has timed yet.
	alone = &lane{name: "alone", atOnce: one}
	// shared leaves each package three cores, since many start clusters of their own.
	shared = &lane{name: "shared", atOnce: func(cores int) int { return cores/3 + 1 }}

	// The rest mostly wait, and run side by side.
	page     = &lane{name: "page", cores: 12, atOnce: func(cores int) int { return max(1, cores/3) }}
	store    = &lane{name: "store", cores: 8, atOnce: one}
	browsers = &lane{name: "browsers", cores: 12, atOnce: one}
	security = &lane{name: "security", cores: 6, atOnce: one}
	pairs    = &lane{name: "pairs", cores: 6, atOnce: one}
	newcomer = &lane{name: "newcomer", cores: 4, atOnce: one}

	lanes = []*lane{building, simulations, alone, shared, page, store, browsers, security, pairs, newcomer}
)

// timeout is for each test program of the lane. It only ends a hang.
func (l *lane) timeout() time.Duration {
	if l.virtual {
		return 70 * time.Minute
	}
	return 30 * time.Minute
}

// A rule sends packages to a lane, in one mode or in all.
type rule struct {
	lane     *lane
	mode     string
	packages patterns
	// tests, if there are any, are all that it sends, each as a job of its own.
	tests []string
	// again runs them with their package too. It is for tests that call t.Parallel, since the others would have less load without them.
	again bool
}

// For each test, the first rule that fits counts. A package that none fits is shared once it is in the file of times, and until then alone.
var rules = []rule{
	{lane: simulations, packages: patterns{
		"internal/endpoint/...", "internal/proving/faults", "internal/proving/fleet", "internal/proving/promises", "internal/proving/sim", "internal/proving/sweep", "internal/proving/teach",
		"internal/coordinator/registrar", "internal/coordinator/roster", "internal/coordinator/reports/archive",
	}},

	// A call between two browsers takes four cores, and one of four parties more than six.
	{lane: pairs, mode: "browsers", packages: patterns{"internal/proving/lab"}, tests: []string{
		"TestBrowsersCallThroughACliffAndAKilledRelay", "TestBrowsersResumeWhenTheirOnlyRelayRestarts", "TestBrowsersGoOnAtNewAddresses",
	}},
	{lane: pairs, mode: "browsers", packages: patterns{"internal/proving/networks"}},
	{lane: browsers, mode: "browsers", packages: patterns{"..."}},

	// These run one at a time and mostly wait. The package's other tests run a dozen clusters at once, under as much load as the cores can make.
	{lane: shared, mode: "long", packages: patterns{"internal/proving/reportlab"}, tests: []string{
		"TestReportsSurviveTheOldDiskTrap",
		"TestAFullLinkBetweenFarCoordinatorsDoesNotStopTheStore",
		"TestReportsSurviveEveryFaultAcrossAnOceanWhileTheyAreSealed",
		"TestPastItsLimitTheStoreShedsAndGoesOnAcknowledging",
		"TestNoCrashedStayIsForgottenThroughKillsCutsAndNewDisks",
	}},
	{lane: alone, mode: "long", packages: patterns{"internal/proving/reportlab"}},

	// These hold a cluster in one process to limits, and a stall of one second costs it an election.
	{lane: alone, mode: "race", packages: patterns{"internal/coordinator", "internal/coordinator/reports"}},
	{lane: store, packages: patterns{"internal/coordinator", "internal/coordinator/cell", "internal/coordinator/consensus", "internal/coordinator/reports"}},

	// A relay counts the time that it waits for a core against its health, which these hold to a limit.
	{lane: alone, packages: patterns{"internal/relay/server"}},

	// A flood costs a coordinator more memory on more cores.
	{lane: alone, packages: patterns{"internal/proving/security"}, tests: []string{"TestOneExpiredTokenCannotExhaustACoordinator"}},
	{lane: alone, packages: patterns{"internal/proving/security"}, tests: []string{"TestAnswersThatAreNeverReadCannotExhaustACoordinator"}, again: true},
	{lane: security, packages: patterns{"internal/proving/security"}},
}

// inStep are the simulations whose workers meet every simulated 5 ms, so that all wait for one that has no core.
var inStep = patterns{"internal/proving/fleet"}

// place returns the lane of a package, and the rules for those of its tests that have jobs of their own.
func place(rules []rule, mode, dir string, timed bool) (rest *lane, apart map[string]rule) {
	apart = map[string]rule{}
	for _, r := range rules {
		if !slices.Contains([]string{"", mode}, r.mode) || !r.packages.match(dir) {
			continue
		}
		if len(r.tests) == 0 {
			return r.lane, apart
		}
		for _, test := range r.tests {
			if apart[test].lane == nil {
				apart[test] = r
			}
		}
	}
	if timed {
		return shared, apart
	}
	return alone, apart
}
