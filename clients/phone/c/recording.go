package main

// #include "glue.h"
import "C"

import (
	"unsafe"

	"github.com/harborline/harborline/clients/phone"
)

//export hl_recording
func hl_recording(h C.hl_call, recording *C.bool) C.hl_code {
	return do(h, func(c *phone.Call) { *recording = C.bool(c.Recording()) }, unsafe.Pointer(recording))
}
