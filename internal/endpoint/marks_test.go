package endpoint_test

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

func (d *device) point(m event.Mark) {
	d.w.t.Helper()
	if err := d.Point(m); err != nil {
		d.w.t.Fatal(err)
	}
}

func (d *device) wantMark(want event.Mark) {
	d.w.t.Helper()
	if all := eventsOf[event.MarkChange](d); len(all) == 0 || !reflect.DeepEqual(all[len(all)-1].Mark, want) {
		d.w.t.Errorf("%v was last shown %v, want %v", d.label, all[max(len(all)-1, 0):], want)
	}
}

func TestEveryoneGetsTheNewestMarkThroughLossAndNoBacklogOfOlderOnes(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed)
		in := w.gather("tech", "expert", "third")
		w.loss = 0.1
		m := event.Mark{Party: "tech", Frame: 17, Lines: [][]event.Point{{{1, 0}}, nil}}
		for range event.MaxMarkPoints - 1 { // half a megabyte, if each were sent
			m.Lines[1] = append(m.Lines[1], event.Point{0.2, 1})
			in[1].point(m)
			w.run(2 * time.Millisecond)
		}
		w.loss = 0
		w.run(3 * time.Second)
		in[0].wantMark(m)
		in[2].wantMark(m)
		in[1].point(event.Mark{})
		w.run(time.Second)
		in[0].wantMark(event.Mark{})
	}
}

func TestAMarkNamesTheSendersOwnTickThoughTheTrackWasPublishedBefore(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("tech", "expert")
	tech, expert := in[0], in[1]
	var shown frame.Played
	expert.read = func(f frame.Played) {
		if f.TrackName == "exam" {
			shown = f
		}
	}
	for range 2 {
		track, _ := tech.Publish(w.now(), event.Track{Name: "exam", Content: event.Detail}, 0)
		w.run(time.Second)
		if shown.Number > 0 {
			expert.point(event.Mark{Party: "tech", Track: "exam", Frame: shown.Number})
			w.run(time.Second)
			tech.wantMark(event.Mark{})
		}
		expert.Want(w.now(), "tech", "exam", endpoint.Want{On: true})
		for tick := range byte(90) {
			var made []frame.Encoding
			for _, o := range track.Orders(w.now()) {
				made = append(made, frame.Encoding{Layer: o.Layer, Key: true, Data: []byte{tick}})
			}
			track.WriteVideo(w.now(), w.now(), made)
			w.run(time.Second / 30)
		}
		w.run(time.Second)
		expert.point(event.Mark{Party: "tech", Track: "exam", Frame: shown.Number})
		w.run(time.Second)
		own := event.Mark{Party: "tech", Track: "exam", Frame: uint32(shown.Data[0])}
		tech.wantMark(own)
		tech.point(own)
		w.run(time.Second)
		expert.wantMark(event.Mark{Party: "tech", Track: "exam", Frame: shown.Number})

		track.Close(w.now())
		w.run(time.Second)
		tech.wantMark(event.Mark{})
		expert.wantMark(event.Mark{})
	}
}

func TestAMarkNeverLandsOnAPictureOfALaterStay(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("tech", "expert")
	m := event.Mark{Party: "tech", Frame: 5}
	in[1].point(m)
	in[0].Hangup(w.now())
	w.run(10 * time.Second)
	back := w.gather("tech")[0]
	back.wantMark(event.Mark{})
	if err := in[1].Point(m); !errors.Is(err, endpoint.ErrNoTrack) {
		t.Errorf("got %v", err)
	}
	in[1].point(event.Mark{Party: "tech", Stay: 1, Frame: 5})
	w.run(time.Second)
	back.wantMark(m)
}

func TestAMarkThatCannotBeShownIsRefused(t *testing.T) {
	expert := newWorld(t, 1).gather("tech", "expert")[1]
	on := func(points ...event.Point) event.Mark {
		return event.Mark{Party: "tech", Lines: [][]event.Point{points}}
	}
	for i, m := range []event.Mark{
		on(), on(event.Point{-0.1, 0}), on(event.Point{0, 1.1}), on(event.Point{0, float32(math.NaN())}),
		on(slices.Repeat([]event.Point{{}}, event.MaxMarkPoints+1)...),
		{Party: "nobody"}, {Party: "tech", Track: "microphone"}, {Party: "expert", Track: "screen"}, {Lines: [][]event.Point{{{}}}},
	} {
		if expert.Point(m) == nil {
			t.Errorf("took mark %d", i)
		}
	}
}

func FuzzMark(f *testing.F) {
	f.Add(body.Mark{Party: "tech", Frame: 7, Lines: [][]event.Point{{{0, 1}}, {{0.5, 0.5}}}}.Append(nil))
	f.Add(body.Mark{Lines: [][]event.Point{{}}}.Append(nil))
	f.Add(body.Mark{Lines: slices.Repeat([][]event.Point{{{}}}, event.MaxMarkPoints+1)}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := body.ParseMark(b); err == nil && (event.CheckLines(m.Lines) != nil || int(m.Stream) >= len(body.Tracks{})) {
			t.Errorf("took %v", m)
		}
	})
}
