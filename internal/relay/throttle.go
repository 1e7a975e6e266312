package relay

import (
	"math"
	"time"
)

const (
	// A link that keeps up has acknowledged all but what was written in its last round trip and throttleSlack.
	throttleSlack = 40 * time.Millisecond
	// throttleSpare is for the bytes that wait behind a loss.
	throttleSpare = 8000
)

// A Throttle bounds the media that a TLS lane's connections are given. Between them they would take a second's worth
// for a link that has just fallen, and must then deliver all of it, however late. The zero value is ready.
// It is not safe for concurrent use.
type Throttle struct {
	// Trip is the lane's shortest round trip.
	Trip time.Duration
	// recent is what had lately been written, as of at.
	recent float64
	at     time.Duration
}

// Wrote counts bytes that were given to any of the connections.
func (t *Throttle) Wrote(now time.Duration, bytes int) {
	t.recent, t.at = t.lately(now)+float64(bytes), now
}

// Open reports whether there is room for more, with so many bytes unacknowledged.
func (t *Throttle) Open(now time.Duration, unacknowledged int) bool {
	return float64(unacknowledged) <= t.lately(now)+throttleSpare
}

func (t *Throttle) lately(now time.Duration) float64 {
	return t.recent * math.Exp(-float64(now-t.at)/float64(t.Trip+throttleSlack))
}
