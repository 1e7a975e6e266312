//go:build wasip1

package main

import (
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/usage"
)

// setLimits takes limits that the page has checked.
//
//go:wasmexport setLimits
func setLimits(_, sendKbps, receiveKbps float64) {
	party.SetLimits(endpoint.Limits{SendKbps: int(sendKbps), ReceiveKbps: int(receiveKbps)})
}

// holdPicture pauses every picture that we send, or lets them go on, and has the others told that the device is why.
//
//go:wasmexport holdPicture
func holdPicture(_ float64, held bool) {
	var why event.Shortage
	if held {
		why = event.BusyDevice
	}
	party.HoldPicture(why)
}

// countChecks charges the browser's own ICE checks, as TCP's resends are charged.
//
//go:wasmexport countChecks
func countChecks(_ float64, checks uint32) {
	const size = 156 // Chromium's, with our name of 32 letters, UDP and IPv4
	party.CountTCP(usage.TCP{CheckBytes: size * int64(checks)})
}

// countIPv6 charges the longer headers of so many packets.
//
//go:wasmexport countIPv6
func countIPv6(_ float64, sent, received uint32) {
	party.CountTCP(usage.TCP{SentByIPv6: int64(sent), ReceivedByIPv6: int64(received)})
}

//go:wasmexport stats
func stats() {
	s := party.Stats()
	tell("Stats", map[string]any{"estimated": s.Estimated, "sentBytes": s.SentBytes, "receivedBytes": s.ReceivedBytes})
}
