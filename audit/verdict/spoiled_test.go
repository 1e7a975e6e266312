package verdict_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/audit/diary"
)

// stretch makes the call go on for 20 s, with nothing more played.
func (r *record) stretch() {
	for _, file := range []string{tech, clinic} {
		r.add(file, diary.Line{T: 20 * time.Second, Ev: "tick", Kind: "video", Frame: frames})
	}
}

// hit kills the relay in use at 300 ms, and hides some of the frames that follow.
func (r *record) hit(hidden ...int) {
	r.line(tech, "play", 1).What = "relay:a"
	r.add("stage", diary.Line{T: 300 * ms, Began: 300 * ms, Ev: "fault", What: "kill", Who: "a"})
	for n := hidden[0]; n <= hidden[1]; n++ {
		r.line(tech, "play", n).Ev = "decode"
	}
}

// coordinators gauges three before and after, as goroutines, and negative for the leader.
func (r *record) coordinators(before, after [3]float64) {
	for i, all := range [][3]float64{before, after} {
		for node, n := range all {
			gauges := map[string]float64{"goroutines": max(n, -n), "leader": map[bool]float64{true: 1}[n < 0]}
			r.add("stage", diary.Line{Ev: "gauges", What: []string{"before", "after"}[i], Who: "coordinator-" + "012"[node:node+1], Gauges: gauges})
		}
	}
}

// Each of these is caught by the very check whose words it names, and not by a neighbour.
func TestEachCheckCanFail(t *testing.T) {
	type line = diary.Line
	in := func(file string, lines ...line) func(*record) { return func(r *record) { r.add(file, lines...) } }
	for words, spoil := range map[string]func(*record){
		"resumes: c p1>p0 stood still": func(r *record) {
			r.stretch()
			r.add("stage", line{T: 4000 * ms, Began: 4000 * ms, Ev: "fault", Who: "p1"}, line{T: 5000 * ms, Ev: "mended", Who: "p1"})
		},
		"did not play steadily":     func(r *record) { r.hit(10, 17) },
		"had no fresh frame":        func(r *record) { r.hit(2, 17) },
		"after it never came":       func(r *record) { r.stretch(); r.add(clinic, line{T: 9000 * ms, Ev: "write", Sum: "m"}) },
		"that nobody wrote":         in(tech, line{Ev: "message", Who: "p1", Sum: "altered"}),
		"frames outside":            in(tech, line{Ev: "lost", Who: "p1", Kind: "video", Frame: frames}),
		"does not reconcile":        func(r *record) { r.line("reports", "call", 0).What = "false" },
		"ends with":                 func(r *record) { r.files["stage"][1].Gauges["seats"] = 1 },
		"how many goroutines":       func(r *record) { r.files["stage"][1].Gauges = map[string]float64{"files": 1} },
		"with two contents":         in("reports", line{Ev: "put", Who: "r/a", Sum: "t", Status: 204}),
		"a retry hint of 0":         in("reports", line{Ev: "put", Who: "r/a", Status: 503}),
		"answered 503":              in("reports", line{Ev: "get", Who: "r/a", Status: 503}),
		"never acknowledged":        in("reports", line{Ev: "put", Who: "r/b", Began: ms}),
		"never finished its":        in("reports", line{Ev: "listing", Node: 1}),
		"list differently":          in("reports", line{Ev: "listing", Node: 1}, line{Ev: "listed to the end", Node: 1}),
		"conflicts with itself":     in("reports", line{Ev: "put", Who: "r/a", Sum: "s", Status: 409}),
		"out of place":              in("reports", line{Ev: "followed", Who: "c/p1", Sum: "s"}),
		"unsigned":                  in("reports", line{Ev: "bucket"}, line{Ev: "webhook", Failed: "unsigned"}),
		"was told as":               in("reports", line{Ev: "bucket"}, line{Ev: "webhook", What: "report.stored", Who: "r/a", Sum: "t"}),
		"is in g and in f":          in("reports", line{Ev: "bucket"}, line{Ev: "row", Who: "r/a", What: "f", Count: 1}, line{Ev: "row", Who: "r/a", What: "g", Count: 1}),
		"2 reports listed, after 1": in("reports", line{Ev: "listed", Who: "c/p0~1-x", Sum: "t"}),
		"c/p0: refused":             func(r *record) { r.line(tech, "report", 0).Failed = "refused" },
		"as Hangup returned it":     func(r *record) { r.line(tech, "report", 0).Sum = "t" },
		"ended by itself":           in("stage", line{Ev: "crash"}),
		"security: forgery":         in("stage", line{Ev: "attack", What: "forgery", Failed: "it played"}),
		"p2 never played":           in("stage", line{Ev: "removal", Who: "p2"}),

		"coordinator-1: goroutines went from 101 to 107": func(r *record) { r.coordinators([3]float64{-101, 95, 95}, [3]float64{95, -107, 95}) },
		"coordinator-0: goroutines went from 95 to 101":  func(r *record) { r.coordinators([3]float64{-101, 95, 95}, [3]float64{101, -101, 95}) },
		"coordinator-2: goroutines went from 95 to 101":  func(r *record) { r.coordinators([3]float64{-101, 95, 95}, [3]float64{-101, 95, 101}) },
	} {
		r := sound()
		spoil(r)
		var all []string
		for promise, breaches := range r.broken(t) {
			for _, b := range breaches {
				all = append(all, promise+": "+b)
			}
		}
		if !slices.ContainsFunc(all, func(b string) bool { return strings.Contains(b, words) }) {
			t.Errorf("no breach says %q: %q", words, all)
		}
	}
}

func TestALeadThatPassesIsNoLeak(t *testing.T) {
	r := sound()
	r.coordinators([3]float64{-101, 95, 94}, [3]float64{93, -101, 93})
	if broken := r.broken(t); len(broken) > 0 {
		t.Error(broken)
	}
}

// The only relay is dead for half a second from 300 ms.
func TestOnlyTheTimeWithNoRelayIsAddedToAFailover(t *testing.T) {
	for name, c := range map[string]struct {
		lastHidden int
		spared     bool
		sham       bool
		late       bool
	}{
		"in time from its return": {lastHidden: 19},
		"late from its return":    {lastHidden: 22, late: true},
		"another relay was up":    {lastHidden: 19, spared: true, late: true},
		"it was not really dead":  {lastHidden: 19, sham: true, late: true},
	} {
		r := sound()
		r.hit(2, c.lastHidden)
		r.line("stage", "fault", 0).Sham = c.sham
		r.add("stage", diary.Line{T: 800 * ms, Began: 300 * ms, Ev: "mended", What: "kill", Who: "a"})
		if c.spared {
			r.add("relay-b", diary.Line{Ev: "up"})
		}
		if late := r.broken(t)["failover"]; len(late) != map[bool]int{true: 2}[c.late] {
			t.Errorf("%s: %q", name, late)
		}
	}
}
