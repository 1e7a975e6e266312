package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
)

const (
	// emptyLimit is how long a party waits with no session, so that its client can start again.
	emptyLimit = dialLimit + 5*time.Second
	// hangupLimit is the SDK's wait for a party that cannot be reached, and some more for the report.
	hangupLimit = 25 * time.Second
)

// A party is one token's place in a call, and the browser's sessions with it.
type party struct {
	call    Call
	dialled time.Time
	site    string // of the page that dialled, if one did
	name    string // of its call and itself
	device  string // if it is not the gateway's own
	board   board
	studio  *studio
	leaving context.Context
	leave   context.CancelFunc
	gone    chan struct{} // closed once it has hung up
	empty   *time.Timer
	// admitted is set once the party has had a session, and so a good token.
	admitted atomic.Bool

	mu       sync.Mutex
	sessions map[string]*session
	// publisher is the id of the newest session that sends.
	publisher string
}

// mostSessions is twice what a client needs in a call of eight.
const mostSessions = 16

func newParty(call Call) *party {
	p := &party{call: call, dialled: time.Now(), gone: make(chan struct{}), sessions: map[string]*session{}}
	p.leaving, p.leave = context.WithCancel(context.Background())
	p.empty = time.AfterFunc(emptyLimit, p.leave)
	p.studio = newStudio(call, &p.board)
	p.announce()
	return p
}

// announce tells the others what no tool sends, or they would wait for it and score its absence, and what tools watch.
// Its caller holds mu, or has yet to share p.
func (p *party) announce() {
	state := harborline.State{Muted: true, CameraOff: true}
	if s := p.sessions[p.publisher]; s != nil {
		state.Muted, state.CameraOff = !s.has(webrtc.RTPCodecTypeAudio), !s.has(webrtc.RTPCodecTypeVideo)
	}
	p.call.SetState(state)
	var watchers []Watcher
	for _, s := range p.sessions {
		if s.screen != nil {
			watchers = append(watchers, Watcher{s.screen.from, s.has(webrtc.RTPCodecTypeAudio), s.has(webrtc.RTPCodecTypeVideo)})
		}
	}
	p.call.Watch(watchers)
}

// run carries media until the party leaves, and then hangs up.
func (p *party) run() {
	var carrying sync.WaitGroup
	carrying.Go(p.play)
	var putOut string
	carrying.Go(func() {
		for _, e := range p.call.Events() {
			if e, ok := e.(harborline.Ended); ok {
				putOut = "The party is out of the call (" + e.Why + "). "
			}
			p.board.note(e)
		}
	})
	accepted := make(chan error, 1) // perhaps after its client has given up
	go func() { accepted <- p.call.Accepted(p.leaving) }()
	p.studio.run(p.leaving)

	p.mu.Lock()
	sessions := p.sessions
	p.sessions = nil
	p.mu.Unlock()
	for _, s := range sessions {
		s.close()
	}
	ended := "The call never began."
	if p.admitted.Load() || <-accepted == nil {
		ended = p.hangUp()
	}
	p.call.Close()
	carrying.Wait()
	p.board.change(func(s *Status) { s.Ended = putOut + ended })
}

func (p *party) hangUp() (outcome string) {
	ctx, cancel := context.WithTimeout(context.Background(), hangupLimit)
	defer cancel()
	report, err := p.call.Hangup(ctx)
	if err != nil {
		slog.Warn("hung up", "err", err)
		return "The call ended: " + err.Error()
	}
	slog.Info("hung up", "report", report.ID())
	return "Report " + report.ID() + " is stored."
}

// play shows the other parties' frames until the call ends. One counts as played only if some watcher was sent it in time.
func (p *party) play() {
	defer p.leave()
	for {
		f, err := p.call.Read(context.Background())
		if err != nil {
			return
		}
		played, unshown := false, ""
		for _, s := range p.all() {
			if s.screen == nil {
				continue
			}
			if s.screen.from == "" {
				p.mu.Lock()
				s.screen.from = f.From
				p.announce()
				p.mu.Unlock()
			}
			sent, needsKey := s.screen.show(f)
			unshown = cmp.Or(unshown, s.screen.unshown)
			if played = played || sent; needsKey {
				p.call.AskForKey(f.From)
			}
		}
		p.board.set(func(s *Status) *string { return &s.Unshown }, unshown)
		p.call.Confirm(f, played)
	}
}

func (p *party) all() []*session {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.sessions))
}

var errHungUp = refuse(http.StatusConflict, "this party has hung up")

// attach adds a session. A publisher takes the place of any earlier one.
func (p *party) attach(s *session) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leaving.Err() != nil {
		return errHungUp
	}
	if len(p.sessions) >= mostSessions {
		return refuse(http.StatusTooManyRequests, "this party has its %d sessions", mostSessions)
	}
	if s.screen == nil {
		for _, old := range p.sessions {
			if old.screen == nil {
				go old.close()
			}
		}
		p.studio.take(s)
		p.publisher = s.id
	}
	p.sessions[s.id] = s
	p.announce()
	p.admitted.Store(true)
	p.empty.Stop()
	s.pc.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateFailed || state == webrtc.PeerConnectionStateClosed {
			p.detach(s.id, true)
		}
	})
	return nil
}

// end is for a client that ends a session itself. With the last one, the party hangs up.
func (p *party) end(id string) bool { return p.detach(id, false) }

func (p *party) detach(id string, linger bool) (found bool) {
	p.mu.Lock()
	s := p.sessions[id]
	if delete(p.sessions, id); s != nil {
		if p.announce(); len(p.sessions) == 0 && linger {
			p.empty.Reset(emptyLimit)
		} else if len(p.sessions) == 0 {
			p.leave() // at once, so that the client's next offer dials afresh
		}
	}
	p.mu.Unlock()
	if s != nil {
		s.close()
	}
	return s != nil
}
