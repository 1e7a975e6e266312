package flight

import "github.com/harborline/harborline/internal/endpoint/forecast"

// relieve tells the uplink of a move that rids it of its trouble, if this is one. The receiver tells its own downlink.
func relieve(now Seconds, from, to *Path) {
	if to.Relief > 0 && from.Relay != to.Relay && to.up.end(to.Relay) == nil {
		to.up.Reroute(forecast.Move{Why: forecast.Relieved, At: now, From: from.Relay, To: to.Relay, Rate: to.Relief})
	}
}
