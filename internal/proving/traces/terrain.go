package traces

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// A Terrain is a family of radio links, whose numbers were set so that it has the Facts of public recordings of that family.
// Unlike a Style, its links differ from each other, sink into most of their outages, and fall further than they rise.
// See journal/terrains.md.
type Terrain struct {
	kbps float64
	// The signal is the sum of these, and the rate follows it as a radio's does: see carried.
	slow, fade, flutter drift
	// shifts is how many times a minute the slow part starts afresh, as in a new cell.
	shifts float64
	// shadows is how many times a minute it sinks deep for a while, as behind a hill.
	shadows float64
	// ceiling, unless it is 0, is the signal past which the rate does not rise.
	ceiling float64
	// outages is how many times a minute it stops with no warning, for a median of outageFor seconds.
	outages, outageFor float64
	// packets says that it serves whole packets, so that a slow link is often idle for a step.
	packets bool
	// holds are the times for which a rate may hold. Each link has one of them.
	holds []time.Duration
	// bursts is how many times a minute it loses much for a moment.
	bursts float64
	// orbits says that it is handed from one satellite to the next, which changes its rate and its length.
	orbits bool
}

const ms = time.Millisecond

// Terrains are known by name.
var Terrains = map[string]Terrain{
	"old-cell": {kbps: 800, slow: wander(0.3, 8), fade: wander(0.18, 0.4), flutter: wander(0.5, 0.04),
		shifts: 1, outages: 5, outageFor: 0.5, packets: true, holds: []time.Duration{step}},
	"commute": {kbps: 1100, slow: wander(0.3, 8), fade: wander(0.24, 0.6), flutter: wander(0.1, 0.1),
		shifts: 1, shadows: 1.2, outages: 0.3, outageFor: 3, holds: []time.Duration{step, time.Second, time.Second}},
	"crowded-cell": {kbps: 2800, slow: wander(0.3, 8), fade: wander(0.28, 0.3), flutter: wander(0.36, 0.06),
		shifts: 1, shadows: 1, outages: 1, outageFor: 0.8, holds: []time.Duration{step}},
	"city": {kbps: 2200, slow: wander(0.25, 8), fade: wander(0.09, 0.7), flutter: wander(0.1, 0.08), ceiling: 0.15,
		shifts: 0.5, shadows: 0.3, outages: 0.05, outageFor: 0.4, holds: []time.Duration{100 * ms}},
	"highway": {kbps: 2100, slow: wander(0.42, 7), fade: wander(0.3, 0.6), flutter: wander(0.2, 0.15),
		shifts: 2, shadows: 2.5, outages: 1, outageFor: 0.7, holds: []time.Duration{step, 500 * ms, 500 * ms, 500 * ms, time.Second, time.Second}},
	"busy-wifi": {kbps: 2700, slow: wander(0.2, 6), fade: wander(0.24, 0.4), flutter: wander(0.2, 0.1), ceiling: 0.45,
		shifts: 0.5, shadows: 1, outages: 1, outageFor: 0.6, holds: []time.Duration{step, 200 * ms, 200 * ms}},
	"walk": {kbps: 3200, slow: wander(0.7, 14), fade: wander(0.1, 1), flutter: wander(0.05, 0.1), ceiling: 0.4,
		shifts: 0.2, shadows: 0.7, outages: 0.2, outageFor: 4, holds: []time.Duration{step, time.Second, time.Second}},
	"low-orbit": {kbps: 3400, slow: wander(0.26, 20), fade: wander(0.16, 0.5), flutter: wander(0.13, 0.08),
		outages: 1.2, outageFor: 0.2, holds: []time.Duration{100 * ms, 500 * ms, time.Second}, bursts: 3, orbits: true},
	"lossy": {kbps: 2100, slow: wander(0.13, 8), fade: wander(0.11, 0.4), flutter: wander(0.15, 0.04),
		shifts: 1, outages: 1.5, outageFor: 0.15, holds: []time.Duration{step}, bursts: 25},
}

func wander(deviation, seconds float64) drift { return drift{deviation: deviation, seconds: seconds} }

// carried is the rate at a signal, as a multiple of the usual one. It is about e^signal near 0, and ends in an outage at -1/bend.
func carried(signal float64) float64 {
	const bend = 0.45
	return math.Pow(max(1+bend*signal, 0), 1/bend)
}

