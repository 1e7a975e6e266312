package stage

import (
	"bufio"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/harborline/audit/diary"
)

// watched names the metrics that a leak would raise. The collector's next goal is twice the live heap.
var watched = map[string]string{
	"go_goroutines":                       "goroutines",
	"go_memstats_next_gc_bytes":           "heap goal",
	"process_resident_memory_bytes":       "resident",
	"process_open_fds":                    "files",
	"harborline_coordinator_store_leader": "leader",
	"harborline_relay_calls":              "seats",
}

// Metrics returns all of a node's metrics, and none if it does not answer.
func (n *Node) Metrics() map[string]float64 {
	client := http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	r, err := client.Get("http://" + n.Admin() + "/metrics")
	if err != nil {
		return nil
	}
	defer r.Body.Close()
	all := map[string]float64{}
	for lines := bufio.NewScanner(r.Body); lines.Scan(); {
		if i := strings.LastIndexByte(lines.Text(), ' '); i > 0 && lines.Text()[0] != '#' {
			all[lines.Text()[:i]], _ = strconv.ParseFloat(lines.Text()[i+1:], 64)
		}
	}
	return all
}

// Gauge records what every node holds, under a label.
func (s *Stage) Gauge(label string) {
	for _, n := range slices.Concat(s.Stores, s.Relays) {
		gauges := map[string]float64{}
		for metric, value := range n.Metrics() {
			if name, ok := watched[metric]; ok {
				gauges[name] = value
			}
		}
		s.Diary.Add(diary.Line{Ev: "gauges", What: label, Who: n.Name, Gauges: gauges})
	}
}

// Busiest returns the relay that sends the most bytes, which is the one that most of the audited calls use.
func (s *Stage) Busiest() *Node {
	const sent = "harborline_relay_sent_bytes_total"
	rate := map[*Node]float64{}
	for _, n := range s.Relays {
		rate[n] = -n.Metrics()[sent]
	}
	time.Sleep(300 * time.Millisecond)
	for _, n := range s.Relays {
		rate[n] += n.Metrics()[sent]
	}
	return slices.MaxFunc(s.Relays, func(a, b *Node) int { return int(rate[a] - rate[b]) })
}
