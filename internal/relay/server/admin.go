package server

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/ports"
)

// Admin returns the operator's endpoints:
//
//	GET /metrics          Prometheus
//	GET /healthz          the process is alive
//	GET /readyz           it is listed by a coordinator, and not draining
//	GET /load             its table.Load
//	PUT, DELETE /drain    start or stop draining; only from this machine
func (s *Server) Admin() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(s.collect), collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("ok\n")) })
	mux.HandleFunc("GET /readyz", s.serveReady)
	mux.HandleFunc("GET /load", s.serveLoad)
	mux.HandleFunc("PUT /drain", s.serveDrain)
	mux.HandleFunc("DELETE /drain", s.serveDrain)
	return mux
}

func (s *Server) serveReady(w http.ResponseWriter, _ *http.Request) {
	switch {
	case s.relay.Load().Draining:
		http.Error(w, "draining", http.StatusServiceUnavailable)
	case len(s.config.Coordinators) > 0 && s.clock.now()-time.Duration(s.listed.Load()) > table.SilentAfter:
		http.Error(w, "no coordinator lists this relay", http.StatusServiceUnavailable)
	default:
		w.Write([]byte("ok\n"))
	}
}

func (s *Server) serveLoad(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(s.relay.Offer())
}

// serveDrain is kept from whoever else may reach the port to scrape it.
func (s *Server) serveDrain(w http.ResponseWriter, r *http.Request) {
	if !ports.FromThisMachine(r) {
		http.Error(w, "run harborline drain on the relay's own machine", http.StatusForbidden)
		return
	}
	s.Drain(r.Method == http.MethodPut)
	s.serveLoad(w, r)
}

func (s *Server) collect(out chan<- prometheus.Metric) {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("harborline_relay_"+name, help, labels, nil)
	}
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, value)
	}
	counter := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(describe(name, help), prometheus.CounterValue, value)
	}
	flag := map[bool]float64{true: 1}
	load, t, refusals := s.relay.Offer(), s.totals(), s.relay.Refusals()
	web := table.Web{Seats: s.config.Relay.Web.Seats, Taken: s.relay.Browsers()}
	gauge("calls", "Calls that hold a seat.", float64(load.Calls))
	gauge("capacity", "Seats, as told to the table.", float64(load.Capacity))
	gauge("squeezed_capacity", "The most calls that it would hold, under a ceiling.", float64(max(load.Capacity, load.Squeezed)))
	gauge("ceiling_kbps", "The most that each party is told to send it, or 0 while there is room for more.", float64(s.relay.Strain().CeilingKbps))
	gauge("free_seats", "How many more new calls it would seat now.", float64(load.Admits(table.NewCall)))
	gauge("spare_seats", "How many calls it could take from a relay that failed: none while it is unhealthy or draining.", float64(load.Spare()))
	gauge("budget_used", "The share of its cores, packets or bandwidth that the calls take, whichever is most.", s.relay.Strain().Used)
	gauge("browsers", "Parties in browsers that are seated.", float64(web.Taken))
	gauge("browser_capacity", "The most that may be.", float64(web.Seats))
	gauge("spare_browsers", "As spare_seats, of parties in browsers.", float64(table.Entry{Load: load, Web: &web}.SpareBrowsers()))
	gauge("health", "From 0, unusable, to 1, no drops and no delay.", load.Health)
	gauge("identity_left_seconds", "Until the certificate expires, unless it is renewed.", time.Until(s.identity.Load().Expires()).Seconds())
	gauge("certificate_left_seconds", "Until browsers refuse its public certificate.", s.troubles.public.SecondsLeft())
	gauge("draining", "1 while calls are asked to leave.", flag[load.Draining])
	counter("received_packets_total", "Packets in.", float64(t.in))
	counter("over_share_total", "Requests refused because their address had its share of the seats.", float64(refusals[table.OverShare]))
	counter("over_allowance_packets_total", "Packets of the whole machine that its cloud queued or dropped, where the network card says so.", float64(t.overAllowance))
	counter("kernel_packets_total", "Packets in that the kernel forwarded.", float64(t.inKernel))
	counter("sent_packets_total", "Packets out.", float64(t.out))
	counter("sent_bytes_total", "Bytes out, without IP and UDP headers.", float64(t.bytes))
	counter("waited_seconds_total", "Time that timed packets waited to be handled.", t.waited.Seconds())
	counter("timed_packets_total", "Packets whose wait was timed.", float64(t.timed))
	dropped := describe("dropped_packets_total", "Packets dropped, by reason.", "reason")
	for reason, n := range s.drops() {
		out <- prometheus.MustNewConstMetric(dropped, prometheus.CounterValue, float64(n), reason)
	}
	refused := describe("refused_total", "Requests for a seat, a lane or a connection that were turned away, by cause.", "cause")
	for cause, n := range refusals {
		out <- prometheus.MustNewConstMetric(refused, prometheus.CounterValue, float64(n), string(cause))
	}
	events := describe("seat_events_total", "Admissions, releases and refusals.", "event", "why")
	for e, n := range s.events.snapshot() {
		out <- prometheus.MustNewConstMetric(events, prometheus.CounterValue, float64(n), e.kind, e.why)
	}
}
