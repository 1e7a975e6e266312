//go:build !unix

package transport

// lend waits for the tie however long it takes, since a socket cannot be duplicated here.
func (n *supplied) lend(socket uintptr) error { return n.tie(socket) }
