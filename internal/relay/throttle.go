package relay

import (
	"math"
	"time"
)

const (
	// A link that keeps up has acknowledged all but what was written in its last round trip and throttleSlack.
	throttleSlack = 20 * time.Millisecond
	// throttleSpare is for the bytes that wait behind a loss which has yet to be noticed.
	throttleSpare = 4000
	// Within throttleCalm of a loss, a longer round trip is taken for a queue of our own, and not for a longer route.
	throttleCalm = 300 * time.Millisecond
)

// A Throttle bounds the media that a TLS lane's connections are given. Between them they would take a second's worth
// for a link that has just fallen, and must then deliver all of it, however late. The zero value is ready.
// It is not safe for concurrent use.
type Throttle struct {
	// trip is the lane's round trip, and lostAt when a connection was last seen to resend.
	trip, lostAt time.Duration
	// recent is what had lately been written, as of at.
	recent float64
	at     time.Duration
}

// A Strand is what the kernel knows of one of a lane's connections.
type Strand struct {
	Unacknowledged int
	// Trip is its smoothed round trip, or 0 if that is not known.
	Trip time.Duration
	// Resending says that it is recovering from a loss, and TimedOut that it has since waited in vain for an acknowledgement.
	Resending, TimedOut bool
}

// Wrote counts bytes that were given to any of the connections.
func (t *Throttle) Wrote(now time.Duration, bytes int) {
	t.recent, t.at = t.lately(now)+float64(bytes), now
}

// Look takes the state of the connections, and returns the bytes that they have on the link.
func (t *Throttle) Look(now time.Duration, strands []Strand) (unacknowledged int) {
	var least time.Duration
	for _, s := range strands {
		if s.TimedOut { // it has none there. It may be dead, and must not hold up the others.
			continue
		}
		if s.Resending { // most of what it holds has arrived, and waits behind the hole
			t.lostAt = now
		} else {
			unacknowledged += s.Unacknowledged
		}
		if s.Trip > 0 && (least == 0 || s.Trip < least) {
			least = s.Trip
		}
	}
	if least > 0 && (t.trip == 0 || least < t.trip || now-t.lostAt > throttleCalm) {
		t.trip = least
	}
	return unacknowledged
}

// Open reports whether there is room for more, with so many bytes unacknowledged.
func (t *Throttle) Open(now time.Duration, unacknowledged int) bool {
	return float64(unacknowledged) <= t.lately(now)+throttleSpare
}

func (t *Throttle) lately(now time.Duration) float64 {
	return t.recent * math.Exp(-float64(now-t.at)/float64(t.trip+throttleSlack))
}
