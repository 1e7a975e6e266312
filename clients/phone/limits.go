package phone

import "github.com/harborline/harborline"

// SetLimits caps what this party sends and receives. 0 is no limit.
func (c *Call) SetLimits(sendKbps, receiveKbps int32) error {
	return c.call.SetLimits(harborline.Limits{SendKbps: int(sendKbps), ReceiveKbps: int(receiveKbps)})
}

// Stats returns {"SentBytes": 1234, "ReceivedBytes": 5678, "Estimated": false}.
func (c *Call) Stats() string { return toJSON(c.call.Stats()) }
