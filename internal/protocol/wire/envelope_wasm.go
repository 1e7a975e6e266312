package wire

// envelopeSize is RTP's header and SRTP's tag, around each of a browser's packets.
const envelopeSize = 12 + 16

// MayWiden is false, as a page cannot forbid fragments, and no browser promises to send a larger frame of sound.
const MayWiden = false
