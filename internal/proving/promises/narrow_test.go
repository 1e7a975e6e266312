package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

const mobile = "{name: lte, up: {kbps: 3000, delay: 25ms, loss_pct: 1}, down: {kbps: 6000, delay: 25ms, loss_pct: 1}}"

func TestACallLeavesARelayThatPassesOnlySmallPackets(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for name, hole := range map[string]func(from, to string) bool{
		"out of the relay": func(from, _ string) bool { return from == "near" },
		"into the relay":   func(_, to string) bool { return to == "near" },
		"to the tech":      func(from, to string) bool { return from == "near" && to == "tech" },
		"to the clinic":    func(from, to string) bool { return from == "near" && to == "clinic" },
	} {
		for seed := range uint64(3) {
			call := simtest.StartWith(t, nearAndFar(t, mobile, fibre), sim.Options{Seed: seed + 1,
				Drops: func(now time.Duration, from, to string, bytes int) bool {
					return now > 5*second && bytes > 400+int(seed)*50 && hole(from, to)
				}})
			call.Run(16 * second)
			for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
				gap := call.Played(way[0], way[1]).Between(4*second, 15*second).LongestGap()
				atMost(t, fmt.Sprint(name, ", seed ", seed+1, ": the longest gap, in seconds,"), gap.Seconds(), 4)
			}
		}
	}
}

func TestACallLeavesARelayThatPassesOnlyThePiecesOfSmallFrames(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for _, most := range []int{600, 800, 1000} {
		call := simtest.StartWith(t, nearAndFar(t, mobile, fibre), sim.Options{Drops: func(now time.Duration, _, to string, bytes int) bool {
			return now > 5*second && bytes > most && to == "near"
		}})
		call.Run(16 * second)
		atLeast(t, fmt.Sprint("with a hole from ", most, " bytes, kbit/s"), call.Played("tech", "clinic").Between(10*second, 15*second).Kbps(), 1000)
	}
}

// No relay is any better then, and the other direction must not suffer for the search.
func TestAPartyWhoseOwnNetworkPassesOnlySmallPacketsStillSeesAndHears(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, mobile, fibre)
	s.Duration = 45 * second
	call := simtest.StartWith(t, s, sim.Options{Drops: func(now time.Duration, from, _ string, bytes int) bool {
		return now > 5*second && bytes > 500 && from == "tech"
	}})
	call.Run(s.Duration)
	atLeast(t, "frames of sound a second", call.Heard("clinic", "tech").Between(4*second, 44*second).PerSecond(), 49)
	atMost(t, "the longest gap, in seconds,", call.Played("clinic", "tech").Between(4*second, 44*second).LongestGap().Seconds(), 1)
}

// The only other relay is too far for any frame to be in time.
func TestACallDoesNotFleeANarrowPathForARelayThatIsTooFar(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := simtest.Load(t, `duration: 15s
relays: [{id: near, region: eu, capacity: 10}, {id: far, region: us, capacity: 10}]
parties:
  - {id: tech, region: eu, networks: [`+mobile+`]}
  - {id: clinic, region: eu, networks: [`+fibre+`]}
core:
  - {between: [tech, clinic], blocked: true}
  - {between: [tech, far], link: {delay: 200ms}}
  - {between: [clinic, far], link: {delay: 200ms}}
`)
	call := simtest.StartWith(t, s, sim.Options{Seed: 1, Drops: func(now time.Duration, from, _ string, bytes int) bool {
		return now > 5*second && bytes > 500 && from == "tech"
	}})
	call.Run(s.Duration)
	atMost(t, "the longest gap in the sound, in seconds,", call.Heard("clinic", "tech").Between(4*second, 14*second).LongestGap().Seconds(), 1)
}

// No flight helps then, and the picture must come in packets that fit.
func TestThePictureFitsANetworkThatPassesOnlySmallPackets(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for _, most := range []int{350, 500, 700, 1000} {
		for _, up := range []bool{true, false} {
			call := simtest.StartWith(t, nearAndFar(t, mobile, fibre), sim.Options{Drops: func(now time.Duration, from, to string, bytes int) bool {
				return now > 5*second && bytes > most && (up && from == "tech" || !up && to == "clinic")
			}})
			call.Run(16 * second)
			what, played := fmt.Sprint("with a hole from ", most, " bytes, up ", up), call.Played("tech", "clinic")
			atMost(t, what+", the longest gap, in seconds,", played.Between(4*second, 15*second).LongestGap().Seconds(), 1.5)
			atLeast(t, what+", kbit/s", played.Between(10*second, 15*second).Kbps(), 500)
		}
	}
}

// The party that decides is beside the home, and the other is far from it. The other relay is farther from both.
func TestACallDoesNotFleeANarrowPathForARelayThatIsTooFarForThePeer(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, fibre, "{name: geo, up: {kbps: 3000, delay: 250ms}, down: {kbps: 6000, delay: 250ms}}")
	s.Core[1].Link.Delay, s.Core[2].Link.Delay = 80*time.Millisecond, 80*time.Millisecond
	call := simtest.StartWith(t, s, sim.Options{Seed: 1, Drops: func(now time.Duration, from, _ string, bytes int) bool {
		return now > 8*second && bytes > 250 && from == "tech"
	}})
	call.Run(s.Duration)
	atMost(t, "the longest gap in the sound, in seconds,", call.Heard("clinic", "tech").Between(7*second, 19*second).LongestGap().Seconds(), 1)
}
