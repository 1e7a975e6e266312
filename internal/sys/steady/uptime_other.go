//go:build !linux && !darwin && !windows

package steady

import "time"

var started = time.Now()

// uptime falls back on Go's monotonic clock, which may not count suspend.
func uptime() time.Duration { return time.Since(started) }
