package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/proving/lab/fabric"
	"github.com/harborline/harborline/internal/proving/lab/plumb"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/relaybench"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/sys/wait"
)

// linger is how long a run may go on after its duration, by the scenario format.
const linger = 30 * time.Second

// A lab is one run. Only its nodes' processes are watched from other goroutines.
type lab struct {
	Options
	scenario *scenario.Scenario
	fabric   *fabric.Fabric
	keys     *auth.Keys
	// disks holds the keys and every node's disk, until the run ends.
	disks string
	start time.Time
	log   *record.Log

	nodes        map[string]*node
	coordinators []*node
	relays       []*node
	parties      []*node // or a fleet's crowds
	lastHit      map[scenario.Target][]*node
	loads        []*relaybench.Background
	services     []func() // each stops a program of a router's
}

// Run plays a scenario and leaves its records in o.Out.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (err error) {
	if inBrowser := o.Peer != "" || len(o.Browsers) > 0; inBrowser && s.HasExtras() {
		return errors.New("only native parties play a scenario's tracks, limits and files")
	} else if inBrowser && s.HasAddressing() {
		return errors.New("only native parties play a scenario's family, dns and proxy")
	}
	l := &lab{Options: o, scenario: s, nodes: map[string]*node{}, lastHit: map[scenario.Target][]*node{}}
	if l.fabric, err = fabric.New(l.fabricConfig()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.close()) }()
	for _, step := range []func() error{l.prepareFolder, l.prepareBrowser, l.build, l.buildAddressing, l.describeNodes} {
		if err := step(); err != nil {
			return err
		}
	}
	if err := l.startCluster(ctx); err != nil {
		return err
	}
	if err := l.play(ctx); err != nil {
		return err
	}
	return cmp.Or(errors.Join(l.fabric.Err(), l.writeLinks(), l.writeListings(ctx), l.writeCalls(), l.writePeerRecords()), l.crashes())
}

func (l *lab) prepareFolder() (err error) {
	if l.Out, err = filepath.Abs(l.Out); err != nil {
		return err
	}
	// The disks are here and not in a temporary folder so that they are real
	// disks, and so that a lab that is killed leaves nothing anywhere else.
	l.disks = filepath.Join(l.Out, "lab-disks")
	err = errors.Join(record.Clear(l.Out), os.RemoveAll(l.disks), os.MkdirAll(filepath.Join(l.Out, "logs"), 0o755))
	if err != nil {
		return err
	}
	if err := auth.Generate(l.keysDir()); err != nil {
		return err
	}
	if l.keys, err = auth.Load(l.keysDir(), auth.Coordinator); err != nil {
		return err
	}
	l.log, err = record.Append(l.Out, record.RunFile)
	return err
}

func (l *lab) keysDir() string { return filepath.Join(l.disks, "keys") }

// A step is something to do at a time in the scenario.
type step struct {
	at time.Duration
	do func() error
}

// play runs the scenario, and then waits for the parties to have their reports acknowledged.
func (l *lab) play(ctx context.Context) error {
	// A collection stops the network until every thread has been scheduled, so make them rare.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(256 << 20))
	defer plumb.Hurry()()

	l.start = time.Now().Add(l.warmUp())
	l.fabric.Start(l.start)
	l.log.Write(record.TrueTime(l.start), record.Start{Peer: l.Peer, Encoder: cmp.Or(l.Encoder, strings.Join(l.Browsers, ","))})

	steps := slices.Concat(l.networkSteps(), l.partySteps(), l.eventSteps(ctx))
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, s := range append(steps, step{l.scenario.Duration, l.fabric.Err}) {
		if err := sleep(ctx, time.Until(l.start.Add(s.at))); err != nil {
			return err
		}
		if err := s.do(); err != nil {
			return err
		}
	}
	for l.now() < l.scenario.Duration+linger && slices.ContainsFunc(l.parties, (*node).running) {
		if err := sleep(ctx, poll); err != nil {
			return err
		}
	}
	return nil
}

// now is the time in the scenario.
func (l *lab) now() time.Duration { return time.Since(l.start) }

func (l *lab) crashes() (err error) {
	for _, n := range slices.Concat(l.coordinators, l.relays, l.parties) {
		if crash := n.crash(); crash != nil {
			err = errors.Join(err, fmt.Errorf("%w: %w", ErrCrash, crash))
		}
	}
	return err
}

// stallMs is half a freeze. A network that ran later than this may have caused one.
const stallMs = 100

// close ends every process and removes the network and the disks.
func (l *lab) close() error {
	for _, n := range l.nodes {
		n.kill()
	}
	for _, load := range l.loads {
		load.Close()
	}
	for _, stop := range l.services {
		stop()
	}
	late := l.fabric.Close()
	if p := late.Packets; p.WorstMs > stallMs || p.Over5ms > p.Count/100 {
		fmt.Fprintf(l.Progress, "This machine was busy, so the network was worse than the scenario: %d of %d steps ran over 5 ms late, the worst by %.0f ms.\n",
			p.Over5ms, p.Count, p.WorstMs)
	}
	timing, err := json.Marshal(late)
	if l.log != nil {
		err = errors.Join(err, l.log.Close(), os.WriteFile(filepath.Join(l.Out, "timing.json"), append(timing, '\n'), 0o644))
	}
	return errors.Join(err, os.RemoveAll(l.disks))
}

// poll is how often the lab looks for something that it waits for.
const poll = 50 * time.Millisecond

var errInterrupted = errors.New("interrupted; the records are incomplete")

func sleep(ctx context.Context, d time.Duration) error {
	if !wait.For(ctx, d) {
		return errInterrupted
	}
	return nil
}
