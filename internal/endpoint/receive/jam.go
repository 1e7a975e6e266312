package receive

import "time"

// jam follows how old the newest audio is. It ages when the way here queues or stops.
type jam struct {
	// newest is its capture, by the sender's clock, and usual a low quantile of our clock minus that on arrival.
	newest, usual time.Duration
	started       bool
	heard         time.Duration
}

func (j *jam) add(now, captured time.Duration) {
	if j.started && captured <= j.newest {
		return
	}
	if j.newest = captured; !j.started || now-captured < j.usual {
		j.started, j.usual = true, now-captured
	}
	j.usual += min(now-captured-j.usual, 500*time.Microsecond) // 25 ms a second, so a longer path soon becomes usual
}

// Jam is how much older than usual the newest audio is, and how long ago any packet came.
func (r *Receiver) Jam(now time.Duration) (age, quiet time.Duration) {
	if !r.jam.started {
		return 0, 0
	}
	return now - r.jam.newest - r.jam.usual, now - r.jam.heard
}
