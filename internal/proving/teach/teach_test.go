package teach

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/hindsight"
	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

// steady is a stream at one bitrate, whose uplink has the given rate and which must play so much not to be mush.
func steady(kbps, linkKbps, needs float64) *replay {
	const n = 300
	through := func(linkKbps float64) []*pipe {
		l := scenario.Clean()
		l.Kbps = linkKbps
		return slices.Repeat([]*pipe{newPipe(&sim.Load{Spec: new(link.SpecOf(l)), Bytes: slices.Repeat([]float64{wireBytes(kbps)}, n+60)})}, n)
	}
	all := func(v float64) []float64 { return slices.Repeat([]float64{v}, n) }
	r := &replay{
		choices: slices.Repeat([]hindsight.Choice{{Planned: kbps, Kbps: kbps, Cost: 1, Repair: 1, Uploads: 1, Length: 0.1}}, n),
		up:      through(linkKbps), down: through(50_000), enters: make([]int, n), age: all(0), kbps: all(kbps), survives: all(1), needed: all(needs),
		besides: all(0), frozenAt: all(0.52),
	}
	for k := range n {
		r.enters[k] = k
		r.age[k] = r.ageAt(k, 0, 0)
	}
	return r
}

func TestTheReplayAsksForMoreNearMushAndForLessBeforeAFreeze(t *testing.T) {
	sharp, mush, filling := steady(2000, 5000, 1000).slope(100), steady(1000, 5000, 1000).slope(100), steady(1000, 1000, 400).slope(100)
	if math.Abs(sharp) > 0.005 || mush > -0.05 || filling < 0.05 {
		t.Errorf("the slopes are %.4f with room to spare, %.4f on the edge of mush and %.4f as a queue nears the deadline", sharp, mush, filling)
	}
}

func TestTheReplayBlamesAFrameThatLostAPacketForItsSize(t *testing.T) {
	r := steady(2000, 5000, 1000)
	for k := 100; k < 112; k++ { // all wait for its resend
		r.besides[k] = 0.6 - float64(k-100)*tick
		r.age[k] = r.ageAt(k, 0, 0)
	}
	if lost, behind := r.slope(100), r.slope(103); lost < 0.3 || behind > 0.1 {
		t.Errorf("the slope is %.3f for the frame that lost a packet, and %.3f for one behind it", lost, behind)
	}
}

func TestANetMovesDownItsLessonsSlopes(t *testing.T) {
	dice, lessons := rand.New(rand.NewPCG(1, 1)), make([]lesson, 180_000)
	for i := range lessons {
		lessons[i].features[7] = float32(dice.NormFloat64())
		lessons[i].slope = 0.02*lessons[i].features[7] + 0.05*float32(dice.NormFloat64())
	}
	n := newNet(lessons, dice)
	fit(n, lessons, dice)
	for _, x := range []float32{-1, 1} {
		if got, want := n.Run(&hindsight.Features{7: x}, hindsight.Steerable, new(hindsight.Pass)), -step*0.02*x; math.Abs(float64(got-want)) > 0.04 {
			t.Errorf("at %v the correction is %.3f, want about %.3f", x, got, want)
		}
	}
}

func TestACourseGivesTheSameNetOnAnyNumberOfCoresAndAnotherFromRecordings(t *testing.T) {
	need.Time(t)
	teach := func(c Course) []byte {
		c.Rounds, c.Calls, c.Seed = 1, 2, 33 // two pairs, which are quicker than groups
		n, err := c.Teach(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return n.Bytes()
	}
	rate := scenario.Conditions{Kbps: 900}
	recording := &scenario.Trace{Rows: []scenario.Row{{Conditions: rate}, {At: time.Minute, Conditions: rate}}}
	one := teach(Course{Workers: 1})
	if !bytes.Equal(one, teach(Course{Workers: 2})) {
		t.Error("two workers taught another net than one")
	}
	if bytes.Equal(one, teach(Course{Workers: 2, Recordings: []*scenario.Trace{recording}})) {
		t.Error("the recordings made no difference")
	}
}
