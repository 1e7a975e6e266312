package throng

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

// A reading is one coordinator's metrics, which are nil if it did not answer.
type reading struct {
	at      time.Time
	metrics map[string]float64
}

// usage has each coordinator's. Its cores are NaN if it has restarted, or did not answer.
type usage struct{ cores, megabytes, connections []float64 }

func (u usage) String() string {
	mean := 0.0
	for _, c := range u.cores {
		mean += c / float64(len(u.cores))
	}
	return fmt.Sprintf("connections %.0f, MB %.0f, cores %.2f, mean %.3f cores", u.connections, u.megabytes, u.cores, mean)
}

func between(before, after []reading) (u usage) {
	const cpu, start = "process_cpu_seconds_total", "process_start_time_seconds"
	for i, is := range after {
		was, cores := before[i], math.NaN()
		if is.metrics[start] != 0 && is.metrics[start] == was.metrics[start] {
			cores = (is.metrics[cpu] - was.metrics[cpu]) / is.at.Sub(was.at).Seconds()
		}
		u.cores, u.megabytes = append(u.cores, cores), append(u.megabytes, is.metrics["process_resident_memory_bytes"]/1e6)
		u.connections = append(u.connections, is.metrics["harborline_coordinator_connections"])
	}
	return u
}

// spent returns what all the coordinators did between two readings. It is too little if one has restarted.
func spent(before, after []reading) (handshakes, cpuSeconds float64) {
	sum := func(name string) (n float64) {
		for i := range after {
			n += max(after[i].metrics[name]-before[i].metrics[name], 0)
		}
		return n
	}
	return sum(`harborline_coordinator_requests_total{result="ok",route="handshake"}`), sum("process_cpu_seconds_total")
}

func (t Trial) read(ctx context.Context) []reading {
	all := make([]reading, len(t.Backend.coordinators))
	var asking sync.WaitGroup
	for i := range all {
		asking.Go(func() {
			all[i].metrics, _ = t.Backend.Metrics(ctx, i)
			all[i].at = time.Now()
		})
	}
	asking.Wait()
	return all
}

// follow prints what the coordinators use as the play goes on, and returns that for its last three quarters.
func (t Trial) follow(ctx context.Context, began time.Time) usage {
	steps := 4 * max(t.Duration/(4*progressEvery), 1)
	last := t.read(ctx)
	warm := last
	for step := time.Duration(1); step <= steps && wait.For(ctx, time.Until(began.Add(t.Duration*step/steps))); step++ {
		now := t.read(ctx)
		fmt.Fprintf(t.Out, "%4.0f s: %v\n", time.Since(began).Seconds(), between(last, now))
		if last = now; step == steps/4 {
			warm = now
		}
	}
	return between(warm, last)
}
