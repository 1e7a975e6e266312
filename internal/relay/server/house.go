package server

import (
	"context"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/cpu"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// warnEvery is how often the log repeats one cause of refusals.
	warnEvery = time.Minute
	// leastStall is a quarter of a frame's deadline. A busy machine adds less than that to a sleep, and the packets' own wait shows it.
	leastStall = 100 * time.Millisecond
	// leavePatience allows for a handshake across the world, and is all that a coordinator which hangs can delay an exit.
	leavePatience = time.Second
)

// keepHouse frees abandoned seats, and tells the relay how it is really doing.
func (s *Server) keepHouse(ctx context.Context) {
	last, warned := s.totals(), map[table.Cause]time.Duration{}
	var theft cpu.Theft
	for pause := pulseEvery; wait.For(ctx, pause); {
		now, totals := s.clock.now(), s.totals()
		loss, delay, traffic := totals.since(last)
		stalled := time.Duration(s.stalled.Swap(0)).Seconds() / (totals.at - last.at).Seconds()
		last = totals
		if s.config.OwnsProcess {
			s.relay.Lose(max(stalled, theft.Share()))
		}
		s.relay.Observe(now, loss, delay)
		s.relay.Carry(traffic)
		s.warnOfStrain(now, warned)
		pause = s.relay.Tick(now, s.plane.Send) - now
	}
}

// warnOfStrain logs why parties are turned away. Most do not even ask a relay that says it is full, so that is logged too.
func (s *Server) warnOfStrain(now time.Duration, warned map[table.Cause]time.Duration) {
	strain := s.relay.Strain()
	for _, cause := range table.Causes {
		refused := strain.Refused[cause]
		if turnsAway := refused > 0 || strain.Full == cause; turnsAway && cause.Advice() != "" && now-warned[cause] > warnEvery {
			warned[cause] = now
			s.config.Log.Warn("turning parties away: "+cause.Advice(), "cause", cause, "refused_lately", refused, "calls", s.relay.Load().Calls, "budget_used", strain.Used)
		}
	}
}

// Drain asks the calls to leave, or with false takes calls again.
func (s *Server) Drain(on bool) {
	if on != s.relay.Load().Draining {
		s.config.Log.Info("drain", "on", on, "calls", s.relay.Load().Calls)
	}
	s.drained.Store(on)
	s.relay.Drain(on)
}

// WaitEmpty returns once the last call has left, or ctx has ended.
func (s *Server) WaitEmpty(ctx context.Context) {
	for s.relay.Load().Calls > 0 && wait.For(ctx, 20*time.Millisecond) {
	}
}

// takeLeave tells a coordinator once more that the relay drains, if it does. One with no calls stops before its next report is due, and would be taken for dead.
func (s *Server) takeLeave(c *client.Client, addr string) {
	if !s.drained.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), leavePatience)
	defer cancel()
	if _, err := c.Publish(ctx, addr, client.Publication{Entry: s.entry()}); err != nil {
		s.config.Log.Warn("a coordinator was not told that the relay leaves, so status may need --forget", "addr", addr, "err", err)
	}
}
