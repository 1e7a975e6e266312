package flight

// unheardAfter is two frames and the jitter of a calm link. A false alarm costs only a race of the families.
const unheardAfter = 0.1

// Unheard reports that its relay, whose news still comes, has stopped getting what we send.
func (p *Path) Unheard() bool { return p.up != nil && p.up.Stopped() > unheardAfter }

// Switched says that it now goes by another address family. That is a failover like one to another relay:
// what was on its way is gone and says nothing of the uplink, and the leg's length is new.
func (p *Path) Switched(now Seconds) {
	for _, sent := range p.up.Flight() {
		sent.Dropped = sent.Dropped || sent.Relay == p.Relay
	}
	if e := p.up.end(p.Relay); e != nil {
		e.relay = "" // the next news makes its successor
	}
	p.up.Switched(now, p.Relay)
	p.down.Switched(now, p.Relay)
}
