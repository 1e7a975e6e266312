package main

// #include "glue.h"
import "C"

import (
	"math"
	"unsafe"

	"github.com/harborline/harborline/clients/phone"
)

//export hl_offer_file
func hl_offer_file(h C.hl_call, to, name, mediaType *C.const_char, size C.int64_t, out *C.hl_outgoing) C.hl_code {
	return openHandle(h, out, func(c *phone.Call) (*phone.OutgoingFile, error) {
		return c.OfferFile(C.GoString(to), C.GoString(name), C.GoString(mediaType), int64(size))
	}, unsafe.Pointer(to), unsafe.Pointer(name))
}

//export hl_outgoing_write
func hl_outgoing_write(h C.hl_outgoing, data *C.const_byte, size C.size_t, waitMs C.int32_t, taken *C.size_t) C.hl_code {
	return with(h, func(f *phone.OutgoingFile) error {
		b, err := borrow(data, size)
		var n int32
		if err == nil {
			n, err = f.Write(b, int32(waitMs))
		}
		*taken = C.size_t(n)
		return err
	}, unsafe.Pointer(taken))
}

//export hl_outgoing_delivered
func hl_outgoing_delivered(h C.hl_outgoing, waitMs C.int32_t) C.hl_code {
	return with(h, func(f *phone.OutgoingFile) error { return f.Delivered(int32(waitMs)) })
}

//export hl_outgoing_progress
func hl_outgoing_progress(h C.hl_outgoing, bytes *C.int64_t) C.hl_code {
	return do(h, func(f *phone.OutgoingFile) { *bytes = C.int64_t(f.Progress()) }, unsafe.Pointer(bytes))
}

//export hl_outgoing_hurry
func hl_outgoing_hurry(h C.hl_outgoing, on C.bool) C.hl_code {
	return do(h, func(f *phone.OutgoingFile) { f.Hurry(bool(on)) })
}

//export hl_outgoing_close
func hl_outgoing_close(h C.hl_outgoing) C.hl_code { return closeHandle[*phone.OutgoingFile](h) }

//export hl_accept_file
func hl_accept_file(h C.hl_call, id C.int32_t, out *C.hl_incoming) C.hl_code {
	return openHandle(h, out, func(c *phone.Call) (*phone.IncomingFile, error) { return c.AcceptFile(int32(id)) })
}

//export hl_refuse_file
func hl_refuse_file(h C.hl_call, id C.int32_t) C.hl_code {
	return with(h, func(c *phone.Call) error { return c.RefuseFile(int32(id)) })
}

//export hl_incoming_read
func hl_incoming_read(h C.hl_incoming, data *C.uint8_t, room C.size_t, waitMs C.int32_t, size *C.size_t) C.hl_code {
	return with(h, func(f *phone.IncomingFile) error {
		b, err := f.Read(int32(min(room, math.MaxInt32)), int32(waitMs))
		*size = C.size_t(copy(unsafe.Slice((*byte)(data), len(b)), b))
		return err
	}, unsafe.Pointer(data), unsafe.Pointer(size))
}

//export hl_incoming_close
func hl_incoming_close(h C.hl_incoming) C.hl_code { return closeHandle[*phone.IncomingFile](h) }
