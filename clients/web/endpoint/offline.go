//go:build wasip1

package main

// offline forgets all that was known of the paths. The search that online then starts soon turns to a WebSocket if RTP brings nothing.
//
//go:wasmexport offline
func offline(now float64) { party.SetNetworks(duration(now), nil) }
