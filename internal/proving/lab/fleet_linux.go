package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/lab/fabric"
	"github.com/harborline/harborline/internal/proving/load"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const (
	// ramp is how long the calls that are up at 0 s take to dial.
	ramp = 10 * time.Second
	// wholeCalls carry real media among the thin ones. Each costs about as much as a hundred of those.
	wholeCalls = 6
	// fleetGrain is small beside any round trip between regions.
	fleetGrain = 2 * time.Millisecond
	// crowdCalls send about 30,000 packets a second when they all fail over, which one thread can carry.
	crowdCalls = 250
	// mostCrowds in one region are more than any one machine has cores for.
	mostCrowds = 16
)

// A crowd is a process of `harborline load`, that plays one part of a region's
// calls. It has that region's round trips, and no access links.
type crowd struct {
	region      string
	part, parts int
}

func (c crowd) id() string { return fmt.Sprintf("load:%s-%d", c.region, c.part) }

func crowds(f *scenario.Fleet) (all []crowd) {
	var shares float64
	for _, r := range f.Regions {
		shares += r.Share
	}
	for _, r := range f.Regions {
		parts := min(1+int(float64(f.Calls)*r.Share/shares)/crowdCalls, mostCrowds)
		for part := range parts {
			all = append(all, crowd{r.Name, part, parts})
		}
	}
	return all
}

// fleetThreads leaves most of the machine to the nodes.
func fleetThreads() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// fleetDelay puts half of two regions' round trip between their nodes. Coordinators are in none.
func fleetDelay(s *scenario.Scenario) func(from, to *fabric.Node) time.Duration {
	regionOf := map[string]string{}
	for _, r := range s.AllRelays() {
		regionOf[r.ID] = r.Region
	}
	for _, c := range crowds(s.Fleet) {
		regionOf[c.id()] = c.region
	}
	return func(from, to *fabric.Node) time.Duration { return s.Fleet.RTT(regionOf[from.ID], regionOf[to.ID]) / 2 }
}

func (l *lab) buildCrowds() error {
	// A hundred processes that each look for work on every core would leave none for the work.
	for _, n := range l.relays {
		n.cores = 1
	}
	for _, c := range crowds(l.scenario.Fleet) {
		n, err := l.add(&l.parties, l.fabric.AddCrowd, c.id())
		if err != nil {
			return err
		}
		n.cores, n.mayGiveUp, n.args = 4, true, func() []string {
			return []string{"load", l.Path, "--url", l.url(), "--keys", l.keysDir(), "--out", l.Out,
				"--region", c.region, fmt.Sprintf("--part=%d/%d", c.part, c.parts), flag("whole", wholeCalls),
				flag("start-us", l.start.UnixMicro()), flag("ramp", ramp), "--full-pace",
				flag("scale", l.Scale), flag("seed", l.scenario.Seed), flag("controller", l.Controller)}
		}
	}
	return nil
}

// warmUp is how long before 0 s the parties' processes start. A fleet's calls dial in that time.
func (l *lab) warmUp() time.Duration {
	if l.scenario.Fleet != nil {
		return ramp + load.Settle + 2*time.Second
	}
	if l.usesBrowser() {
		return browser.WarmUp
	}
	return time.Second
}

// distancesFlag tells the coordinators a fleet's round trips, as its operator would.
func (l *lab) distancesFlag() ([]string, error) {
	if l.scenario.Fleet == nil {
		return nil, nil
	}
	path := filepath.Join(l.disks, "distances.json")
	text, err := json.Marshal(l.scenario.Fleet.RTTMs)
	return []string{"--distances", path}, errors.Join(err, os.WriteFile(path, text, 0o644))
}

// writeCalls joins what the crowds recorded.
func (l *lab) writeCalls() error {
	if l.scenario.Fleet == nil {
		return nil
	}
	var all []byte
	for _, c := range crowds(l.scenario.Fleet) {
		part := l.recordPath(fmt.Sprintf("%s-%s-%d", record.CallsFile, c.region, c.part))
		text, err := os.ReadFile(part)
		if err = errors.Join(err, os.Remove(part)); err != nil {
			return err
		}
		all = append(all, text...)
	}
	return os.WriteFile(l.recordPath(record.CallsFile), all, 0o644)
}
