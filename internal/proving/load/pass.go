package load

import (
	"context"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/crowd"
)

// connectionLife is how long a party keeps connections of its own that it is not using.
const connectionLife = 15 * time.Second

// clients are two, as the SDK's are: a busy coordinator lets the connections for Hellos wait.
type clients struct{ hellos, reports *client.Client }

func newClients(pin auth.Pin) clients {
	return clients{client.ForHellos(pin, nil), client.New(pin, nil)}
}

func (c clients) close() {
	c.hellos.Close()
	c.reports.Close()
}

// A pass is how one party talks to the coordinators.
type pass struct {
	clients
	token string
	// ctx ends its Hellos when its call is over.
	ctx context.Context
	end context.CancelFunc
}

func (w *worker) pass(p *crowd.Party) *pass {
	if have := w.passes[p]; have != nil {
		return have
	}
	fresh := &pass{clients: w.shared}
	fresh.ctx, fresh.end = context.WithCancel(w.ctx)
	// Signing fails only for a bad name, and then the coordinators' refusals will show in the counts.
	fresh.token, _ = w.Keys.JoinToken(p.Call.Name(), p.Name(), time.Now(), w.Ramp+w.Scenario.Duration+time.Hour)
	if w.OwnConnections {
		fresh.clients = newClients(w.Keys.Pin)
		time.AfterFunc(connectionLife, fresh.hellos.Close)
	}
	w.passes[p] = fresh
	return fresh
}

// Hello implements crowd.World.
func (w *worker) Hello(p *crowd.Party, coordinator int, h meet.Hello, answer func(*meet.Welcome, time.Duration)) func() {
	pass := w.pass(p)
	ctx, cancel := context.WithCancel(pass.ctx)
	w.hellos.Add(1)
	go func() {
		welcome, err := pass.hellos.Hello(ctx, w.Coordinators[coordinator], pass.token, h)
		w.later(func() {
			if ctx.Err() != nil {
				return
			}
			if cancel(); err != nil {
				w.failedHellos.Add(1)
				answer(nil, client.Hint(err))
				return
			}
			w.bySeat[welcome.Seat] = p.Call
			answer(&welcome, 0)
		})
	}()
	return cancel
}

// Submit implements crowd.World.
func (w *worker) Submit(p *crowd.Party, r report.Report, acked func(id string)) {
	if w.NoFinalReports && p.Call.End == w.Scenario.Duration && !p.Call.Whole {
		if p.Slot == 0 {
			w.Finished(p.Call)
		}
		return
	}
	pass := w.pass(p)
	r = client.WithToken(r, pass.token)
	go func() {
		err := pass.reports.Deliver(w.ctx, w.Coordinators, pass.token, r)
		if w.OwnConnections {
			pass.close()
		}
		if err == nil {
			w.acked.Add(1)
			w.later(func() { acked(r.ID()) })
		}
	}()
}

// Finished implements crowd.World.
func (w *worker) Finished(c *crowd.Call) {
	for slot := range c.Callers {
		if pass := w.passes[c.Party(slot)]; pass != nil {
			pass.end()
		}
		delete(w.passes, c.Party(slot))
	}
	w.finished.Add(1)
	w.open--
}
