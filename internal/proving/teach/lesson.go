package teach

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/hindsight"
	"github.com/harborline/harborline/internal/endpoint/send"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

// A lesson is one frame's correction, and the slope of its cost in bad seconds.
type lesson struct {
	features  hindsight.Features
	encoder   hindsight.Encoder
	by, slope float32
}

// play simulates a call with a net, and returns its lessons and its avoidable bad seconds.
// Nearly all are from the streams that were worst, since a call scores as those.
func play(s *scenario.Scenario, net *hindsight.Net, jitter time.Duration) (lessons []lesson, badPct float64, _ error) {
	const thinned = 2                    // neighbouring frames teach much the same
	const worstBy, leastShare = 4.0, 0.3 // a stream that is worstBy points better has 1/e of the weight
	var w *sim.World
	ticks, choices := int(s.Duration.Seconds()*media.VideoRate), map[[2]string][]hindsight.Choice{}
	watch := func(from, to string, c *hindsight.Choice) {
		stream := [...]string{from, to}
		if choices[stream] == nil {
			choices[stream] = make([]hindsight.Choice, ticks)
		}
		if k := int(math.Round(w.Now().Seconds() / tick)); k < ticks {
			choices[stream][k] = *c
		}
	}
	w, err := sim.New(s, sim.Options{Jitter: jitter, Controller: send.Controller{Net: net, Watch: watch}})
	if err != nil {
		return nil, 0, err
	}
	loads, arrivals := w.Loads(), map[[2]string][]arrival{}
	w.OnRead = func(to string, f frame.Played) {
		stream := [...]string{f.From, to}
		if arrivals[stream] == nil {
			arrivals[stream] = make([]arrival, ticks)
		}
		if f.Kind == event.Video && int(f.Number) < ticks {
			arrivals[stream][f.Number] = arrival{(f.Age - f.Waited).Seconds(), f.Age.Seconds()}
		}
	}
	streams, err := check.Details(s, w.Finish())
	if err != nil {
		return nil, 0, err
	}
	var pipes []labelled
	for _, l := range loads {
		pipes = append(pipes, labelled{l, newPipe(l)})
	}
	weight := func(d check.Detail) float64 { return math.Exp((d.AvoidablePct - badPct) / worstBy) }
	for _, d := range streams {
		badPct = max(badPct, d.AvoidablePct)
	}
	weights := 0.0
	for _, d := range streams {
		weights += weight(d)
	}
	dice := rand.New(rand.NewPCG(s.Seed, 1))
	for _, d := range streams {
		stream := [...]string{d.From, d.To}
		chosen := choices[stream]
		if chosen == nil || arrivals[stream] == nil {
			continue
		}
		r, share := newReplay(d, chosen, arrivals[stream], pipes), leastShare/float64(len(streams))+weight(d)/weights
		for k := range ticks - window {
			if c := &chosen[k]; c.Free && dice.Float64() < share/thinned {
				lessons = append(lessons, lesson{c.Features, c.Encoder(), float32(c.By), float32(r.slope(k))})
			}
		}
	}
	return lessons, badPct, nil
}

// An arrival is how old a receiver took a frame to be when it was whole, and when it was read. Both are 0 if it never was.
type arrival struct{ whole, read float64 }

// A labelled pipe knows whose link it is.
type labelled struct {
	*sim.Load
	*pipe
}

// carrier returns one of a party's links in one direction: that of the network, or else the busiest about tick k.
func carrier(pipes []labelled, party, network string, up bool, k int) *pipe {
	fit := func(p labelled) float64 {
		switch {
		case p.Party != party || p.Up != up:
			return -1
		case p.Network == network:
			return math.Inf(1)
		}
		return p.busy(k)
	}
	return slices.MaxFunc(pipes, func(a, b labelled) int { return cmp.Compare(fit(a), fit(b)) }).pipe
}

func newReplay(d check.Detail, choices []hindsight.Choice, arrivals []arrival, pipes []labelled) *replay {
	const toRelay, surelyInTime, playsAfter = 0.02, 0.36, 200 * time.Millisecond
	// A stall is a freeze once it has outlasted the last picture, which a receiver holds back for about stretch.
	const stretch, freeze = 0.08, 0.2
	n := len(choices)
	r := &replay{
		choices: choices, up: make([]*pipe, n), down: make([]*pipe, n), enters: make([]int, n),
		age: make([]float64, n), kbps: make([]float64, n), survives: make([]float64, n), needed: make([]float64, n),
	}
	r.besides, r.frozenAt = make([]float64, n), make([]float64, n)
	playsAt := 0.0
	for k, c := range choices {
		up, down := carrier(pipes, d.From, c.Network, true, k), carrier(pipes, d.To, "", false, k)
		r.up[k], r.down[k], r.kbps[k] = up, down, c.Kbps
		r.enters[k] = min(k+int((up.delay[k]+toRelay+up.takes(k, up.held[k])/2)/tick), len(down.held)-1)
		a := arrivals[k]
		if r.age[k] = r.ageAt(k, 0, 0); a.whole > 0 {
			r.besides[k], r.age[k] = a.whole-r.age[k], a.whole
		}
		if a.whole > 0 || c.Kbps == 0 || r.age[k] > surelyInTime {
			r.survives[k] = 1
		}
		r.frozenAt[k] = min(max(playsAt, r.age[max(k-1, 0)])+stretch, deadline) + freeze - tick
		if a.whole > 0 && a.read <= deadline {
			playsAt = a.read
		}
		r.needed[k] = d.Needs(media.VideoTick(uint32(k)) + playsAfter)
	}
	return r
}
