package phone

// Recording reports whether another party is a recorder. Ask after each Peer event.
func (c *Call) Recording() bool { return c.call.Recording() }
