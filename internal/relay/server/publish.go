package server

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/redial"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// publishPatience allows for a handshake across the world.
	publishPatience = 2 * time.Second
	// firstRetry is short, as a cluster's nodes often start together.
	firstRetry = 50 * time.Millisecond
	// morePause is between pages of removals, and keeps within what a coordinator lets one relay ask.
	morePause = 50 * time.Millisecond
	// mostPerName is above the size of any cluster.
	mostPerName = 8
)

// publish follows a coordinator's name as it moves. One with several addresses may stand for as many coordinators, and each needs to be told.
func (s *Server) publish(ctx context.Context, name string) {
	var telling sync.WaitGroup
	defer telling.Wait()
	tell := func(addrs ...string) context.CancelFunc {
		ctx, stop := context.WithCancel(ctx)
		for _, addr := range addrs {
			telling.Go(func() { s.publishTo(ctx, name, addr) })
		}
		return stop
	}
	stop := tell(name)
	var known []string
	for pause := time.Duration(0); wait.For(ctx, pause); {
		var found []string
		for _, a := range redial.Several(ctx, net.DefaultResolver, name, mostPerName) {
			found = append(found, a.String())
		}
		switch pause = redial.Every; {
		case len(found) == 0 || slices.Equal(found, known):
			continue
		case len(found) > 1:
			stop()
			stop = tell(found...)
		case known != nil:
			stop()
			stop = tell(name)
		}
		known = found
	}
}

// publishTo keeps one coordinator told of the relay's state. Each has its own
// goroutine and connection, so one that hangs delays no other.
func (s *Server) publishTo(ctx context.Context, name, addr string) {
	identity := s.identity.Load()
	c := client.ForNode(identity, nil)
	defer func() { s.takeLeave(c, addr); c.End() }()
	const complainAfter = 5
	failures, told, fits := 0, new(exchange), true
	for {
		if renewed := s.identity.Load(); renewed.Expires().Sub(identity.Expires()) > auth.IdentityLife/2 {
			c.End()
			identity, c = renewed, client.ForNode(renewed, nil)
		}
		pause := table.ReportEvery
		err := s.publishOnce(ctx, c, addr, told, fits)
		if fits = !errors.As(err, new(meet.Mismatch)); err == nil {
			s.cells.learn(name, slices.Contains(s.config.Coordinators, name), told.Bulletin)
			if told.More || told.Census {
				pause = morePause
			}
			if failures >= complainAfter {
				s.config.Log.Info("coordinator is back", "addr", addr)
			}
			failures = 0
		} else {
			c.Close() // the connection may be dead without knowing it
			pause = min(pause, firstRetry<<min(failures, complainAfter))
			if failures++; failures == complainAfter {
				s.config.Log.Warn("cannot report to a coordinator", "addr", addr, "err", err)
			}
		}
		if !wait.For(ctx, pause) {
			return
		}
	}
}

// An exchange is a coordinator's last bulletin, and how many signs of life it has had.
type exchange struct {
	client.Bulletin
	signs uint64
}

// publishOnce replaces the coordinator's last bulletin with its next. One that does not fit is offered no seats, or it would send parties here that could not play.
func (s *Server) publishOnce(ctx context.Context, c *client.Client, addr string, last *exchange, fits bool) error {
	ctx, cancel := context.WithTimeout(ctx, publishPatience)
	defer cancel()
	said := client.Publication{Entry: s.entry(), Knock: true, Troubles: s.troubles.list(), Removals: last.Removals, Quiet: s.relay.Quiet(s.clock.now(), last.Notified)}
	said.NoTable = !s.cells.wantsTable(last.Cell)
	var signs uint64
	if said.Signs, signs = s.relay.Digests().Signs(last.Cell, last.signs); last.Census {
		said.Seats = new(append([]uint32{}, s.relay.HeardSeats()...))
	}
	if !fits {
		said.Load = table.Load{}
	}
	bulletin, err := c.Publish(ctx, addr, said)
	if err != nil {
		return err
	}
	now := s.clock.now()
	if *last = (exchange{bulletin, signs}); !bulletin.NoTable {
		s.relay.Learn(now, bulletin.Relays)
	}
	s.relay.HeardCell(now, bulletin.Cell, bulletin.Cells)
	s.relay.Notify(now, bulletin.Notified, s.plane.Send)
	s.relay.Void(now, bulletin.Void) // afterwards, so that a party is notified before it is unseated
	s.relay.Digests().Put(now, bulletin.Cell, bulletin.Digest)
	s.listed.Store(int64(now))
	return nil
}
