package endpoint

// SetReceiveOnly is for a test's party that has only just dialled.
func (e *Endpoint) SetReceiveOnly(only bool) { e.c.ReceiveOnly = only }
