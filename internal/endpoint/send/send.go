// Package send turns one party's frames into packets for all the others. It
// keeps a forecast for each path, and follows the plan for rate, repair and path.
package send

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/repair"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/share"
	"github.com/harborline/harborline/internal/report"
	"github.com/harborline/harborline/internal/wire"
)

// Network is what a Sender needs from the rest of its endpoint.
type Network interface {
	// These five are the route.Router's.
	Candidates(peer wire.Slot) []route.Candidate
	Want(now time.Duration, p route.Path)
	Insure(now time.Duration)
	Detours(p route.Path) []route.Path
	SetThin(thin bool)
	// Send seals a Media body and sends it by p's near leg and relay to the given lanes.
	// It returns the packet's counter.
	Send(now time.Duration, p route.Path, to wire.Mask, body []byte) (counter uint32, ok bool)
}

// Config is what a Sender is made with.
type Config struct {
	Network Network
	// KeyFramesOnly and Reactive are as in the endpoint's Config.
	KeyFramesOnly, Reactive bool
	Rand                    *rand.Rand
	Events                  event.Sink
}

// A Sender sends one party's media. It is not safe for concurrent use.
type Sender struct {
	Config
	peers      []*peer
	layers     [frame.MaxLayers]layer
	audio      audio
	pacer      pacer
	chatter    chatter
	group      share.Group
	beacons    beacons
	roomForTwo bool // copies of the video, on the uplink
	thin       bool // the uplink is, and last was not at roomyAt
	roomyAt    time.Duration

	captured body.Counts
	moves    []report.Move

	// Scratch space.
	odds   repair.Odds
	steps  []repair.Step
	orders []frame.Order
}

// New returns a Sender with nobody to send to.
func New(c Config) *Sender {
	s := &Sender{Config: c}
	for i := range s.layers {
		s.layers[i].index = i
	}
	return s
}

// Add starts sending to a party.
func (s *Sender) Add(now time.Duration, slot wire.Slot, name string) {
	s.Remove(slot)
	p := &peer{slot: slot, name: name, heard: now, needKey: true}
	s.peers = append(s.peers, p)
	s.group.Join(&p.Member)
}

// Remove stops sending to a party.
func (s *Sender) Remove(slot wire.Slot) {
	for i, p := range s.peers {
		if p.slot == slot {
			s.peers = append(s.peers[:i], s.peers[i+1:]...)
			s.group.Leave(&p.Member)
			s.forget(slot)
			return
		}
	}
}

// forget clears what was sent to a slot, so that its next holder starts afresh.
func (s *Sender) forget(slot wire.Slot) {
	for i := range s.layers {
		for _, f := range slices.Concat(s.layers[i].frames, s.layers[i].kept) { // a reference can outlive its place in frames
			f.state[slot] = unsent
		}
	}
}

func (s *Sender) peer(slot wire.Slot) *peer {
	for _, p := range s.peers {
		if p.slot == slot {
			return p
		}
	}
	return nil
}

// Captured counts the ticks of the camera and the microphone so far.
func (s *Sender) Captured() body.Counts { return s.captured }

// Moves lists the changes of path so far.
func (s *Sender) Moves() []report.Move { return s.moves }

// Heard notes any sign of life from a party.
func (s *Sender) Heard(now time.Duration, slot wire.Slot) {
	if p := s.peer(slot); p != nil {
		p.heard = now
	}
}

// Jammed notes by how much a party's own media is being held up on its way here.
func (s *Sender) Jammed(slot wire.Slot, by plan.Jam) {
	if p := s.peer(slot); p != nil {
		p.jam = by
	}
}

// Report takes a party's report. Lead is a best guess at how far its clock is ahead of ours.
func (s *Sender) Report(now time.Duration, slot wire.Slot, f *body.Report, lead time.Duration) {
	p := s.peer(slot)
	if p == nil || !p.report(now, f, lead) {
		return
	}
	for i := range s.layers {
		s.layers[i].report(p, f.Layers[i])
	}
	s.look(now, p)
	if s.group.Shared() {
		s.group.Report(now, &p.Member, f)
	}
	s.repair(now)
	s.audio.review()
}

// Poll sends what is due, and returns when to poll again.
func (s *Sender) Poll(now time.Duration) time.Duration {
	for _, p := range s.peers {
		if s.followRoutes(now, p) {
			s.look(now, p)
			s.repair(now)
			s.audio.review()
		}
	}
	return s.transmit(now)
}

// Reports go every reportEvery, but take at most reportShare of a thin uplink.
const (
	reportEvery    = 30 * time.Millisecond
	slowestReports = 90 * time.Millisecond
	reportShare    = 0.03
	reportSize     = 90.0
)

// ReportEvery is how far apart our reports to a party should be, since they share the uplink with our media.
func (s *Sender) ReportEvery(slot wire.Slot) time.Duration {
	switch p := s.peer(slot); {
	case s.group.Shared():
		return s.group.ReportEvery()
	case p != nil && p.outlook.Braced:
		return 2 * reportEvery // they may all be waiting in a queue
	case p != nil && p.outlook.Measured:
		return min(max(time.Duration(reportSize/(reportShare*p.outlook.Train)*float64(time.Second)), reportEvery), slowestReports)
	}
	return reportEvery
}
