package endpoint

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/endpoint/receive"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// An owner is the endpoint as its Members see it.
type owner Endpoint

func (o *owner) Progress() peers.Progress {
	return peers.Progress{Polled: o.port.now, Woke: o.timing.woke, HungUp: o.ending.hungUp, Reported: o.ending.reported, Left: o.ending.left, HungUpAt: o.ending.at}
}

func (o *owner) NewRouter(now time.Duration, run uint64) *route.Router {
	e, c, again := (*Endpoint)(o), o.c, o.router != nil
	e.router = route.New(now, route.Config{
		Call: c.Call, Region: c.Region, Run: run, Mirrors: c.Mirrors, Rand: c.Rand, Events: c.Events, Timed: e.timed, Features: c.Features, Fare: e.fare,
		Stranger: func(slot wire.Slot) bool {
			p := e.members.Slots[slot]
			return p == nil || p.Run == nil || !p.Run.Proven
		},
		Listens: func(slot wire.Slot) bool { p := e.members.Slots[slot]; return p != nil && p.ReceiveOnly },
	})
	if again {
		e.router.SetNetworks(now, e.networks)
	}
	return e.router
}

func (o *owner) NewReceiver(now time.Duration, party string, stay int, first body.Counts, r *peers.Run) *receive.Receiver {
	return (*Endpoint)(o).newReceiver(now, party, stay, first, r)
}

func (o *owner) Seated(now time.Duration, p *peers.Peer, shown event.State, shownTracks body.Tracks) {
	e := (*Endpoint)(o)
	if e.feedback.downlinks.Forget(p.Slot); p.Listed() {
		e.showChanges(now, p, shown, shownTracks)
	} else if !p.Closed {
		e.arrive(now, p)
	}
}

func (o *owner) Unseated(p *peers.Peer) {
	o.sender.Remove(p.Slot)
	(*Endpoint)(o).expel(p)
}

func (o *owner) NotedGoodbye(now time.Duration, a *ledger.Account, g body.Goodbye) {
	(*Endpoint)(o).hear(now, a, g, true)
}

func (o *owner) Proved(now time.Duration, p *peers.Peer)    { (*Endpoint)(o).share(now, p) }
func (o *owner) Depart(now time.Duration, p *peers.Peer)    { (*Endpoint)(o).depart(now, p) }
func (o *owner) Close(now time.Duration, p *peers.Peer)     { (*Endpoint)(o).close(now, p) }
func (o *owner) Answered(now time.Duration, w meet.Welcome) { (*Endpoint)(o).readCoordinator(now, w) }
func (o *owner) Talked(more time.Duration)                  { o.mail.Elapse(more) }
func (o *owner) Delivering(now time.Duration, p *peers.Peer) bool {
	return (*Endpoint)(o).delivering(now, p)
}
func (o *owner) Hangup(now time.Duration) { (*Endpoint)(o).Hangup(now) }
