package endpoint

// CeilingKbps returns the most that the party's relays let it send them, or 0 for no limit.
func (e *Endpoint) CeilingKbps() int { return e.router.CeilingKbps() }
