package route

// CeilingKbps returns the most that our relays let us send them, or 0 for no limit.
func (r *Router) CeilingKbps() int { return r.seats.CeilingKbps() }
