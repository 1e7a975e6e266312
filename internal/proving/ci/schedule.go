//go:build linux

package main

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// unknown is expected of a job that is not in the file of times. It is long, so that the job starts early.
const unknown = 2 * time.Minute

// schedule runs the lanes in order, each as soon as enough cores are free, and returns when all have ended.
func schedule(lanes []*lane, jobs []*job, cores []int, run func(j *job, cores []int)) {
	free, returned := slices.Clone(cores), make(chan []int)
	for _, l := range lanes {
		queue := queueOf(l, jobs)
		if len(queue) == 0 {
			continue
		}
		width := min(cmp.Or(l.cores, len(cores)), len(cores))
		for len(free) < width {
			free = append(free, <-returned...)
		}
		slices.Sort(free)
		own := slices.Clone(free[:width])
		free = free[width:]
		go func() {
			drain(queue, l.atOnce(width), func(j *job) { run(j, own) })
			returned <- own
		}()
	}
	for len(free) < len(cores) {
		free = append(free, <-returned...)
	}
}

// queueOf returns a lane's jobs, the longest first. Jobs that take turns count as one.
func queueOf(l *lane, jobs []*job) []*job {
	queue := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.lane != l })
	own := func(j *job) time.Duration { return cmp.Or(j.expected, unknown) }
	chains := map[string]time.Duration{}
	for _, j := range queue {
		chains[cmp.Or(j.turns, j.name)] += own(j)
	}
	slices.SortStableFunc(queue, func(a, b *job) int {
		return cmp.Or(cmp.Compare(chains[cmp.Or(b.turns, b.name)], chains[cmp.Or(a.turns, a.name)]), cmp.Compare(own(b), own(a)))
	})
	return queue
}

// drain runs a queue, so many jobs at once.
func drain(queue []*job, atOnce int, run func(*job)) {
	var running []*job
	ended := sync.NewCond(new(sync.Mutex))
	ended.L.Lock()
	defer ended.L.Unlock()
	for len(queue)+len(running) > 0 {
		next := slices.IndexFunc(queue, func(j *job) bool { return !slices.ContainsFunc(running, j.clashes) })
		if next < 0 || len(running) >= atOnce {
			ended.Wait()
			continue
		}
		j := queue[next]
		queue, running = slices.Delete(queue, next, next+1), append(running, j)
		go func() {
			run(j)
			ended.L.Lock()
			defer ended.L.Unlock()
			running = slices.DeleteFunc(running, func(other *job) bool { return other == j })
			ended.Signal()
		}()
	}
}

func (j *job) clashes(other *job) bool { return j.turns != "" && j.turns == other.turns }
