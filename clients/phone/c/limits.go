package main

// #include "glue.h"
import "C"

import "github.com/harborline/harborline/clients/phone"

//export hl_set_limits
func hl_set_limits(h C.hl_call, sendKbps, receiveKbps C.int32_t) C.hl_code {
	return with(h, func(c *phone.Call) error { return c.SetLimits(int32(sendKbps), int32(receiveKbps)) })
}

//export hl_stats
func hl_stats(h C.hl_call, out **C.char) C.hl_code {
	return withText(h, out, always((*phone.Call).Stats))
}
