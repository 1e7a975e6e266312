// Package teach trains the sender's learned correction (endpoint/hindsight).
//
// Each round simulates calls with the last net. Each call is then replayed through its true links, as fluid queues, with one frame
// made larger and smaller, and all else that delayed its frames left as it was. That gives every frame its own slope of bad seconds, and the net is moved a step down those.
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
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

// A Course is so many Rounds of so many Calls each, drawn from Seed on, of which Workers are simulated at once.
type Course struct {
	Rounds, Calls, Workers int
	Seed                   uint64
	// From, if set, is the net to go on from.
	From *hindsight.Net
	// Recordings, if there are any, take the place of the generated traces.
	Recordings []*scenario.Trace
	// Progress, if set, is told how each round's calls fared, and how many lessons they gave.
	Progress func(round int, badPct float64, lessons int)
}

// averaged is how many of the last rounds' nets are averaged, which evens out the luck of each one's calls.
const averaged = 6

// pooled is how many rounds' lessons each fit has. With one, the net learns that round's few bad calls by heart.
const pooled = 4

// Teach returns a new net.
func (c Course) Teach(ctx context.Context) (*hindsight.Net, error) {
	if min(c.Rounds, c.Calls, c.Workers) < 1 {
		return nil, errors.New("a course needs at least one round, one call and one worker")
	}
	n, mean, dice := new(hindsight.Net), new(hindsight.Net), rand.New(rand.NewPCG(c.Seed, 0))
	if c.From != nil {
		*n = *c.From
	}
	var recent [][]lesson
	for round := range c.Rounds {
		lessons, badPct, err := c.play(ctx, n, round)
		if err != nil {
			return nil, err
		}
		if round == 0 && c.From == nil {
			n = newNet(lessons, dice)
		}
		mean.Mean, mean.Scale = n.Mean, n.Scale
		recent = append(recent[max(len(recent)-pooled+1, 0):], lessons)
		if fit(n, pool(recent), dice); round >= c.Rounds-averaged {
			add(mean, n, 1/float32(min(averaged, c.Rounds)))
		}
		if c.Progress != nil {
			c.Progress(round+1, badPct, len(lessons))
		}
	}
	return mean, nil
}

// pool joins rounds' lessons. A fit moves the net from the mean of those rounds' nets, so fewer of them need a shorter step.
func pool(rounds [][]lesson) []lesson {
	all := slices.Concat(rounds...)
	for i := range all {
		all[i].slope *= float32(len(rounds)+1) / (pooled + 1)
	}
	return all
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
