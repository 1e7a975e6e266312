package main

// #include "glue.h"
import "C"

import (
	"unsafe"

	"github.com/harborline/harborline/clients/phone"
)

// A source is a call, for its camera and microphone, or a track.
type source interface {
	Orders() *phone.Orders
	WriteVideo(captured int64, p *phone.Picture) error
	WriteAudio(captured int64, data []byte) error
}

//export hl_publish
func hl_publish(h C.hl_call, name, content *C.const_char, priority C.int32_t, out *C.hl_track) C.hl_code {
	return openHandle(h, out, func(c *phone.Call) (*phone.Track, error) {
		return c.Publish(C.GoString(name), C.GoString(content), int32(priority))
	}, unsafe.Pointer(name), unsafe.Pointer(content))
}

//export hl_track_close
func hl_track_close(h C.hl_track) C.hl_code { return closeHandle[*phone.Track](h) }

//export hl_want
func hl_want(h C.hl_call, party, track *C.const_char, on C.bool, kbps C.int32_t) C.hl_code {
	return with(h, func(c *phone.Call) error {
		return c.Want(C.GoString(party), C.GoString(track), bool(on), int32(kbps))
	}, unsafe.Pointer(party), unsafe.Pointer(track))
}

//export hl_ask_for_track_key
func hl_ask_for_track_key(h C.hl_call, from, track *C.const_char) C.hl_code {
	return do(h, func(c *phone.Call) { c.AskForTrackKey(C.GoString(from), C.GoString(track)) }, unsafe.Pointer(from), unsafe.Pointer(track))
}

//export hl_no_picture
func hl_no_picture(h C.hl_call, none *C.bool) C.hl_code {
	return do(h, func(c *phone.Call) { *none = C.bool(c.NoPicture()) }, unsafe.Pointer(none))
}

//export hl_may_send
func hl_may_send(h C.hl_call, track *C.const_char, may *C.bool) C.hl_code {
	return do(h, func(c *phone.Call) { *may = C.bool(c.MaySend(C.GoString(track))) }, unsafe.Pointer(track), unsafe.Pointer(may))
}
