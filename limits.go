package harborline

import "github.com/harborline/harborline/internal/endpoint"

// Limits are the most that a party sends, SendKbps, and has the others send it, ReceiveKbps, with all headers. Each is 0 for none, or at least 100.
type Limits = endpoint.Limits

// Stats count the SentBytes and ReceivedBytes of a party's packets, with their headers.
// They are Estimated once some have gone by TCP, on a system that does not count its acknowledgements.
type Stats = endpoint.Stats

// SetLimits caps the call's data, from now on. Pictures give way first. docs/tracks.md says how closely a limit is kept.
func (c *Call) SetLimits(l Limits) error { return c.driver.SetLimits(l) }

// Stats returns the bytes used so far. It still answers after the call has ended.
func (c *Call) Stats() Stats { return c.driver.Stats() }
