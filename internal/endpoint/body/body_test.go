package body

import (
	"reflect"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/clock"
)

func sampleReport() Report {
	l := Leg{Lane: 9, Behind: 300, Stamp: 65000, Wait: 20 * time.Millisecond, Since: 3 * time.Second}
	for i, v := range fields(&l.Model) {
		*v = scales[i].values[20*i] // a model is rounded to its scales
	}
	return Report{
		For: 2, Now: 3 * time.Second, Newest: 900, Acks: []byte{0xfe, 1},
		Video: [4]Picture{{Layers: [3]Layer{1: {Newest: 88, Usable: 0xfffffff7}}, NeedKey: true}}, Legs: []Leg{l},
	}
}

func samplePresence() Presence {
	return Presence{
		Sent: time.Second, Echoes: []Echo{{Run: 9, Sent: 20 * time.Millisecond, Claim: clock.Claim{Lead: -time.Hour, Declared: time.Second}}},
		Timed: true, Offset: clock.Offset{Least: 57 * 365 * 24 * time.Hour, Most: 57*365*24*time.Hour + 5*time.Millisecond}, Floor: 60 * time.Millisecond,
		Introduction: &Introduction{Certificate: []byte("tech"), Captured: Counts{50, 30}}, Route: []byte{1, 2},
	}
}

func sampleMedia() (Media, []byte) {
	m := Media{
		Sent:  77,
		Audio: []Audio{{Number: 4, Skipped: 2, Captured: 80 * time.Millisecond, Data: []byte("hello")}},
		Tail:  Repair, Layer: 2, Seq: 70000, Count: 200, Seed: 3, Data: []byte("mix"),
	}
	return m, m.AppendTail(m.Audio[0].Append(StartMedia(nil, 77*time.Millisecond)))
}

func TestEveryBodyReadsBackAsWritten(t *testing.T) {
	same := func(got, want any, err error) {
		t.Helper()
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("read %+v, %v; wrote %+v", got, err, want)
		}
	}
	report, readReport := sampleReport(), Report{}
	_, _, err := readReport.ParseFor(2, 0, report.Append(new(Report).Append(AppendReports(nil, 0))))
	same(readReport, report, err)

	presence := samplePresence()
	readPresence, err := ParsePresence(presence.Append(nil))
	same(readPresence, presence, err)

	goodbye := Goodbye{
		For: 5, Sent: Reading{time.Hour, time.Second}, Leaving: true, Left: Reading{At: time.Minute}, Heard: []Crossing{{Arrived: Reading{At: time.Second}}},
		Owed: &Owed{End: Counts{3000, 1800}, MayEnd: Counts{3001, 1800}, Total: Counts{3002, 1800}}, Verdicts: &Verdicts{Lost: Counts{1, 2}, Assumed: Counts{3}},
	}
	readGoodbye, _, err := ParseGoodbye(goodbye.Append(nil))
	same(readGoodbye, goodbye, err)

	media, b := sampleMedia()
	var readMedia Media
	err = readMedia.Parse(b)
	same(readMedia, media, err)
}

func TestTheLargestRepairFitsADatagram(t *testing.T) {
	piece := Piece{Frame: 1<<32 - 1, Index: MaxPieces - 1, Count: MaxPieces, Data: make([]byte, MaxPiece)}
	const lengthPrefix = 2
	m := Media{Tail: Repair, Seq: 1<<32 - 1, Count: MaxWindow, Data: piece.Append(make([]byte, lengthPrefix))}
	if n := len(m.AppendTail(StartMedia(nil, 0))); n > Max {
		t.Errorf("%d bytes, want at most %d", n, Max)
	}
}

func FuzzParsers(f *testing.F) {
	report, presence := sampleReport(), samplePresence()
	_, media := sampleMedia()
	for _, seed := range [][]byte{report.Append(AppendReports(nil, 0)), presence.Append(nil), media, Goodbye{}.Append(nil), nil} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		new(Media).Parse(b)
		ParsePiece(b)
		ParseVideo(b)
		ParseSources(b)
		ParseWants(b)
		ParsePresence(b)
		ParseGoodbye(b)
		var r Report
		if _, found, err := r.ParseFor(2, 0, b); !found || err != nil {
			return
		}
		for _, l := range r.Legs {
			if !(l.Rate > 0 && l.Level > 0 && l.Usual > 0 && l.Loss < 1 && l.Run >= 1) {
				t.Fatalf("an absurd model: %+v", l.Model)
			}
		}
	})
}
