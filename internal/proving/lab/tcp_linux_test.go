package lab

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
)

// The way to the party is the control, as the proxy is next to it and has its acknowledgements at once.
func TestAPartyBehindAProxySendsAsMuchAsItGets(t *testing.T) {
	need.Time(t)
	need.Root(t)
	need.Program(t, "tinyproxy")
	need.FixOrLuck(t, "T4n")
	run := keepsPromises(t, "nagle")
	played := map[string]int{}
	for _, party := range []string{"tech", "clinic"} {
		for _, play := range record.All[record.Play](run[party]) {
			played[play.From] += play.Bytes
		}
	}
	if played["tech"] <= played["clinic"]*9/10 {
		t.Errorf("bytes played, by sender: %v", played)
	}
}

func TestWithBBRAFallIntoSevereLossStopsNoPictureForLong(t *testing.T) {
	need.Time(t)
	need.Root(t)
	if name, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control"); !bytes.HasPrefix(name, []byte("bbr")) {
		t.Skip("this machine does not use BBR")
	}
	need.FixOrLuck(t, "T4c")
	const longest = 1100 * time.Millisecond
	run := keepsPromises(t, "tcp-falls")
	for _, party := range []string{"tech", "clinic"} {
		playedLast(t, run, party, 14*time.Second)
		var last int64
		for at, play := range record.All[record.Play](run[party]) {
			if play.Kind != "video" {
				continue
			}
			if gap := time.Duration(at-last) * time.Microsecond; last != 0 && gap > longest {
				t.Errorf("%s had no picture for %v", party, gap)
			}
			last = at
		}
	}
}
