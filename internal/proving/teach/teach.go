// Package teach trains the sender's learned correction (endpoint/hindsight).
//
// Each round simulates calls with the last net. Each call is then replayed through its true links, as fluid queues, with one frame
// made larger and smaller. That gives every frame its own slope of bad seconds, and the net is moved a step down those.
// The same course always gives the same weights. See journal/learned-correction.md.
package teach

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/internal/endpoint/hindsight"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

// A Course is so many Rounds of so many Calls each, drawn from Seed on, of which Workers are simulated at once.
type Course struct {
	Rounds, Calls, Workers int
	Seed                   uint64
	// PlainEncoder is as in the population.
	PlainEncoder bool
	// Recordings, if there are any, take the place of the generated traces.
	Recordings []*scenario.Trace
	// Progress, if set, is told how each round's calls fared, and how many lessons they gave.
	Progress func(round int, badPct float64, lessons int)
}

// averaged is how many of the last rounds' nets are averaged, which evens out the luck of each one's calls.
const averaged = 4

// Teach returns a new net.
func (c Course) Teach(ctx context.Context) (*hindsight.Net, error) {
	if min(c.Rounds, c.Calls, c.Workers) < 1 {
		return nil, errors.New("a course needs at least one round, one call and one worker")
	}
	n, mean, dice := &hindsight.Net{Plain: c.PlainEncoder}, &hindsight.Net{Plain: c.PlainEncoder}, rand.New(rand.NewPCG(c.Seed, 0))
	for round := range c.Rounds {
		lessons, badPct, err := c.play(ctx, n, round)
		if err != nil {
			return nil, err
		}
		if round == 0 {
			n = newNet(lessons, dice)
			n.Plain, mean.Mean, mean.Scale = c.PlainEncoder, n.Mean, n.Scale
		}
		if fit(n, lessons, dice); round >= c.Rounds-averaged {
			add(mean, n, 1/float32(min(averaged, c.Rounds)))
		}
		if c.Progress != nil {
			c.Progress(round+1, badPct, len(lessons))
		}
	}
	return mean, nil
}

// play returns the lessons of one round's calls, and their mean bad seconds.
func (c Course) play(ctx context.Context, n *hindsight.Net, round int) (_ []lesson, badPct float64, _ error) {
	jitters := [...]time.Duration{sim.UsualJitter, 0, sim.UsualJitter, sim.UsualJitter / 2, sim.UsualJitter}
	lessons, scores := make([][]lesson, c.Calls), make([]float64, c.Calls)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.Workers)
	for i := range c.Calls {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				lessons[i], scores[i], err = play(c.call(round*c.Calls+i), n, jitters[i%len(jitters)])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, 0, err
	}
	for _, score := range scores {
		badPct += score / float64(c.Calls)
	}
	all := slices.Concat(lessons...)
	if len(all) == 0 {
		return nil, 0, errors.New("nothing to learn from: on these links the net never had a say")
	}
	return all, badPct, nil
}

// call draws the nth call. It is one of the population, though less often a group, which takes three times as long and teaches no more.
func (c Course) call(n int) *scenario.Scenario {
	seed := c.Seed + 2*uint64(n)
	s, dice := invent.Population{PlainEncoder: c.PlainEncoder}.Call(seed), rand.New(rand.NewPCG(seed, 0))
	if len(s.Parties) > 2 && dice.IntN(4) > 0 {
		s = invent.Population{PlainEncoder: c.PlainEncoder}.Call(seed + 1)
	}
	for i := range s.Parties {
		p := &s.Parties[i]
		for j := range p.Networks {
			c.record(&p.Networks[j], s.Duration, dice)
		}
	}
	return s
}

// record gives a network with generated traces a random part of a recording in each direction: in a third of them, the same.
func (c Course) record(n *scenario.Network, lasts time.Duration, dice *rand.Rand) {
	// A cliff's trace outlasts the call, and is no model of a radio.
	if len(c.Recordings) == 0 || n.Up.Trace == nil || n.Up.Trace.Length() > 2*lasts {
		return
	}
	for _, l := range []*scenario.Link{&n.Up, &n.Down} {
		l.Trace = c.Recordings[dice.IntN(len(c.Recordings))]
		l.From = time.Duration(dice.Int64N(int64(l.Trace.Length())))
	}
	if dice.IntN(3) == 0 {
		n.Down.Trace, n.Down.From = n.Up.Trace, n.Up.From
	}
}
