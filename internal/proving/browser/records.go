package browser

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/record"
)

// A tap is a frame as a page saw it pass.
type tap struct {
	Kind  string
	Way   string  // sent, arrived or shown
	Ms    float64 // since the Unix epoch
	Stamp uint32
	Bytes int
	Key   bool
}

func (t tap) at() time.Time { return time.UnixMicro(int64(t.Ms * 1000)) }

func readTaps(path string) (taps []tap, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); ; {
		var t tap
		if err := lines.Decode(&t); errors.Is(err, io.EOF) {
			return taps, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		taps = append(taps, t)
	}
}

// WritePeerRecords writes, in dir, the records of two peers whose capture ended at end.
// If they held frames back, dir/unbuffered gets what the same call would score if they had not.
func WritePeerRecords(shared, dir string, peers [2]Peer, end time.Time) error {
	if peers[0].Delay > 0 || peers[1].Delay > 0 {
		if err := WritePeerRecords(shared, filepath.Join(dir, "unbuffered"), [2]Peer{{Name: peers[0].Name}, {Name: peers[1].Name}}, end); err != nil {
			return err
		}
	}
	var taps [2][]tap
	var lines [2][]record.Entry
	for i, p := range peers {
		var err error
		if taps[i], err = readTaps(tapsIn(shared, p.Name)); err != nil {
			return err
		}
	}
	for from, sender := range peers {
		to := 1 - from
		for _, kind := range []event.Kind{event.Video, event.Audio} {
			frames := follow(kind, taps[from], taps[to], end)
			if kind == event.Video && peers[to].Delay > 0 {
				shown := firstTimes(taps[to], kind, "shown")
				for i := range frames {
					frames[i].usable = shown[frames[i].Stamp]
				}
			}
			lines[from], lines[to] = append(lines[from], capturesOf(frames)...), append(lines[to], verdictsOn(frames, sender.Name)...)
		}
	}
	return errors.Join(write(dir, peers[0].Name, lines[0]), write(dir, peers[1].Name, lines[1]))
}

// firstTimes says when each frame first went one way, by its timestamp.
func firstTimes(taps []tap, kind event.Kind, way string) map[uint32]time.Time {
	times := map[uint32]time.Time{}
	for _, t := range slices.Backward(taps) {
		if t.Kind == kind.String() && t.Way == way {
			times[t.Stamp] = t.at()
		}
	}
	return times
}

// A flight is one frame's way. It is usable once it and the frames that it leans on have arrived; a zero time is never.
type flight struct {
	tap
	captured, arrived, usable time.Time
}

// follow dates frames by their timestamps. Without temporal layers, each picture leans on the one before.
func follow(kind event.Kind, sent, arrived []tap, end time.Time) (frames []flight) {
	arrivals := firstTimes(arrived, kind, "arrived")
	clock := [...]captureClock{event.Audio: audioClock, event.Video: videoClock}[kind]
	var reference time.Time
	for _, t := range sent {
		if t.Kind != kind.String() || t.Way != "sent" {
			continue
		}
		f := flight{tap: t, captured: clock.Captured(t.Stamp, t.at()), arrived: arrivals[t.Stamp]}
		if f.captured.After(end) {
			break
		}
		f.usable = f.arrived
		if leans := kind == event.Video && !t.Key; leans && !f.arrived.IsZero() && (reference.IsZero() || reference.After(f.arrived)) {
			f.usable = reference
		}
		frames, reference = append(frames, f), f.usable
	}
	return frames
}

func capturesOf(frames []flight) (lines []record.Entry) {
	for n, f := range frames {
		line := record.Capture{Kind: f.Kind, Frame: n, Bytes: f.Bytes, Key: f.Key}
		if f.Kind == event.Video.String() && !f.Key && n > 0 {
			line.Ref = new(uint32(n - 1))
		}
		lines = append(lines, record.Entry{Micros: f.captured.UnixMicro(), Line: line})
	}
	return lines
}

// verdictsOn is as kind as the rules allow: a frame plays the moment it is usable, with no time for a
// jitter buffer or a decoder. One that overtook others waits for those that are still in time.
func verdictsOn(frames []flight, from string) (lines []record.Entry) {
	var played time.Time
	for n, f := range frames {
		due, at := f.captured.Add(harborline.Deadline), f.usable
		if at.Before(played) {
			at = played
		}
		lost := record.Lost{From: from, Kind: f.Kind, Frame: n, Why: event.Late}
		switch {
		case f.arrived.IsZero():
			lost.Why = event.Incomplete
		case f.usable.IsZero():
			lost.Why = event.Undecodable
		case !at.After(due):
			played = at
			lines = append(lines, record.Entry{Micros: at.UnixMicro(), Line: record.Play{From: from, Kind: f.Kind, Frame: n, Bytes: f.Bytes, Path: "direct"}})
			continue
		}
		lines = append(lines, record.Entry{Micros: due.UnixMicro(), Line: lost})
	}
	return lines
}

func write(dir, party string, lines []record.Entry) error {
	os.Remove(filepath.Join(dir, party+".jsonl")) // an earlier run's
	log, err := record.Append(dir, party)
	if err != nil {
		return err
	}
	slices.SortStableFunc(lines, func(a, b record.Entry) int { return cmp.Compare(a.Micros, b.Micros) })
	for _, e := range lines {
		log.Write(time.Duration(e.Micros)*time.Microsecond, e.Line)
	}
	return log.Close()
}
