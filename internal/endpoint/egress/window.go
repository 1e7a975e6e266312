package egress

import "github.com/harborline/harborline/internal/endpoint/forecast"

// A Window is the Bytes of video that a receiver may be sent until its path has been measured. The zero value is none.
type Window struct {
	// So many have been Sent, the last at SentAt.
	Bytes, Sent int
	SentAt      forecast.Seconds
}

// Full reports that video must wait.
func (w *Window) Full() bool { return w.Bytes > 0 && w.Sent >= w.Bytes }

func (w *Window) spend(now forecast.Seconds, bytes int) {
	if w.Bytes > 0 {
		w.Sent, w.SentAt = w.Sent+bytes, now
	}
}
