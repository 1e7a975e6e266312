package lab

import (
	"bytes"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// Each bug here has a marked test with the limit that it breaks, and a plain one with what the known issues admit.

// always is for the first. Nearly every call shows the bug, so this many cannot all pass by luck.
func always(t *testing.T, name string, limit float64, what string, measure func(*testing.T, string) float64) {
	for range 8 {
		if got := measure(t, name); got > limit {
			t.Fatalf("%s is %.2f, want at most %g", what, got, limit)
		}
	}
}

// atBest is for the second. A busy machine may spoil any one call.
func atBest(t *testing.T, name string, limit float64, what string, measure func(*testing.T, string) float64) {
	for range 3 {
		got := measure(t, name)
		if t.Logf("%s is %.2f", what, got); got <= limit {
			return
		}
	}
	t.Errorf("want at most %g", limit)
}

// breaksOnly is keepsPromises for a scenario that has a known bug.
func breaksOnly(t *testing.T, name string, known func(check.Finding) bool) (record.Run, *check.Verdict) {
	cmd, out := command(t, name)
	said, _ := cmd.CombinedOutput()
	s, unloaded := scenario.Load("testdata/" + name + ".yaml")
	run, unread := record.Read(out)
	if err := errors.Join(unloaded, unread); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	verdict, err := check.Run(s, run)
	if err != nil || slices.ContainsFunc(verdict.Broken, func(f check.Finding) bool { return !known(f) }) {
		t.Fatalf("%v\n%s", err, said)
	}
	return run, verdict
}

// shortfallByProxy has the way to the party as its control, since the proxy is next to it and has its acknowledgements at once.
func shortfallByProxy(t *testing.T, name string) float64 {
	need.Program(t, "tinyproxy")
	run := keepsPromises(t, name)
	played := map[string]float64{}
	for _, party := range []string{"tech", "clinic"} {
		for _, play := range record.All[record.Play](run[party]) {
			played[play.From] += float64(play.Bytes)
		}
	}
	return 1 - played["tech"]/played["clinic"]
}

func TestAPartyBehindAProxySendsAsMuchAsItGets(t *testing.T) {
	need.Time(t)
	need.Fix(t, "T4n")
	always(t, "far-nagle", 0.1, "the share that is missing", shortfallByProxy)
}

// A quarter is missing. Half would be, if the relay delayed its acknowledgements.
func TestAPartyBehindAProxySendsMostOfWhatItGets(t *testing.T) {
	need.Time(t)
	atBest(t, "nagle", 0.4, "the share that is missing", shortfallByProxy)
}

func gapWithBBR(t *testing.T, name string) (seconds float64) {
	if name, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control"); !bytes.HasPrefix(name, []byte("bbr")) {
		t.Skip("this machine does not use BBR")
	}
	run, _ := breaksOnly(t, name, func(f check.Finding) bool { return strings.HasPrefix(f.Name, "floor") })
	for _, party := range []string{"tech", "clinic"} {
		playedLast(t, run, party, 14*time.Second)
		last := int64(math.MaxInt64)
		for at, play := range record.All[record.Play](run[party]) {
			if play.Kind == "video" {
				seconds, last = max(seconds, float64(at-last)/1e6), at
			}
		}
	}
	return seconds
}

func TestWithBBRAFallIntoSevereLossStopsNoPictureForLong(t *testing.T) {
	need.Time(t)
	need.Fix(t, "T4c")
	always(t, "tcp-falls-thrice", 1.1, "the longest gap in seconds", gapWithBBR)
}

func TestWithBBRThePictureComesBackFromAFallIntoSevereLoss(t *testing.T) {
	need.Time(t)
	atBest(t, "tcp-falls", 3.8, "the longest gap in seconds", gapWithBBR)
}

func slowestFailover(t *testing.T, name string) float64 {
	_, verdict := breaksOnly(t, name, func(f check.Finding) bool { return f.Stall != nil })
	if len(verdict.FailoverMs) == 0 {
		t.Fatal("no failover was timed")
	}
	return float64(slices.Max(verdict.FailoverMs))
}

// A change takes three round trips and more, so at this distance it is never in time.
func TestTheFarthestPartyChangesFamilyInTime(t *testing.T) {
	need.Time(t)
	need.Fix(t, "T3v")
	always(t, "farthest-family-fails", 1500, "the slowest failover in ms", slowestFailover)
}

func TestAFarPartyChangesFamilyInTime(t *testing.T) {
	need.Time(t)
	atBest(t, "far-family-fails", 1500, "the slowest failover in ms", slowestFailover)
	atBest(t, "far-families-fail-in-turn", 2500, "the slowest failover with loss, in ms,", slowestFailover)
}
