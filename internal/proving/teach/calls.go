package teach

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/traces"
)

// call draws the nth call. It is one of the population, on terrains or recordings. Every other one has plain encoders.
func (c Course) call(n int) *scenario.Scenario {
	const draws = 4
	seed := c.Seed + draws*uint64(n)
	dice := rand.New(rand.NewPCG(seed, 0))
	var s *scenario.Scenario
	for i := range uint64(draws) {
		if s = (invent.Population{}).Call(seed + i); dice.Float64() < instructive(s) {
			break
		}
	}
	encoder := scenario.Encoder{}
	if n%2 == 1 {
		encoder = scenario.Encoder{KeyFramesOnly: true, Lag: lags[dice.IntN(len(lags))] * time.Millisecond}
	}
	for i := range s.Parties {
		s.Parties[i].Encoder = encoder
		for j := range s.Parties[i].Networks {
			switch n := &s.Parties[i].Networks[j]; {
			case n.Up.Trace == nil || n.Up.Trace.Length() > 2*s.Duration: // a cliff's trace outlasts the call, and is no model of a radio
			case len(c.Recordings) > 0:
				record(n, c.Recordings, dice)
			default:
				radios[n.Name].lay(n, s.Duration, dice)
			}
		}
	}
	return s
}

// lags are those of the plain encoders, in milliseconds.
var lags = [...]time.Duration{0, 30, 60, 67, 67, 67, 67, 67, 67, 130}

// instructive is the chance of keeping a call. A group takes three times as long and teaches no more, and a steady link teaches little.
func instructive(s *scenario.Scenario) float64 {
	switch first := s.Parties[0].Networks[0]; {
	case first.Up.UDPBlocked() && len(s.Parties[0].Networks) == 1, first.Name == "geo":
		return 0 // the net has no say
	case len(s.Parties) > 2:
		return 0.3
	case first.Up.Trace == nil && first.Down.Trace == nil:
		return 0.4
	}
	return 1
}

// record gives a network a random part of a recording in each direction: in a third of them, the same.
func record(n *scenario.Network, recordings []*scenario.Trace, dice *rand.Rand) {
	for _, l := range []*scenario.Link{&n.Up, &n.Down} {
		l.Trace = recordings[dice.IntN(len(recordings))]
		l.From = time.Duration(dice.Int64N(int64(l.Trace.Length())))
	}
	if dice.IntN(3) == 0 {
		n.Down.Trace, n.Down.From = n.Up.Trace, n.Up.From
	}
}

// A radio is the terrains that one kind of the population's networks may be in.
type radio struct {
	up, down []string
	// Each direction's rates are multiplied by its scale. Together is the chance that both fade as one.
	upScale, downScale, together float64
}

var radios = map[string]radio{
	"4g":        {[]string{"highway", "highway", "highway", "highway", "highway", "city", "city", "crowded-cell"}, []string{"crowded-cell", "crowded-cell", "highway"}, 1, 1.2, 0.3},
	"3g":        {[]string{"old-cell"}, []string{"commute", "commute", "old-cell"}, 1, 1.2, 0.3},
	"ruralcell": {[]string{"highway"}, []string{"highway"}, 0.5, 1, 0.3},
	"hotel":     {[]string{"busy-wifi", "busy-wifi", "walk"}, []string{"busy-wifi", "busy-wifi", "walk"}, 1, 1, 0.7},
	"starlink":  {[]string{"low-orbit", "highway"}, []string{"low-orbit", "highway"}, 1, 3, 0.3},
	"lossy":     {[]string{"low-orbit", "lossy"}, []string{"low-orbit", "lossy"}, 1, 2, 0.3},
}

// lay gives a network its traces. They are scaled, so that no level can be learnt by heart.
func (r radio) lay(n *scenario.Network, lasts time.Duration, dice *rand.Rand) {
	const leastScale, mostScale = 0.6, 2.2
	scale := leastScale * math.Pow(mostScale/leastScale, dice.Float64())
	generate := func(terrain string, seed uint64, scale float64) *scenario.Trace {
		trace := traces.Terrains[terrain].Generate(seed, lasts)
		for i := range trace.Rows {
			trace.Rows[i].Kbps = math.Round(trace.Rows[i].Kbps * scale)
		}
		return trace
	}
	terrain, seed := r.up[dice.IntN(len(r.up))], dice.Uint64()
	n.Up.Trace = generate(terrain, seed, scale*r.upScale)
	if dice.Float64() >= r.together {
		terrain, seed = r.down[dice.IntN(len(r.down))], dice.Uint64()
	}
	n.Down.Trace = generate(terrain, seed, scale*r.downScale)
}
