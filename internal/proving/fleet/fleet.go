// Package fleet runs a fleet scenario in virtual time. Relays, registrars, the table
// and every party's router are the product's own, and trade real signed packets.
// Modelled are the network, the machines' queues, HTTPS and the report store.
//
// The same seed gives the same records, on any number of cores.
package fleet

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const (
	// start is the scenario's 0 s. Before it the machines boot, the calls that are up at 0 s dial over a ramp, and they settle.
	start  = 1_800_000_000 * time.Second
	boot   = time.Second
	ramp   = 8 * time.Second
	settle = 4 * time.Second
	// thinRamp is as long as real coordinators take to set up a full fleet. A thin call's news of the relays is that old.
	thinRamp = 180 * time.Second
	// linger is how long after its duration a run waits for reports.
	linger = 30 * time.Second
	// glance is how often the world stops to look at its relays.
	glance = 200 * time.Millisecond

	// A shard has about shardWeight light calls, of which a whole call is worth wholeWeight.
	shardWeight = 2000
	wholeWeight = 500
	maxShards   = 64
)

// Options are the choices that a scenario leaves open.
// Its switches gain a call nothing, and are off so that a run plays the real fleet. The flags of sim say when to use Thin, Sham and the
// controls. Tests set NoStalls where chance alarms would hide what they count, and Unseen for journal/bugs/relay-blind-to-its-firewall.md. No
// gain was measured for those two.
type Options struct {
	// Scale is what the scenario was scaled by. The coordinators' machines shrink with it.
	Scale float64
	// Whole is how many calls are whole endpoints.
	Whole int
	// WholeIn, if set, leaves only those of them whole that are in this region.
	WholeIn string
	// Thin plays the other calls as `harborline load` does.
	Thin bool
	// Distances, if set, is the coordinators' table in place of one that matches the scenario.
	Distances table.Distances
	// Sham scores the calls on a relay as hit by its faults, and never applies them: the control for late failovers.
	Sham bool
	// NoStalls spares light calls their false alarms.
	NoStalls bool
	// StallLinks, if set, is for how long a third of all access links carry nothing, from StallAt.
	StallLinks time.Duration
	// RelayPackets, if set, is how many packets of any kind a relay's machine can take in a second.
	RelayPackets float64
	// Unseen has that limit lie before the machine, as a firewall's would, so that the relay does not learn of its losses.
	Unseen bool
	// AllowanceKbps, if set, is what a cloud lets each relay send. It drops the rest, and does not say so.
	AllowanceKbps float64
	// Features are offered by every relay and party, as are feature.Ceilings and SoundMark if the scenario has relays that may be squeezed.
	Features feature.Set
	// Follow names the calls whose stories are written to Story.
	Follow []string
	Story  io.Writer
	// Reactive and LeastLoaded swap in the controls for the forecast and for the choice of relay.
	Reactive, LeastLoaded bool
}

func (o Options) ramp() time.Duration {
	if o.Thin {
		return thinRamp
	}
	return ramp
}

// origin is when the machines start.
func (o Options) origin() time.Duration { return start - settle - o.ramp() - boot }

// Rates are the control messages that the whole fleet's relays handle in a second.
// Those that parties send are counted on the whole calls, and scaled up to all.
type Rates struct {
	Table, Probes, Pings, Joins float64
	// Hellos are those of all calls, to all coordinators.
	Hellos float64
	// Storm is what a light call that was hit sent to relays, in each of the first seconds after.
	Storm   Storm
	Pulse   Pulse
	Squeeze Squeeze
}

type accessSpec struct {
	up, down   link.Spec
	udpBlocked bool
}

