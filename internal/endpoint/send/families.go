package send

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
)

// Unheard reports that the media goes by the given path, and no longer reaches its relay.
func (s *Sender) Unheard(by route.Path) bool {
	routes := s.out.Routes[by.Far.Lane.Slot()]
	return len(routes) > 0 && routes[0].Path == by && routes[0].Unheard()
}

// Switched says that a lane now reaches a relay by another address family.
func (s *Sender) Switched(now time.Duration, near route.Leg, relay string) {
	for _, routes := range s.out.Routes {
		if len(routes) > 0 && routes[0].Near == near && routes[0].Relay == relay {
			routes[0].Switched(now.Seconds())
			s.news = true
		}
	}
}
