package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// tunnel is the MTU of a path that passes ordinary packets, and no larger.
const tunnel = 1280

// widen is for a test that is not parallel.
func widen(t *testing.T) {
	wire.MayWiden = true
	t.Cleanup(func() { wire.MayWiden = false })
}

func TestLargerPacketsAreUsedOnlyWhereTheyPass(t *testing.T) {
	need.Time(t)
	widen(t)
	for _, c := range []struct {
		narrowsAt        time.Duration
		least, most, gap float64
	}{{time.Hour, 500, 1e6, 0.5}, {-time.Hour, 0, 20, 0.5}, {5 * second, 0, 20, 1.5}} {
		large := 0.0
		call := simtest.StartWith(t, nearAndFar(t, mobile, fibre), sim.Options{Drops: func(now time.Duration, from, _ string, bytes int) bool {
			if bytes <= tunnel || from != "tech" {
				return false
			} else if now > 8*second {
				large++
			}
			return now > c.narrowsAt
		}})
		call.Run(16 * second)
		what, played := fmt.Sprint("with a tunnel from ", c.narrowsAt), call.Played("tech", "clinic")
		atLeast(t, what+", the large packets", large, c.least)
		atMost(t, what+", the large packets", large, c.most)
		atMost(t, what+", the longest gap, in seconds,", played.Between(2*second, 15*second).LongestGap().Seconds(), c.gap)
		atLeast(t, what+", kbit/s", played.Between(10*second, 15*second).Kbps(), 1000)
	}
}

func TestACallWithLargerPacketsFailsOverToARelayBehindATunnel(t *testing.T) {
	need.Time(t)
	widen(t)
	for seed := range uint64(4) {
		call := simtest.StartWith(t, nearAndFar(t, mobile, fibre), sim.Options{Seed: seed + 1, Drops: func(now time.Duration, _, to string, bytes int) bool {
			if to == "near" {
				return now > 6*second
			}
			return to == "far" && bytes > tunnel
		}})
		call.Run(12 * second)
		atMost(t, "the longest gap, in seconds,", call.Played("tech", "clinic").Between(4*second, 11*second).LongestGap().Seconds(), 1.5)
	}
}
