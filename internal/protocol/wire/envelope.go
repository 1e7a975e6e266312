//go:build !wasm

package wire

const envelopeSize = 0

// MayWiden says that this build may try packets larger than BaseDatagram.
const MayWiden = true
