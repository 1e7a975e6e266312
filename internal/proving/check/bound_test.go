package check

import (
	"strings"
	"testing"
)

func TestALateFailoverIsBeyondAnySenderOnlyIfNoPathIsQuickEnough(t *testing.T) {
	for link, want := range map[string]bool{
		"kbps: 4000, delay: 25ms": false,
		"kbps: 1000, delay: 25ms, queue_bytes: 15000, cross_tcp: [[2s, 18s]]":  false,
		"kbps: 1000, delay: 25ms, queue_bytes: 150000, cross_tcp: [[2s, 18s]]": true,
		"kbps: 1000, delay: 25ms, queue_bytes: 150000, cross_tcp: [[2s, 11s]]": true,
		"kbps: 1000, delay: 25ms, queue_bytes: 150000, cross_tcp: [[2s, 9s]]":  false,
	} {
		s := parse(t, strings.Replace(relayed, "kbps: 4000, delay: 25ms", link, 1))
		stalled := ideal.losing(video, 10, 13)
		stalled.kbps = 200
		broken := verdictOf(t, s, stalled.run(s)).Broken
		if len(broken) != 1 || broken[0].Stall == nil || broken[0].Stall.Beyond != want {
			t.Errorf("%s: found %+v, want one late failover with Beyond %v", link, broken, want)
		}
	}
}
