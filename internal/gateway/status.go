package gateway

import (
	"maps"
	"sync"

	"github.com/harborline/harborline"
)

// Status is what a client needs to steer its encoder, and to say why.
type Status struct {
	// Kbps is the encoder's target. While Hold is set, the camera's pictures should not be encoded.
	Kbps int  `json:"kbps"`
	Hold bool `json:"hold"`
	// Halved asks for a picture of half the width and height.
	Halved bool `json:"halved"`
	// Peers are the other parties, by name.
	Peers map[string]Peer `json:"peers"`
	// Unproven says what to set, while frames cannot be shown to be in time.
	Unproven string `json:"unproven,omitempty"`
	// Unsent says why nothing is being sent of a kind that the tool has offered.
	Unsent struct {
		Audio string `json:"audio,omitempty"`
		Video string `json:"video,omitempty"`
	} `json:"unsent,omitzero"`
	// Unshown says why a tool that watches is not given the pictures that come for it.
	Unshown string `json:"unshown,omitempty"`
	// Keyless says what to do about a tool that does not make a key frame when it is asked to.
	Keyless string `json:"keyless,omitempty"`
	// Unfit says what to change in a tool whose frames do not come at the pace that a call plans for.
	Unfit string `json:"unfit,omitempty"`
	// Apart says why the call has parties that this one cannot meet, if it has had any: "split" or "token_expired".
	Apart string `json:"apart,omitempty"`
	// Ended says what became of the report, once the party has hung up.
	Ended string `json:"ended,omitempty"`
}

// A Peer is how sending to one party goes.
type Peer struct {
	Why         string `json:"why"`
	Path        string `json:"path"`
	RoomKbps    int    `json:"room_kbps"`
	LossPct     int    `json:"loss_pct"`
	DelayMs     int    `json:"delay_ms"`
	Unreachable bool   `json:"unreachable"`
	Recorder    bool   `json:"recorder,omitempty"`
	NoPicture   bool   `json:"no_picture,omitempty"`
	Telephone   bool   `json:"telephone,omitempty"`
}

// A board holds the latest Status, for readers that must never hold up the call. The zero value is ready.
type board struct {
	mu      sync.Mutex
	status  Status
	changed chan struct{}
}

// read returns the status, and a channel that is closed when it is out of date.
func (b *board) read() (Status, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	status := b.status
	status.Peers = maps.Clone(status.Peers)
	return status, b.changed
}

func (b *board) worstLossPct() (pct int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, p := range b.status.Peers {
		pct = max(pct, p.LossPct)
	}
	return pct
}

func (b *board) change(f func(*Status)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.status.Peers == nil {
		b.status.Peers = map[string]Peer{}
	}
	if f(&b.status); b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// set changes one sentence, and wakes nobody if that stays as it is.
func (b *board) set(field func(*Status) *string, to string) {
	b.mu.Lock()
	same := *field(&b.status) == to
	if b.mu.Unlock(); !same {
		b.change(func(s *Status) { *field(s) = to })
	}
}

func (b *board) changePeer(name string, f func(*Peer)) {
	b.change(func(s *Status) {
		if p, ok := s.Peers[name]; ok {
			f(&p)
			s.Peers[name] = p
		}
	})
}

func (b *board) note(e harborline.Event) {
	switch e := e.(type) {
	case harborline.Peer:
		b.change(func(s *Status) {
			if s.Peers[e.Party] = (Peer{Recorder: e.Recorder, NoPicture: e.NoPicture, Telephone: e.Telephone}); e.Left {
				delete(s.Peers, e.Party)
			}
		})
	case harborline.Decision:
		b.changePeer(e.To, func(p *Peer) { p.Why, p.Path = e.Why, e.Path })
	case harborline.Unproven:
		b.change(func(s *Status) { s.Unproven = e.Advice })
	case harborline.Apart:
		b.change(func(s *Status) { s.Apart = e.Why })
	case harborline.Reach:
		if e.Unmet {
			b.note(harborline.Peer{Party: e.Party, Left: e.Left})
		}
		b.changePeer(e.Party, func(p *Peer) { p.Unreachable = !e.Reachable })
	case harborline.Forecast:
		b.changePeer(e.To, func(p *Peer) {
			if e.Path == p.Path {
				p.RoomKbps, p.LossPct, p.DelayMs = int(e.Kbps), int(e.LossPct+0.5), int(e.Delay.Milliseconds())
			}
		})
	}
}
