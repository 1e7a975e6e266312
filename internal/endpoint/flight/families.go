package flight

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
)

// Unheard reports that its relay, whose news still comes, has stopped getting what we send.
func (p *Path) Unheard() bool { return p.up != nil && p.up.Shows(forecast.Stopped) }

// Switched says that it now goes by another address family. That is a failover like one to another relay:
// what was on its way is gone and says nothing of the uplink, and the leg's length is new.
func (p *Path) Switched(now Seconds) {
	for _, sent := range p.up.Flight {
		sent.Dropped = sent.Dropped || sent.Relay == p.Relay
	}
	if e := p.up.end(p.Relay); e != nil {
		e.relay = "" // the next news makes its successor
	}
	move := forecast.Move{Why: forecast.Switched, At: now, From: p.Relay, To: p.Relay}
	p.up.Reroute(move)
	p.down.Reroute(move)
}
