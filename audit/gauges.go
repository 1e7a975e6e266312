//go:build linux

package main

import (
	"bufio"
	"cmp"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

// admin is where a node serves its metrics.
func (n *Node) admin() string { return n.args[slices.Index(n.args, "--metrics")+1] }

// Metrics returns none if the node does not answer in time.
func (n *Node) Metrics(limit time.Duration) map[string]float64 {
	client := http.Client{Timeout: limit, Transport: &http.Transport{DisableKeepAlives: true}}
	answer, err := client.Get("http://" + n.admin() + "/metrics")
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	all := map[string]float64{}
	for lines := bufio.NewScanner(answer.Body); lines.Scan(); {
		if i := strings.LastIndexByte(lines.Text(), ' '); i > 0 && lines.Text()[0] != '#' {
			all[lines.Text()[:i]], _ = strconv.ParseFloat(lines.Text()[i+1:], 64)
		}
	}
	return all
}

// Seats is how many calls a relay says that it holds, or -1.
func (r *Rig) Seats(n *Node) int {
	limit := 300 * time.Millisecond
	if r.Loaded {
		limit = 3 * time.Second
	}
	if all := n.Metrics(limit); all != nil {
		return int(all["harborline_relay_calls"])
	}
	return -1
}

// Busiest is the relay with most calls. Under Load it is the one that sends most, since the audited calls are the thick ones.
func (r *Rig) Busiest() *Node {
	const sent = "harborline_relay_sent_bytes_total"
	busy := map[*Node]float64{}
	measure := func(n *Node) float64 { return float64(r.Seats(n)) }
	if r.Loaded {
		measure = func(n *Node) float64 { return n.Metrics(time.Second)[sent] }
		for _, n := range r.Relays {
			busy[n] = -measure(n)
		}
		sleep(0.3)
	}
	for _, n := range r.Relays {
		busy[n] += measure(n)
	}
	return slices.MaxFunc(r.Relays, func(a, b *Node) int { return cmp.Compare(busy[a], busy[b]) })
}

// Gauge records what a leak would raise in each node. The collector's next goal is twice the live heap.
func (r *Rig) Gauge(label string) {
	for _, n := range slices.Concat(r.Coordinators, r.Relays) {
		m := n.Metrics(3 * time.Second)
		r.log.put("gauges", label, n.Name, int(m["go_goroutines"]), int(m["process_open_fds"]), int(m["go_memstats_next_gc_bytes"]), int(m["harborline_coordinator_store_leader"]))
	}
}

// gaugeSelf does the same for the SDK in this process.
func (r *Rig) gaugeSelf(label, name string) {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	r.log.put("gauges", label, name, runtime.NumGoroutine(), len(must(os.ReadDir("/proc/self/fd"))), m.NextGC, 0)
}
