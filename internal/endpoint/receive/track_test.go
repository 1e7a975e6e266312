package receive

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// Every stream gets the same frame numbers, and lacks the one that is its own index.
func TestEachTrackHasItsOwnVerdicts(t *testing.T) {
	const frames, tick = 10, 20 * time.Millisecond
	now := time.Second
	lead := new(clock.Lead)
	lead.Arrived(now, now, 0)
	lead.Claimed(now, now, clock.Claim{Lead: 10 * time.Millisecond})
	var read, seq body.Counts
	r := New(0, "tech", body.Counts{}, lead, func(time.Duration, event.Event) {})
	for id := range event.Streams {
		r.Want(now, id, true, 0)
	}
	for n := range uint32(frames + 20) {
		for id := range event.Streams {
			m := body.Media{Audio: []body.Audio{{Track: id.Track(), Number: n, Captured: now, Data: []byte{1}}}}
			if id.Kind() == event.Video {
				whole := body.Video{Captured: now, Data: []byte{1}}.Append(nil)
				m = body.Media{Tail: body.Source, Track: id.Track(), Seq: seq[id], Data: body.Piece{Frame: n, Count: 1, Data: whole}.Append(nil)}
			}
			if seq[id]++; n < frames && n != uint32(id) {
				r.Media(now, 1+n*uint32(event.Streams)+uint32(id), &m, "direct")
			}
		}
		now += tick
		for f, ok := r.Read(now); ok; f, ok = r.Read(now) {
			read[f.Stream()]++
		}
	}
	var report body.Report
	r.Report(now, 0, new(Downlinks), &report)
	_, played, lost := r.Counts()
	for id := range event.Streams {
		if read[id] != frames-1 || played[id] != frames-1 || lost[id] != 1 {
			t.Errorf("stream %d: read %d, played %d and lost %d", id, read[id], played[id], lost[id])
		}
		if listed := report.Video[id.Track()].Layers[0]; id.Kind() == event.Video && (listed.Has(uint32(id)) || !listed.Has(uint32(id)-1)) {
			t.Errorf("stream %d is reported as %+v", id, listed)
		}
	}
}
