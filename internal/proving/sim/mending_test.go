package sim

import (
	"testing"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// BenchmarkMendingWhatIsBlamed checks causes with no measure of harm at all. It plays each call again with all uplinks
// clean, and again with all downlinks clean, and counts the seconds of each cause that are still bad.
func BenchmarkMendingWhatIsBlamed(b *testing.B) {
	type second struct {
		from, to string
		at       int
	}
	play := func(seed uint64, mended report.Cause) map[second]report.Cause {
		call, bad := invent.Population{}.Call(seed), map[second]report.Cause{}
		for _, p := range call.Parties {
			for i := range p.Networks {
				if l := (map[report.Cause]*scenario.Link{report.Uplink: &p.Networks[i].Up, report.Downlink: &p.Networks[i].Down})[mended]; l != nil {
					was := *l
					*l = scenario.Clean()
					l.Delay, l.UDP = was.Delay, was.UDP
				}
			}
		}
		w, _ := New(call, Options{Unrecorded: true})
		for _, r := range report.Resolve(filed(b, w)) {
			for _, s := range r.Streams {
				for _, spell := range s.Spells {
					for at := spell.At; at < spell.End() && spell.Over == 0; at++ {
						bad[second{s.From, r.Party, at}] = spell.Cause
					}
				}
			}
		}
		return bad
	}
	for b.Loop() {
		blamed, left := map[report.Cause]int{}, map[[2]report.Cause]int{}
		for n := range *causesCalls {
			before := play(*causesSeed+n, "")
			for _, cause := range before {
				blamed[cause]++
			}
			if len(before) == 0 {
				continue
			}
			for _, mended := range []report.Cause{report.Uplink, report.Downlink} {
				for s := range play(*causesSeed+n, mended) {
					left[[2]report.Cause{before[s], mended}]++
				}
			}
		}
		b.Logf("seconds: %v\nstill bad, by what was blamed and what was mended: %v", blamed, left)
	}
}
