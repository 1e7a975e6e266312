//go:build !linux

package steady

// NewAlarm returns an alarm that is not set.
func NewAlarm() Alarm { return newRuntimeAlarm() }
