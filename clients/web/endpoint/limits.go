//go:build wasip1

package main

import (
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/usage"
)

// setLimits takes limits that the page has checked.
//
//go:wasmexport setLimits
func setLimits(_, sendKbps, receiveKbps float64) {
	party.SetLimits(endpoint.Limits{SendKbps: int(sendKbps), ReceiveKbps: int(receiveKbps)})
}

// countChecks charges the browser's own ICE checks, as TCP's resends are charged.
//
//go:wasmexport countChecks
func countChecks(_ float64, checks uint32) {
	const size = 156 // Chromium's, with our name of 32 letters, UDP and IPv4
	party.CountTCP(usage.TCP{CheckBytes: size * int64(checks)})
}

//go:wasmexport stats
func stats() {
	s := party.Stats()
	tell("Stats", map[string]any{"estimated": s.Estimated, "sentBytes": s.SentBytes, "receivedBytes": s.ReceivedBytes})
}
