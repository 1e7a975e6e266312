// Package sweep simulates many calls at once, in memory, and sums up their verdicts.
package sweep

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

// A Job is one simulated call.
type Job struct {
	Scenario *scenario.Scenario
	Options  sim.Options
	Rule     check.Rule
	// Control asks, of a late failover, whether the call is Hopeless. That runs it again.
	Control bool
}

// A Result is a job and its verdict. A job that could not run has broken the promise "run".
type Result struct {
	Job
	*check.Verdict
	// Hopeless marks a call that broke only the failover promise, and only on
	// streams that stall just as well in a control with no relay fault.
	Hopeless bool
}

// Beyond reports that the call broke only the failover promise, and only where no sender could have kept it.
func (r Result) Beyond() bool {
	return len(r.Broken) > 0 && !slices.ContainsFunc(r.Broken, func(f check.Finding) bool { return f.Stall == nil || !f.Stall.Beyond })
}

// Run yields the jobs' results in order, running up to workers of them at once.
// It stops early if ctx ends.
func Run(ctx context.Context, jobs iter.Seq[Job], workers int) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		for next := range start(ctx, jobs, workers) {
			select {
			case result := <-next:
				if !yield(result) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// start returns a queue of the results to come. It is longer than the number of
// workers, so that one slow call does not idle the rest.
func start(ctx context.Context, jobs iter.Seq[Job], workers int) <-chan chan Result {
	queue, busy := make(chan chan Result, 16*workers), make(chan struct{}, workers)
	go func() {
		defer close(queue)
		for job := range jobs {
			result := make(chan Result, 1)
			select {
			case queue <- result:
			case <-ctx.Done():
				return
			}
			if busy <- struct{}{}; ctx.Err() != nil {
				return
			}
			go func() {
				result <- job.Run()
				<-busy
			}()
		}
	}()
	return queue
}

// Run simulates and checks the call. A panic becomes a finding, so that the sweep can name its seed.
func (j Job) Run() (result Result) {
	failed := func(why any) Result {
		return Result{Job: j, Verdict: &check.Verdict{BadPct: 100, AvoidablePct: 100, Broken: []check.Finding{{Name: "run", What: fmt.Sprint(why)}}}}
	}
	defer func() {
		if why := recover(); why != nil {
			result = failed(fmt.Sprintf("panic: %v\n%s", why, debug.Stack()))
		}
	}()
	run, err := sim.Run(j.Scenario, j.Options)
	if err != nil {
		return failed(err)
	}
	verdict, err := check.RunBy(j.Rule, j.Scenario, run)
	if err != nil {
		return failed(err)
	}
	return Result{j, verdict, j.Control && j.hopeless(verdict)}
}
