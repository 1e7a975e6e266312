package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

func TestACallWithNoPathIsToldAndScoredAsSuch(t *testing.T) {
	for _, pathFrom := range []time.Duration{10 * time.Second, time.Hour} {
		w := newWorld(t, 1)
		w.unrelayed = true
		w.After(pathFrom, func() { w.unrelayed = false })
		in := w.gather("a", "b")
		w.run(17 * time.Second)
		want := []event.Reach{{Party: "b", Unmet: true}, {Party: "b", Reachable: true}}
		if pathFrom == time.Hour {
			want = want[:1]
		}
		if !slices.Equal(in[0].reach, want) {
			t.Errorf("with a path from %v it was told %+v", pathFrom, in[0].reach)
		}
		dark := 18
		if heard := in[0].heard[in[1].label]; len(heard) > 0 {
			dark = int(heard[0]/time.Second) - 1
		}
		for _, d := range in {
			d.Hangup(w.now())
		}
		r := w.filed(30*time.Second, in...)[0]
		if len(r.Streams) != 1 || r.Streams[0].Seconds < 17 || r.Streams[0].FrozenSeconds < dark-1 || r.Streams[0].BadSeconds > dark+1 {
			t.Errorf("nothing played for %d of 18 s, and the report has %+v", dark, r.Streams)
		}
	}
}

func TestAPartyThatIsMetIsNeverSaidToBeUnreachable(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b", "c")
	in[2].Hangup(w.now())
	w.run(20 * time.Second)
	in = append(in, w.gather("d")...)
	w.run(20 * time.Second)
	for _, d := range in {
		if len(d.reach) > 0 {
			t.Errorf("%s was told %+v", d.label, d.reach)
		}
	}
}

// The application says nothing of it, and goes on writing ticks.
func TestAnUnpluggedCameraDoesNotCountAgainstTheNetwork(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	w.run(2 * time.Second)
	in[1].size = func(frame.Order) int { return 0 }
	w.run(10 * time.Second)
	in[1].size = nil
	w.run(5 * time.Second)
	for _, d := range in {
		d.Hangup(w.now())
	}
	if s := w.filed(5*time.Second, in...)[0].Streams[0]; s.BadSeconds > 0 || s.CameraOffSeconds < 10 || s.CameraOffSeconds > 12 {
		t.Errorf("%+v", s)
	}
}
