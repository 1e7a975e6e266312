package browser

import "time"

// A captureClock estimates when WebRTC's frames were captured, from their RTP timestamps. Those count
// from an unknown zero, which the frame that came soonest gives away. It is for one stream
// that has crossed no network.
type captureClock struct {
	// Rate is the timestamps in a second. Lead is the least time that a frame takes to be made.
	Rate int
	Lead time.Duration

	stamp uint32
	at    time.Time
}

// The clocks of VP8 and Opus, with a quick encoder. A frame of sound must first be spoken.
var (
	videoClock = captureClock{Rate: 90000, Lead: 5 * time.Millisecond}
	audioClock = captureClock{Rate: 48000, Lead: 20 * time.Millisecond}
)

// forgetting lets the zero move later by one part in this many, which is more than a device's clock drifts.
const forgetting = 1000

// Captured returns when the frame with this timestamp, which has just arrived, was captured.
func (c *captureClock) Captured(stamp uint32, arrived time.Time) time.Time {
	since := time.Duration(int32(stamp-c.stamp)) * time.Second / time.Duration(c.Rate)
	at, latest := c.at.Add(since+since/forgetting), arrived.Add(-c.Lead)
	// A stream that stopped its timestamps along with its frames would otherwise be late for ever.
	if at.After(latest) || latest.Sub(at) > time.Second {
		at = latest
	}
	c.stamp, c.at = stamp, at
	return at
}
