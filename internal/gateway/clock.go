package gateway

import (
	"sync"
	"time"

	"github.com/pion/rtcp"

	"github.com/harborline/harborline"
)

const (
	// A sender report agrees with this machine's date if it comes at most prompt after its own, or rounding before it.
	prompt, rounding = 100 * time.Millisecond, 5 * time.Millisecond
	// A tool's timestamps may drift by one part in driftDivisor.
	driftDivisor = 1000
	// Some tools date a timestamp by when they sent it, so of reports that differ by under wobble the earliest counts. More is a pause, or a jump.
	wobble = 200 * time.Millisecond
)

// Why a tool's frames are not sent.
const (
	unreported = "The tool has sent no RTCP sender report that dates these frames by this machine's clock. It must run on this machine, and send those."
	tooOld     = "By the tool's own RTCP sender reports, its frames are over 400 ms old when they get here. If they are not, the reports are wrong, as after this machine has slept: start the tool again."
)

// A captureClock tells how old one stream's frames are. RTP timestamps count from an unknown zero, and when frames
// arrive proves nothing: the tool or the gateway may have been held up. So it goes only by the tool's sender reports
// (RFC 3550, section 6.4.1), which give a timestamp its date. Each now is by a steady clock. It is safe for concurrent use.
type captureClock struct {
	// rate is the timestamps in a second, and lead the time that a frame takes to be made, which a report may leave out.
	rate int
	lead time.Duration

	mu sync.Mutex
	// The timestamps read stamp at the moment at.
	stamp uint32
	at    time.Duration
	dated bool
	// ahead is how far our clock is ahead of the tool's date, as of when that last agreed with this machine's.
	ahead  time.Duration
	agreed bool
}

// report takes a sender report, which came at now, when the date was wall.
func (c *captureClock) report(now time.Duration, wall time.Time, r *rtcp.SenderReport) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// NTP's seconds count from 1900, and wrap.
	const from1900 = 2208988800
	ago := time.Duration(int32(uint32(wall.Unix()+from1900)-uint32(r.NTPTime>>32)))*time.Second +
		time.Duration(wall.Nanosecond()) - time.Duration(r.NTPTime&(1<<32-1))*time.Second>>32
	at, date := now-ago, time.Duration(wall.UnixNano())-ago
	if ago >= -rounding && ago <= prompt {
		c.ahead, c.agreed = at-date, true
	} else if c.agreed { // it was held up, or the date has stepped and the tool has not followed
		at = date + c.ahead
	}
	if expected, drift := c.timeOf(r.RTPTime); c.dated && at < expected+wobble {
		at = min(at, expected+drift)
	}
	if at <= now+rounding {
		c.stamp, c.at, c.dated = r.RTPTime, at, true
	}
}

// age returns the most that a frame with this timestamp can be old, or says why it cannot be shown to be in time.
func (c *captureClock) age(now time.Duration, stamp uint32) (age time.Duration, doubt string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, drift := c.timeOf(stamp)
	if !c.dated || at > now+wobble {
		return 0, unreported
	}
	c.at -= max(at-now, 0) // nothing arrives before it is made
	if age = max(now-at, 0) + drift + c.lead; age > harborline.Deadline {
		return 0, tooOld
	}
	return age, ""
}

// timeOf returns when the timestamps read stamp, and by how much that may be off.
func (c *captureClock) timeOf(stamp uint32) (at, drift time.Duration) {
	since := time.Duration(int32(stamp-c.stamp)) * time.Second / time.Duration(c.rate)
	return c.at + since, since.Abs() / driftDivisor
}
