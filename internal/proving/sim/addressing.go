package sim

import (
	"fmt"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// labOnly names the first thing in a scenario that needs real sockets, or returns "". Names, proxies and the choice of
// a family belong to the driver that the simulator replaces. What has both families uses IPv4 while that works, and so can be played.
func labOnly(s *scenario.Scenario) string {
	for _, r := range s.Relays {
		if !r.Family.Has4() {
			return fmt.Sprintf("family: %s (line %d)", r.Family, r.Line)
		}
	}
	for _, p := range s.Parties {
		for _, n := range p.Networks {
			switch {
			case !n.Family.Has4():
				return fmt.Sprintf("family: %s (line %d)", n.Family, n.Line)
			case n.DNS != nil:
				return fmt.Sprintf("dns (line %d)", n.Line)
			case n.Proxy:
				return fmt.Sprintf("proxy (line %d)", n.Line)
			}
		}
	}
	for _, e := range s.Events {
		if e.Family != "" {
			return fmt.Sprintf("%s (line %d)", e.Do, e.Line)
		}
	}
	return ""
}
