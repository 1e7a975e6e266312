//go:build wasip1

package main

import "github.com/harborline/harborline/internal/endpoint"

// setLimits takes limits that the page has checked.
//
//go:wasmexport setLimits
func setLimits(_, sendKbps, receiveKbps float64) {
	party.SetLimits(endpoint.Limits{SendKbps: int(sendKbps), ReceiveKbps: int(receiveKbps)})
}

//go:wasmexport stats
func stats() {
	s := party.Stats()
	tell("Stats", map[string]any{"estimated": s.Estimated, "sentBytes": s.SentBytes, "receivedBytes": s.ReceivedBytes})
}
