package server

import "github.com/harborline/harborline/internal/relay"

// portableCalls is under the least that one core has held in the process.
const portableCalls = 150

// fallBack cuts a declaration to what the cores hold without the kernel's path, for which it may have been measured.
// It reports whether that is less.
func fallBack(c *relay.Config, cores int) bool {
	most := portableCalls * cores
	if cores == 0 || c.Capacity <= most {
		return false
	}
	c.Capacity, c.Reserve = most, c.Reserve*most/c.Capacity
	return true
}
