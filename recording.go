package harborline

import "slices"

// Recording reports whether another party is a Recorder, by its token. While a loop over [Call.Events] runs, that party is sent
// nothing that was captured before the loop was given its [Peer] event.
func (c *Call) Recording() bool {
	return slices.ContainsFunc(c.Roster(), func(m Member) bool { return m.Recorder })
}
