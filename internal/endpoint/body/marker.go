package body

import "time"

// A Marker is padding that helps a receiver to tell a long link from a queue.
type Marker struct {
	Sent time.Duration
	// Ballast numbers, from 1, the large ones that stand in for video. The small ones, for timing, have 0.
	Ballast uint32
}

// markerTag sets a Marker apart from plain padding, which is zeros.
const markerTag = 1

// Append appends the marker, as the Data of a Padding tail. More padding may follow it.
func (s Marker) Append(b []byte) []byte {
	return appendNumber(appendTime(append(b, markerTag), s.Sent, Tick), s.Ballast)
}

// Marker returns what the tail says, if it is a marker.
func (m *Media) Marker() (Marker, bool) {
	r := reader{rest: m.Data}
	if m.Tail != Padding || r.byte() != markerTag {
		return Marker{}, false
	}
	s := Marker{Sent: r.time(Tick), Ballast: r.number()}
	return s, r.err() == nil
}
