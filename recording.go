package harborline

import "slices"

// Recording reports whether another party is a Recorder, by its token. A [Peer] event says so before that party can open any of our media.
func (c *Call) Recording() bool {
	return slices.ContainsFunc(c.Roster(), func(m Member) bool { return m.Recorder })
}
