package endpoint

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/survey"
	"github.com/harborline/harborline/internal/endpoint/usage"
)

// Limits are the most that a party sends and receives, with all headers. 0 is no limit.
type Limits usage.Limits

// Stats count the bytes of a party's packets, with their headers.
type Stats struct {
	SentBytes, ReceivedBytes int64
	// Estimated says that some went by TCP, whose acknowledgements are guessed, since the system does not tell. In a page, its resends are left out too.
	Estimated bool
}

// MinLimitKbps has room for sound between two parties.
const MinLimitKbps = 100

// Check refuses limits that could not be kept.
func (l Limits) Check() error {
	for _, kbps := range []int{l.SendKbps, l.ReceiveKbps} {
		if kbps != 0 && kbps < MinLimitKbps {
			return fmt.Errorf("a limit of %d kbit/s: want %d or more, or 0 for none", kbps, MinLimitKbps)
		}
	}
	return nil
}

// SetLimits replaces the limits.
func (e *Endpoint) SetLimits(l Limits) error {
	err := l.Check()
	if err == nil {
		e.limits = l
		e.sender.Limit().Rate = 125 * float64(e.limitsLeft().SendKbps)
	}
	return err
}

// Stats returns the bytes so far.
func (e *Endpoint) Stats() Stats {
	m := e.sender.Usage()
	return Stats{m.Total().SentBytes, m.Total().ReceivedBytes, m.Estimated()}
}

// CountTCP takes what the system says that the connections to relays have carried since the last call. Without it, that is estimated.
func (e *Endpoint) CountTCP(more usage.TCP) { e.sender.Usage().CountTCP(more) }

func (e *Endpoint) limitsLeft() usage.Limits { return e.sender.Usage().Leaves(usage.Limits(e.limits)) }

// keepLimits follows the relays' ceilings, and charges TCP's acknowledgements and resends.
func (e *Endpoint) keepLimits(now time.Duration) {
	var room [2]route.Ceiling
	e.sender.Ceilings().Follow(e.router.Ceilings(room[:0]))
	if extra, due := e.sender.Usage().Step(now, usage.Limits(e.limits)); due {
		e.SetLimits(e.limits)
		if !slices.ContainsFunc(e.members.Slots[:], (*peers.Peer).Uncurbed) {
			e.sender.Limit().Spend(now.Seconds(), extra)
		}
	}
}

// limitFor returns the kbit/s that a peer may send us, or 0 for no limit. They get equal parts, but for those that only listen.
func (e *Endpoint) limitFor(p *peers.Peer) uint16 {
	const listenerKbps = 40 // for its reports, and its signs of life
	kbps := e.limitsLeft().ReceiveKbps
	if kbps == 0 {
		return 0
	}
	listens := func(o *peers.Peer) bool { return o.ReceiveOnly && !e.filesOf(o).Receiving() }
	peers, listeners := 0, 0
	for _, o := range e.members.Slots {
		if o.InCall() {
			peers, listeners = peers+1, listeners+int(bit(listens(o)))
		}
	}
	part := min(kbps/max(peers, 1), listenerKbps)
	if !listens(p) {
		part = (kbps - listeners*part) / max(peers-listeners, 1)
	}
	return uint16(min(part, body.MaxLimit))
}

// channelRate is the bytes a second that messages and marks for a peer may take of our limit, its own and a relay's ceiling, or 0 for any number.
// They leave ahead of media, so the rest is all that sound and picture have.
func (e *Endpoint) channelRate(p *peers.Peer) float64 {
	const (
		share = 0.1  // which leaves a picture of 135 kbit/s under a limit of 300
		least = 1500 // a party that took much less would count as stuck: see package messages
	)
	if limited := e.sender.Limit().Rate > 0 || p.Run.Wants.Limit > 0 || e.sender.Ceilings().Any(); !limited || e.ending.hungUp {
		return 0
	}
	peers := 0
	for _, o := range e.members.Slots {
		peers += int(bit(o.Present()))
	}
	ours := survey.Least(e.sender.Limit().Rate, 125*float64(e.CeilingKbps()))
	limit := survey.Least(ours/float64(max(peers, 1)), 125*float64(p.Run.Wants.Limit))
	return max(share*limit, least)
}
