package main

// #include "glue.h"
import "C"

import (
	"unsafe"

	"github.com/harborline/harborline/clients/phone"
)

// The header's numbers are the facade's. With any difference, one of the two terms is negative, and does not compile.
const (
	differences = (C.HL_MAX_AUDIO_BYTES ^ int64(phone.MaxAudioBytes)) | (C.HL_MAX_VIDEO_BYTES ^ int64(phone.MaxVideoBytes)) |
		(C.HL_MAX_MESSAGE_BYTES ^ int64(phone.MaxMessageBytes)) | (C.HL_DEADLINE_US ^ phone.DeadlineMicros) |
		(C.HL_NO_TRACK ^ int64(phone.CodeNoTrack))
	_ = uint(differences) + uint(-differences)
)

//export hl_orders
func hl_orders(h C.hl_call, out *C.hl_order, count *C.size_t) C.hl_code {
	if count != nil {
		*count = 0
	}
	return do(h, func(c source) {
		orders, room := c.Orders(), unsafe.Slice(out, C.HL_MAX_LAYERS)
		for i := range orders.Count() {
			o := orders.Get(i)
			room[i] = C.hl_order{layer: C.int32_t(o.Layer), kbps: C.double(o.Kbps), key: C.bool(o.Key), ref: C.uint32_t(o.Ref), keep_count: C.size_t(o.KeepCount())}
			for k := range o.KeepCount() {
				room[i].keep[k] = C.uint32_t(o.Keep(k))
			}
		}
		*count = C.size_t(orders.Count())
	}, unsafe.Pointer(out), unsafe.Pointer(count))
}

//export hl_audio_order
func hl_audio_order(h C.hl_call, kbps *C.double) C.hl_code {
	if kbps != nil {
		*kbps = 0
	}
	return do(h, func(c *phone.Call) { *kbps = C.double(c.AudioOrder()) }, unsafe.Pointer(kbps))
}

//export hl_write_video
func hl_write_video(h C.hl_call, captured C.int64_t, encodings *C.const_encoding, count C.size_t) C.hl_code {
	return with(h, func(c source) error {
		picture, err := pictureOf(encodings, count)
		if err != nil {
			c.WriteVideo(int64(captured), nil) // as in the SDK, a frame that is refused counts as skipped
			return err
		}
		return c.WriteVideo(int64(captured), picture)
	})
}

func pictureOf(encodings *C.const_encoding, count C.size_t) (*phone.Picture, error) {
	if count > C.HL_MAX_LAYERS {
		return nil, errSize
	} else if encodings == nil && count > 0 {
		return nil, errNull
	}
	picture := phone.NewPicture()
	for _, e := range unsafe.Slice(encodings, count) {
		data, err := borrow(e.data, e.size)
		if err != nil {
			return nil, err
		}
		picture.Add(int32(e.layer), bool(e.key), int64(e.ref), data)
	}
	return picture, nil
}

//export hl_write_audio
func hl_write_audio(h C.hl_call, captured C.int64_t, data *C.const_byte, size C.size_t) C.hl_code {
	return with(h, func(c source) error {
		sound, err := borrow(data, size)
		if unsent := c.WriteAudio(int64(captured), sound); err == nil {
			return unsent
		}
		return err
	})
}

//export hl_read
func hl_read(h C.hl_call, waitMs C.int32_t, out **C.hl_frame) C.hl_code {
	if out != nil {
		*out = nil
	}
	return with(h, func(c *phone.Call) error {
		f, err := c.Read(int32(waitMs))
		if err == nil {
			*out = newFrame(f)
		}
		return err
	}, unsafe.Pointer(out))
}

// newFrame puts a frame, its data and its names in one block.
func newFrame(f *phone.Frame) *C.hl_frame {
	block := append(make([]byte, C.sizeof_hl_frame), f.Data...)
	from := len(block)
	start := C.CBytes(append(block, f.From+"\x00"+f.Path+"\x00"+f.Track+"\x00"...))
	frame := (*C.hl_frame)(start)
	*frame = C.hl_frame{
		from: (*C.char)(unsafe.Add(start, from)), path: (*C.char)(unsafe.Add(start, from+len(f.From)+1)),
		video: C.bool(f.Video), stay: C.int32_t(f.Stay), number: C.uint32_t(f.Number),
		encoding: C.hl_encoding{layer: C.int32_t(f.Layer), key: C.bool(f.Key), ref: C.uint32_t(f.Ref),
			data: (*C.uint8_t)(unsafe.Add(start, C.sizeof_hl_frame)), size: C.size_t(len(f.Data))},
		at: C.int64_t(f.At), age: C.int64_t(f.Age), decode_only: C.bool(f.DecodeOnly), assumed: C.int64_t(f.Assumed),
		track: (*C.char)(unsafe.Add(start, from+len(f.From)+len(f.Path)+2)), captured: C.int64_t(f.Captured),
	}
	return frame
}

//export hl_ask_for_key
func hl_ask_for_key(h C.hl_call, from *C.const_char) C.hl_code {
	return do(h, func(c *phone.Call) { c.AskForKey(C.GoString(from)) }, unsafe.Pointer(from))
}
