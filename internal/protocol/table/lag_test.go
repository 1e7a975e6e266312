package table

import (
	"net/netip"
	"testing"
	"time"
)

func TestARelayLagsOnlyIfItHasLongBeenSlowerThanItsRegion(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		a, b []time.Duration
		want bool
	}{
		"slow twice":                          {[]time.Duration{20 * ms, 500 * ms, 400 * ms}, []time.Duration{20 * ms, 20 * ms, 30 * ms}, true},
		"slow once":                           {[]time.Duration{20 * ms, 20 * ms, 500 * ms}, []time.Duration{20 * ms, 20 * ms, 20 * ms}, false},
		"well again":                          {[]time.Duration{20 * ms, 500 * ms, 500 * ms, 20 * ms}, []time.Duration{20 * ms, 20 * ms}, false},
		"always further away":                 {[]time.Duration{300 * ms, 300 * ms, 300 * ms}, []time.Duration{20 * ms, 20 * ms, 20 * ms}, false},
		"its whole region slows":              {[]time.Duration{20 * ms, 500 * ms, 500 * ms}, []time.Duration{20 * ms, 500 * ms}, false},
		"its neighbour was last timed before": {[]time.Duration{20 * ms, 500 * ms, 500 * ms}, []time.Duration{20 * ms}, false},
		"it has no neighbour":                 {[]time.Duration{20 * ms, 500 * ms, 500 * ms}, nil, false},
	} {
		var table Table
		for id, trips := range map[string][]time.Duration{"a": c.a, "b": c.b} {
			table.Put(time.Second, Entry{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:1"), Lagging: true})
			for turn, trip := range trips {
				table.Timed(time.Duration(1+turn)*TimeEvery, id, trip)
			}
		}
		if e := table.Entries(4 * TimeEvery); e[0].Lagging != c.want || e[1].Lagging {
			t.Errorf("%s: a lags: %v, and b: %v", name, e[0].Lagging, e[1].Lagging)
		}
		if table.Entries(5*TimeEvery + timingLife)[0].Lagging {
			t.Errorf("%s: old timings still count", name)
		}
	}
}