// Generate returns one link of the family, which depends only on the arguments.
func (t Terrain) Generate(seed uint64, length time.Duration) *scenario.Trace {
	// Links differ by these deviations of the logs of their rates, of the sizes of their swings, and of their outages' lengths.
	const rateSpread, swingSpread, outageSpread = 0.4, 0.3, 0.9
	random := rand.New(rand.NewPCG(seed, uint64(t.kbps)))
	about := func(median, spread float64) float64 { return median * math.Exp(spread*random.NormFloat64()) }
	happens := func(perMinute float64) bool { return random.Float64() < perMinute*step.Minutes() }
	for _, d := range []*drift{&t.slow, &t.fade, &t.flutter} {
		d.deviation, d.seconds = about(d.deviation, swingSpread), about(d.seconds, swingSpread)
		d.restart(random)
	}
	kbps, hold, sky := about(t.kbps, rateSpread), t.holds[random.IntN(len(t.holds))], newSky(random)
	var trace scenario.Trace
	var darkUntil time.Duration
	var credit float64
	var behind shadow
	for at := time.Duration(0); at < max(length, step); at += step {
		row := scenario.Row{At: at, Conditions: scenario.Conditions{Delay: 25 * ms}}
		if happens(t.bursts) {
			row.LossPct = math.Round(min(about(15, 0.8), 100))
		}
		if happens(t.shifts) || t.orbits && sky.pass(random, &row) {
			t.slow.restart(random)
		}
		if happens(t.outages) {
			darkUntil = at + seconds(about(t.outageFor, outageSpread))
		}
		if happens(t.shadows) {
			behind = shadow{depth: 0.9 + 1.9*random.Float64(), edge: about(0.35, 0.8), until: at + seconds(about(1.3, 0.9)), sunk: behind.sunk}
		}
		signal := t.slow.next(random) + t.fade.next(random) - behind.next(at)
		if t.ceiling > 0 {
			signal = min(signal, t.ceiling)
		}
		if row.Kbps = kbps * carried(signal) * carried(t.flutter.next(random)); at < darkUntil {
			row.Kbps = 0
		}
		if t.packets {
			const packetKbps = 1500 * 8 / 50 // one in each step
			credit += row.Kbps
			row.Kbps = packetKbps * math.Floor(credit/packetKbps)
			credit -= row.Kbps
		}
		trace.Rows = append(trace.Rows, row)
	}
	holdRates(trace.Rows, int(hold/step))
	return ended(&trace, trace.Length()+step)
}

// holdRates gives each run of so many rows its mean rate.
func holdRates(rows []scenario.Row, steps int) {
	for ; len(rows) > 0; rows = rows[min(steps, len(rows)):] {
		run, sum := rows[:min(steps, len(rows))], 0.0
		for _, row := range run {
			sum += row.Kbps
		}
		for i := range run {
			run[i].Kbps = math.Round(sum / float64(len(run)))
		}
	}
}

func (d *drift) restart(random *rand.Rand) { d.value = d.deviation * random.NormFloat64() }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// A shadow takes the signal down toward its depth until a time, and then lets it back. Each takes about edge seconds.
type shadow struct {
	depth, edge, sunk float64
	until             time.Duration
}

func (s *shadow) next(at time.Duration) float64 {
	if at >= s.until {
		s.depth = 0
	}
	s.sunk += (s.depth - s.sunk) * step.Seconds() / (step.Seconds() + s.edge)
	return s.sunk
}

// A sky is the satellites that a dish is handed between.
type sky struct {
	next     time.Duration
	lengthMs float64
}

const orbitEvery = 15 * time.Second

func newSky(random *rand.Rand) *sky {
	return &sky{next: time.Duration(random.Int64N(int64(orbitEvery))), lengthMs: satelliteMs(random)}
}

func satelliteMs(random *rand.Rand) float64 { return 45 + 70*random.Float64() }

// pass gives a row its delay, and reports whether a handover falls in it. That holds packets up, and loses some.
func (s *sky) pass(random *rand.Rand, row *scenario.Row) (handover bool) {
	const jitterMs, heldMs, lostPct = 8, 120, 50
	extraMs := jitterMs * random.ExpFloat64()
	if handover = row.At >= s.next; handover {
		s.next, s.lengthMs = s.next+orbitEvery, satelliteMs(random)
		extraMs, row.LossPct = heldMs*random.Float64(), math.Round(lostPct*random.Float64())
	}
	row.Delay = time.Duration(s.lengthMs+extraMs) * ms
	return handover
}
