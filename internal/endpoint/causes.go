package endpoint

import (
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/endpoint/blame"
	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/protocol/report"
)

// watchCauses notes what may later explain a bad second, at the end of a poll.
func (e *Endpoint) watchCauses(now, next time.Duration) {
	if e.sender.CameraFailed() {
		e.blame.CameraFailed(now)
	}
	e.blame.Ran(now, next, len(e.networks) > 0 || !e.Admitted())
	for _, p := range e.members.Slots {
		if p.Present() {
			p.Receiver.Blame.WatchRelays(now, e.router)
		}
	}
}

// inGroup reports whether there is any peer but this one.
func (e *Endpoint) inGroup(p *peers.Peer) bool {
	return slices.ContainsFunc(e.members.Slots[:], func(o *peers.Peer) bool { return o != p && o.InCall() })
}

// describe says in a report what wrote it, and by what kinds of network that sent.
func (e *Endpoint) describe(r *report.Report) {
	var kinds []string
	for _, m := range e.sender.Moves() {
		kind := e.c.Kinds[m.Network]
		if slices.Contains(e.c.LongLinks, m.Network) || slices.Contains(e.c.LongLinks, AnyNetwork) {
			kind = "satellite"
		} else if kind == "" {
			kind = blame.KindOf(m.Network)
		}
		if kind != "" && !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	cut := func(text string) string { return strings.ToValidUTF8(text[:min(len(text), report.MaxText)], "") }
	r.Client, r.Network = cut(e.c.Client), cut(strings.Join(kinds, "+"))
}
