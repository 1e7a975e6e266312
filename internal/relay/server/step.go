package server

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Parties time their frames by a relay's clock, so it never jumps. When the machine's date does, the relay sends its calls away and starts again.

const (
	// harmlessStep takes less from a frame's deadline than is worth moving calls for.
	harmlessStep = 10 * time.Millisecond
	// stepSpread keeps busy relays whose dates are stepped together, as at a leap second, from draining together.
	stepSpread = 2 * time.Minute
	// stepGrace is for the calls to move. It is short since a lone relay takes no call meanwhile.
	stepGrace = 3 * time.Second
	// queuesFreed is for Linux, which takes a card's queues back from closed AF_XDP sockets in the background.
	queuesFreed = 200 * time.Millisecond
)

// AwaitStep reports true once the relay should make way for [Server.Again], and false when ctx ends.
// A relay that its operator has drained stays as it is.
func (s *Server) AwaitStep(ctx context.Context) bool {
	turn := rand.N(stepSpread)
	for sound := time.Now(); wait.For(ctx, time.Second); {
		if load := s.relay.Load(); !s.stepped.Load() || load.Draining {
			sound = time.Now()
		} else if lasted := time.Since(sound); lasted > stepGrace && (load.Calls == 0 || lasted > turn) {
			if _, err := s.config.Public.Open(); err != nil {
				s.config.Log.Warn("the date has been stepped, but the relay could not start again", "err", err)
				wait.For(ctx, time.Minute)
				sound = time.Now()
				continue
			}
			s.config.Log.Warn("the date has been stepped, so the relay drains and starts again", "by", s.clock.offDate())
			s.relay.Drain(true)
			grace, cancel := context.WithTimeout(ctx, stepGrace)
			s.WaitEmpty(grace)
			cancel()
			break
		}
	}
	return ctx.Err() == nil
}

// entry shows a relay that drains for a step as full. The coordinators forget one that drains, and would not miss it if it never came back.
func (s *Server) entry() table.Entry {
	e := s.relay.Entry()
	if e.Draining && !s.drained.Load() {
		e.Draining, e.Reserve, e.Squeezed = false, e.Capacity, 0
	}
	return e
}

// Again is Listen, for a relay whose Run has returned.
func (s *Server) Again() (*Server, error) {
	if s.kernel != nil && s.web != nil {
		time.Sleep(queuesFreed)
	}
	c := s.given
	c.Listen, c.Keys = s.Addr(), s.identity.Load()
	next, err := Listen(c)
	if err == nil {
		next.Drain(s.drained.Load())
	}
	return next, err
}
