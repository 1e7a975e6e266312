package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"

	"github.com/harborline/harborline/audit/diary"
)

// checkSeats replays what a relay wrote. The attack counts admissions from outside as well.
func (v *Verdict) checkSeats(path string) error {
	lines, err := diary.Read[struct {
		Ev, Call     string
		Capacity     int
		RetryAfterMs float64 `json:"retry_after_ms"`
	}](path)
	relay, capacity, seated := filepath.Base(path), 0, map[string]bool{}
	for _, l := range lines {
		switch l.Ev {
		case "up":
			capacity, seated = l.Capacity, map[string]bool{}
		case "admit":
			v.Counts["admissions"]++
			seated[l.Call] = true
			v.hold("capacity", len(seated) <= capacity, "%s held %d of %d", relay, len(seated), capacity)
			v.Counts["fullest relay, in percent"] = max(v.Counts["fullest relay, in percent"], 100*len(seated)/max(capacity, 1))
		case "release":
			delete(seated, l.Call)
		case "refuse":
			v.Counts["refusals"]++
			v.hold("capacity", l.RetryAfterMs > 0, "%s refused %s with no retry hint", relay, l.Call)
		}
	}
	return err
}

// What a process at rest may hold beyond what it held before. The heap's goal is twice what is live.
const (
	spareGoroutines = 5
	spareFiles      = 10
	spareHeapGoal   = 16 << 20
)

// checkLeaks compares each process before and after. Resident memory is only shown: Go returns it lazily.
func (v *Verdict) checkLeaks() {
	before, leader := map[string]map[string]float64{}, map[string]string{}
	for _, l := range v.stage {
		if l.Ev == "gauges" && l.Gauges["leader"] == 1 {
			leader[l.What] = l.Who
		}
	}
	// The leader has goroutines that the others lack. If the lead has passed, each of the two is held to what the other began with.
	role := map[string]string{}
	if a, b := leader["before"], leader["after"]; a != "" && b != "" {
		role[a], role[b] = b, a
	}
	for _, l := range v.stage {
		if l.Ev == "gauges" && l.What == "before" {
			before[l.Who] = l.Gauges
		}
		if l.Ev != "gauges" || l.What != "after" {
			continue
		}
		v.Counts["processes checked for leaks"]++
		v.hold("no leak", len(l.Gauges) > 0 && l.Gauges["seats"] == 0, "%s ends with %v", l.Who, l.Gauges)
		was, is := map[string]float64{}, l.Gauges
		maps.Copy(was, before[l.Who])
		was["goroutines"] = before[cmp.Or(role[l.Who], l.Who)]["goroutines"]
		v.hold("audit", is["goroutines"] > 0, "%s did not say how many goroutines it has", l.Who)
		for name, spare := range map[string]float64{"goroutines": spareGoroutines, "files": spareFiles, "heap goal": spareHeapGoal} {
			v.hold("no leak", is[name] <= was[name]+spare, "%s: %s went from %.0f to %.0f", l.Who, name, was[name], is[name])
		}
		if is["resident"] > 0 {
			v.notes = append(v.notes, fmt.Sprintf("%s: goroutines %.0f to %.0f, heap goal %.1f to %.1f MB, resident %.0f to %.0f MB, seats %.0f", l.Who,
				was["goroutines"], is["goroutines"], was["heap goal"]/1e6, is["heap goal"]/1e6, was["resident"]/1e6, is["resident"]/1e6, is["seats"]))
		}
	}
}