// A world is a run. Islands read it freely, and change only their own calls' slots in it.
type world struct {
	Options
	scenario *scenario.Scenario
	sea      sea
	records  record.Memory

	relays       []*relayNode
	coordinators []*coordinatorNode
	store        *store
	shards       []*shard
	// deposed is the coordinator last hit as the leader, or -1.
	deposed int

	distances table.Distances
	oneWay    [][]time.Duration // between regions
	access    []accessSpec
	stale     []link.Stale
	// usual is how many calls each relay of a region holds at 0 s.
	usual map[string]int

	// shared is the least-loaded control's table.
	shared   map[string]table.Load
	sharedAt time.Duration

	pulse Pulse
	// squeezes is set if any relay may be squeezed.
	squeezes bool
	squeeze  Squeeze

	// By the call's index.
	handsets [][]handset
	calls    []*crowd.Call
	lines    []*record.Call
}

// Run plays a fleet scenario that has already been scaled and seeded.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (record.Run, Rates, error) {
	bookings := crowd.Schedule(s, crowd.Draw{Ramp: o.ramp(), Settle: settle, Whole: o.Whole, WholeIn: o.WholeIn})
	if len(bookings) > maxIndex {
		return nil, Rates{}, fmt.Errorf("%d calls are more than the simulator has addresses for: lower --scale", len(bookings))
	}
	w := newWorld(s, o, bookings)
	w.records.Log(record.RunFile).Write(start, record.Start{})
	for _, c := range w.cues() {
		w.runTo(ctx, c.at)
		c.do()
	}
	w.runTo(ctx, start+s.Duration)
	for w.busy() && w.sea.now < start+s.Duration+linger && ctx.Err() == nil {
		w.runTo(ctx, w.sea.now+glance)
	}
	if err := ctx.Err(); err != nil {
		return nil, Rates{}, err
	}
	return w.finish(), w.rates(bookings), nil
}

func newWorld(s *scenario.Scenario, o Options, bookings []crowd.Booking) *world {
	w := &world{
		Options: o, scenario: s, sea: sea{seed: s.Seed, now: o.origin()}, deposed: -1,
		handsets: make([][]handset, len(bookings)), calls: make([]*crowd.Call, len(bookings)), lines: make([]*record.Call, len(bookings)),
	}
	w.survey()
	// The coordinators' steps are the longest, so they are begun first.
	for i := range s.Coordinators {
		c := &coordinatorNode{island: w.sea.add(), world: w, index: i, addr: addrOf(coordinatorNet, i, basePort), held: map[seatOf]*heldHello{}}
		c.start()
		w.coordinators = append(w.coordinators, c)
	}
	for range min((len(bookings)+o.Whole*wholeWeight)/shardWeight+1, maxShards) {
		w.addShard()
	}
	w.store = &store{island: w.sea.add(), coordinators: w.coordinators, scale: o.Scale, stored: map[string]bool{}}
	for _, spec := range s.AllRelays() {
		w.addRelay(spec)
	}
	w.sea.launch()
	var whole, light int
	for i := range bookings {
		turn := &light
		if bookings[i].Whole {
			turn = &whole
		}
		w.shards[*turn%len(w.shards)].book(&bookings[i])
		*turn++
	}
	return w
}

// survey works out what the islands need to know of the scenario.
func (w *world) survey() {
	f, shares := w.scenario.Fleet, 0.0
	w.distances, w.usual = crowd.Distances(f), map[string]int{}
	if w.Distances != nil {
		w.distances = w.Distances
	}
	for _, from := range f.Regions {
		var row []time.Duration
		for _, to := range f.Regions {
			row = append(row, f.RTT(from.Name, to.Name)/2)
		}
		w.oneWay, shares = append(w.oneWay, row), shares+from.Share
	}
	for _, r := range f.Regions {
		w.usual[r.Name] = min(int(float64(f.Calls)*r.Share/shares)/max(r.Relays, 1), r.Capacity)
		if r.Squeezed > r.Capacity {
			w.squeezes, w.Features = true, w.Features|feature.Ceilings|feature.SoundMark
		}
	}
	for _, a := range f.Access {
		w.access = append(w.access, accessSpec{link.SpecOf(a.Up), link.SpecOf(a.Down), a.Up.UDPBlocked() || a.Down.UDPBlocked()})
	}
	if len(w.access) == 0 {
		clean := link.SpecOf(scenario.Clean())
		w.access = []accessSpec{{up: clean, down: clean}}
	}
	for _, d := range w.scenario.FeedbackDelay {
		w.stale = append(w.stale, link.Stale{From: start + d.During[0], To: start + d.During[1], Min: d.Min, Max: d.Max})
	}
}

