package route

import "slices"

// receiveOnly is a bit beside those of the lanes in a note's whereabouts. Older releases ignore it.
const receiveOnly = 1 << 7

// lanesIn returns what follows the run and the version.
func lanesIn(whereabouts []byte) []byte {
	in := reader{rest: whereabouts}
	in.take(8)
	if in.varint(); in.bad {
		return nil
	}
	return in.rest
}

// MarkReceiveOnly returns whereabouts which also say that their party sends nothing. A recorder that never meets it has then missed nothing.
func MarkReceiveOnly(whereabouts []byte) []byte {
	marked := slices.Clone(whereabouts)
	if lanes := lanesIn(marked); len(lanes) > 0 {
		lanes[0] |= receiveOnly
	}
	return marked
}

// IsReceiveOnly reports whether they say so.
func IsReceiveOnly(whereabouts []byte) bool {
	lanes := lanesIn(whereabouts)
	return len(lanes) > 0 && lanes[0]&receiveOnly != 0
}
