// Package extras plays what a scenario's party does beside its camera and microphone: tracks, wants and files.
// The simulator drives it with an endpoint, and a real party with the SDK.
package extras

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A Script is one party's part. Its times are the scenario's.
type Script struct {
	Party   string
	Stay    scenario.Window
	Encoder scenario.Encoder
	Limits  scenario.Limits
	Tracks  []scenario.Track
	// Wants has one for each of the others' tracks.
	Wants []scenario.Want
	Files []scenario.File
}

// ScriptOf returns a party's part.
func ScriptOf(s *scenario.Scenario, p *scenario.Party) *Script {
	script := &Script{Party: p.ID, Stay: s.Stay(p), Encoder: p.Encoder, Limits: p.Limits, Tracks: p.Tracks, Files: p.Files}
	for _, from := range s.Parties {
		for _, t := range from.Tracks {
			script.Wants = append(script.Wants, p.WantOf(from.ID, t.Name))
		}
	}
	return script
}

// A Call is what a script is played on. None of its methods waits, nor those of their results.
type Call interface {
	Publish(scenario.Track) (Track, error)
	Want(from, track string, w endpoint.Want) error
	OfferFile(to string, f event.File, hurry bool) (Outgoing, error)
	// NextFile accepts one of the files that are on offer, or returns nil.
	NextFile() (Incoming, event.FileOffer)
}

// A Player plays a script for one life of its party. Its steps may run at once, but each only in one goroutine.
type Player struct {
	*Script
	Call Call
	// Log takes its lines, for which the scenario starts at the true time Epoch. Past are those of its earlier lives.
	Log   *record.Log
	Epoch time.Duration
	Past  []record.Entry
	// Seed gives that of a track's media.
	Seed func(track string) uint64
	// A tick that is later than MissedAfter is written with nothing in it.
	MissedAfter time.Duration
}

// A Step does what is due, and returns when to call it again, or Never.
type Step func(now time.Duration) (next time.Duration)

const (
	// Never is after any stay.
	Never = time.Duration(1 << 61)
	// lookEvery is how often wants and files are seen to.
	lookEvery = 20 * time.Millisecond
)

// Wanting asks for the others' tracks.
func (p *Player) Wanting() Step {
	wanted := map[[2]string]bool{}
	for _, line := range record.All[record.Want](p.Past) {
		wanted[[2]string{line.From, line.Track}] = line.On
	}
	return func(now time.Duration) time.Duration {
		for _, w := range p.Wants {
			on, key := w.During == nil || w.During.Contain(now), [2]string{w.From, w.Track}
			if p.Call.Want(w.From, w.Track, endpoint.Want{On: on, Kbps: w.Kbps}) == nil && wanted[key] != on {
				wanted[key] = on
				p.Log.Write(p.Epoch+now, record.Want{From: w.From, Track: w.Track, On: on})
			}
		}
		return now + lookEvery
	}
}
