package send

import (
	"fmt"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"os"
	"time"
)

var dbg = os.Getenv("DBG") != ""

func (s *Sender) dbg(now time.Duration) {
	if !dbg {
		return
	}
	for slot := range s.situation.Audience.All {
		p, to := s.out.Routes[slot][0], s.planner.To[slot]
		k := 0.0
		if to.Gets {
			k = s.planner.Kbps[to.Layer]
		}
		s.Events(now, event.Decision{To: s.peers[slot].name, Path: p.Name(), Network: p.Network, VideoKbps: k, Why: fmt.Sprintf("@n%d+%d c%.1f st%d T%.0f %s", len(s.out.Routes[slot]), s.situation.Detours, s.cost(to.Layer, flight.Only(slot)), p.State, p.Transit*1e3, p.Dbg())})
	}
}