func (w *world) addShard() {
	s := &shard{island: w.sea.add(), world: w, counts: traffic{from: start, to: start + w.scenario.Duration}}
	s.stage = crowd.Stage{
		Scenario: w.scenario, Start: start, World: s, Timeline: &s.Timeline,
		Media: crowd.Fluid, Reactive: w.Reactive, NoStalls: w.NoStalls, LinksBegan: w.origin(), Features: w.Features,
	}
	if w.Thin {
		s.stage.Media, s.stage.Slack = crowd.Thin, step
	}
	if w.Follow != nil {
		s.stage.Follow = &crowd.Follower{Calls: w.Follow, To: w.Story, Name: w.nameOf}
	}
	if w.LeastLoaded {
		s.stage.Rank = w.rankLeastLoaded
	}
	for _, c := range w.coordinators {
		s.stage.Mirrors = append(s.stage.Mirrors, c.addr)
	}
	w.shards = append(w.shards, s)
}

func (w *world) addRelay(spec scenario.Relay) {
	n := &relayNode{
		island: w.sea.add(), world: w, spec: spec, region: crowd.RegionIndex(w.scenario.Fleet, spec.Region),
		addr: addrOf(relayNet, len(w.relays), basePort), log: w.records.Log(record.RelayFile(spec.ID)),
		counts: traffic{from: start, to: start + w.scenario.Duration}, knocks: rand.New(rand.NewPCG(uint64(len(w.relays)), w.scenario.Seed)),
	}
	n.start()
	w.relays = append(w.relays, n)
}

func (w *world) runTo(ctx context.Context, until time.Duration) {
	for w.sea.now < until && ctx.Err() == nil {
		w.sea.run(min(w.sea.now+glance, until))
		w.weighMedia()
		w.alertSwamped()
		w.shareTable()
		w.takePulse()
	}
}

func (w *world) busy() bool {
	for _, s := range w.shards {
		if s.open > 0 {
			return true
		}
	}
	return false
}

func (w *world) finish() record.Run {
	log := w.records.Log(record.CallsFile)
	for i, line := range w.lines {
		if c := w.calls[i]; c != nil {
			line = c.Line()
			w.lines[i] = line
		}
		if line != nil {
			log.Write(w.sea.now, *line)
		}
	}
	w.store.list(w.records.Log(record.StoreFile))
	return w.records.Run()
}

func (w *world) rates(bookings []crowd.Booking) Rates {
	var all, whole float64 // party-seconds
	for _, b := range bookings {
		seconds := float64(len(b.Callers)) * (b.End - max(b.Dial, 0)).Seconds()
		if all += seconds; b.Whole {
			whole += seconds
		}
	}
	var total [messageKinds]float64
	add := func(t traffic, times float64) {
		for kind, count := range t.counts {
			total[kind] += times * float64(count) / w.scenario.Duration.Seconds()
		}
	}
	for _, n := range w.relays {
		add(n.counts, 1)
	}
	hellos := 0.0
	for _, s := range w.shards {
		add(s.counts, all/max(whole, 1))
		hellos += float64(s.hellos) / w.scenario.Duration.Seconds()
	}
	return Rates{Hellos: hellos, Table: total[tableMessages], Probes: total[probes], Pings: total[pings], Joins: total[joins], Storm: w.storm(), Pulse: w.pulse, Squeeze: w.squeeze}
}
