//go:build !wasm

package wire

const envelopeSize = 0

// MayWiden says that this build may try packets larger than BaseDatagram. A relay then sends an eighth fewer packets for native calls.
// It is off because calls lose more sound and stop more often as a link falls. Turn it on only for calls on steady links, whose
// relays are short of cores. See journal/fewer-packets.md.
var MayWiden = false
