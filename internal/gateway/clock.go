package gateway

import "time"

// A CaptureClock tells when frames were captured, from their RTP timestamps. Those count
// from an unknown zero, which the frame that came soonest gives away. It is for one stream
// that has crossed no network.
type CaptureClock struct {
	// Rate is the timestamps in a second. Lead is the least time that a frame takes to be made.
	Rate int
	Lead time.Duration

	stamp uint32
	at    time.Time
	// The stream has been about lag behind since the frame that was captured at lagging.
	lag     time.Duration
	lagging time.Time
}

// The clocks of VP8 and Opus, with a quick encoder. A frame of sound must first be spoken.
var (
	VideoClock = CaptureClock{Rate: 90000, Lead: 5 * time.Millisecond}
	AudioClock = CaptureClock{Rate: 48000, Lead: 20 * time.Millisecond}
)

// forgetting lets the zero move later by one part in this many, which is more than a device's clock drifts.
const forgetting = 1000

// A stream that stays as far behind, to within wobble, for a second of its frames has stopped its timestamps. A backlog catches up.
const wobble = 200 * time.Millisecond

// Captured returns when the frame with this timestamp, which has just arrived, was captured.
func (c *CaptureClock) Captured(stamp uint32, arrived time.Time) time.Time {
	since := time.Duration(int32(stamp-c.stamp)) * time.Second / time.Duration(c.Rate)
	at, latest := c.at.Add(since+since/forgetting), arrived.Add(-c.Lead)
	if lag := latest.Sub(at); lag < wobble || (lag-c.lag).Abs() > wobble {
		c.lag, c.lagging = lag, at
	}
	// A stream that stopped its timestamps along with its frames would otherwise be late for ever.
	if c.at.IsZero() || at.After(latest) || at.Sub(c.lagging) > time.Second {
		c.lag, c.lagging = 0, latest
		at = latest
	}
	c.stamp, c.at = stamp, at
	return at
}
