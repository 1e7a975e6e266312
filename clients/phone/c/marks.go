package main

// #include "glue.h"
import "C"

import (
	"unsafe"

	"github.com/harborline/harborline/clients/phone"
)

//export hl_point
func hl_point(h C.hl_call, mark *C.const_char) C.hl_code {
	return with(h, func(c *phone.Call) error { return c.Point(C.GoString(mark)) }, unsafe.Pointer(mark))
}
