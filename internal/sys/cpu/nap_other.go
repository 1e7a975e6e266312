//go:build !linux

package cpu

import "time"

// Nap sleeps.
func Nap(d time.Duration) { time.Sleep(d) }
