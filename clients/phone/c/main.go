// Command c is package phone as a C library, whose header is harborline.h:
//
//	go build -buildmode=c-shared -o libharborline.so ./clients/phone/c
package main

// #include "glue.h"
import "C"

import (
	"errors"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/harborline/harborline/clients/phone"
)

func main() {}

// handles has what C knows only by number. runtime/cgo's would panic at a wrong one.
var (
	handles    sync.Map
	lastHandle atomic.Uint64
)

func newHandle(of any) C.uint64_t {
	h := C.uint64_t(lastHandle.Add(1))
	handles.Store(h, of)
	return h
}

// A misuse is an error of the caller's.
type misuse string

func (m misuse) Error() string { return string(m) }

const (
	errHandle = misuse("the handle is wrong, or has been closed")
	errNull   = misuse("a pointer is null")
	errSize   = misuse("a size is over its limit")
)

func code(err error) C.hl_code {
	if err != nil {
		C.set_last_error(err.Error())
	}
	if errors.As(err, new(misuse)) {
		return C.HL_ARGUMENT
	}
	return C.hl_code(phone.CodeOf(err))
}

// with runs f on what a handle stands for, unless the handle is wrong or a pointer that f needs is null.
func with[T any](h C.uint64_t, f func(T) error, needed ...unsafe.Pointer) C.hl_code {
	found, _ := handles.Load(h)
	it, ok := found.(T)
	if !ok {
		return code(errHandle)
	}
	for _, p := range needed {
		if p == nil {
			return code(errNull)
		}
	}
	return code(f(it))
}

// do is with, for what cannot fail.
func do[T any](h C.uint64_t, f func(T), needed ...unsafe.Pointer) C.hl_code {
	return with(h, func(it T) error { f(it); return nil }, needed...)
}

// openHandle gives a handle to what open returns.
func openHandle[T any](h C.hl_call, out *C.uint64_t, open func(*phone.Call) (T, error), needed ...unsafe.Pointer) C.hl_code {
	if out != nil {
		*out = 0
	}
	return with(h, func(c *phone.Call) error {
		it, err := open(c)
		if err == nil {
			*out = newHandle(it)
		}
		return err
	}, append(needed, unsafe.Pointer(out))...)
}

// closeHandle closes what a handle stands for, and frees it.
func closeHandle[T interface{ Close() }](h C.uint64_t) C.hl_code {
	return do(h, func(it T) {
		handles.Delete(h)
		it.Close()
	})
}

// withText is with, for what returns text.
func withText(h C.hl_call, out **C.char, f func(*phone.Call) (string, error)) C.hl_code {
	if out != nil {
		*out = nil
	}
	return with(h, func(c *phone.Call) error {
		text, err := f(c)
		if text != "" {
			*out = C.CString(text)
		}
		return err
	}, unsafe.Pointer(out))
}

func always(f func(*phone.Call) string) func(*phone.Call) (string, error) {
	return func(c *phone.Call) (string, error) { return f(c), nil }
}

// borrow views the caller's bytes. It leaves the limits to the SDK, but for a size that could only be a mistake.
func borrow(data *C.const_byte, size C.size_t) ([]byte, error) {
	switch {
	case data == nil && size > 0:
		return nil, errNull
	case size > 16*C.HL_MAX_VIDEO_BYTES:
		return nil, errSize
	}
	return unsafe.Slice((*byte)(data), size), nil
}

//export hl_now
func hl_now() C.int64_t { return C.int64_t(phone.Now()) }

type binder struct {
	bind    C.hl_binder
	context unsafe.Pointer
}

func (b binder) Bind(socket int32) error {
	if C.call_binder(b.bind, b.context, C.int(socket)) != 0 {
		return errors.New("the application could not bind the socket")
	}
	return nil
}

//export hl_networks_new
func hl_networks_new(out *C.hl_networks) C.hl_code {
	if out == nil {
		return code(errNull)
	}
	*out = newHandle(phone.NewNetworks())
	return C.HL_OK
}

//export hl_networks_up
func hl_networks_up(h C.hl_networks, name *C.const_char, bind C.hl_binder, context unsafe.Pointer) C.hl_code {
	return with(h, func(n *phone.Networks) error { return n.Up(C.GoString(name), binder{bind, context}) }, unsafe.Pointer(name), unsafe.Pointer(bind))
}

//export hl_networks_set_name_servers
func hl_networks_set_name_servers(h C.hl_networks, name, servers *C.const_char) C.hl_code {
	return with(h, func(n *phone.Networks) error { return n.SetNameServers(C.GoString(name), C.GoString(servers)) }, unsafe.Pointer(name), unsafe.Pointer(servers))
}

//export hl_networks_down
func hl_networks_down(h C.hl_networks, name *C.const_char) C.hl_code {
	return do(h, func(n *phone.Networks) { n.Down(C.GoString(name)) }, unsafe.Pointer(name))
}

//export hl_networks_close
func hl_networks_close(h C.hl_networks) C.hl_code {
	return do(h, func(*phone.Networks) { handles.Delete(h) })
}

//export hl_join
func hl_join(url, token, options *C.const_char, networks C.hl_networks, out *C.hl_call) C.hl_code {
	if out != nil {
		*out = 0
	}
	if url == nil || token == nil || out == nil {
		return code(errNull)
	}
	join := func(n *phone.Networks) error {
		c, err := phone.Join(C.GoString(url), C.GoString(token), C.GoString(options), n)
		if err == nil {
			*out = newHandle(c)
		}
		return err
	}
	if networks == 0 {
		return code(join(nil))
	}
	return with(networks, join)
}

//export hl_accepted
func hl_accepted(h C.hl_call, waitMs C.int32_t) C.hl_code {
	return with(h, func(c *phone.Call) error { return c.Accepted(int32(waitMs)) })
}

//export hl_id
func hl_id(h C.hl_call, out **C.char) C.hl_code { return withText(h, out, always((*phone.Call).ID)) }

//export hl_party
func hl_party(h C.hl_call, out **C.char) C.hl_code {
	return withText(h, out, always((*phone.Call).Party))
}

//export hl_hangup
func hl_hangup(h C.hl_call, waitMs C.int32_t, out **C.char) C.hl_code {
	return withText(h, out, func(c *phone.Call) (string, error) { return c.Hangup(int32(waitMs)) })
}

//export hl_close
func hl_close(h C.hl_call) C.hl_code {
	return do(h, func(c *phone.Call) {
		handles.Delete(h)
		c.Close()
	})
}

//export hl_resubmit
func hl_resubmit(outbox *C.const_char, waitMs C.int32_t, out **C.char) C.hl_code {
	return resubmit(outbox, out, func() (string, error) { return phone.Resubmit(C.GoString(outbox), int32(waitMs)) })
}

//export hl_resubmit_with
func hl_resubmit_with(options *C.const_char, networks C.hl_networks, waitMs C.int32_t, out **C.char) C.hl_code {
	found, _ := handles.Load(networks)
	n, known := found.(*phone.Networks)
	return resubmit(options, out, func() (string, error) {
		if networks != 0 && !known {
			return "", errHandle
		}
		return phone.ResubmitWith(C.GoString(options), n, int32(waitMs))
	})
}

func resubmit(needed *C.const_char, out **C.char, send func() (string, error)) C.hl_code {
	if out != nil {
		*out = nil
	}
	if needed == nil || out == nil {
		return code(errNull)
	}
	reports, err := send()
	if err == nil {
		*out = C.CString(reports)
	}
	return code(err)
}

//export hl_next_event
func hl_next_event(h C.hl_call, waitMs C.int32_t, out **C.char) C.hl_code {
	return withText(h, out, func(c *phone.Call) (string, error) { return c.NextEvent(int32(waitMs)) })
}

//export hl_roster
func hl_roster(h C.hl_call, out **C.char) C.hl_code {
	return withText(h, out, always((*phone.Call).Roster))
}

//export hl_set_state
func hl_set_state(h C.hl_call, muted, cameraOff, screen C.bool) C.hl_code {
	return do(h, func(c *phone.Call) { c.SetState(bool(muted), bool(cameraOff), bool(screen)) })
}

//export hl_send
func hl_send(h C.hl_call, data *C.const_byte, size C.size_t) C.hl_code {
	return with(h, func(c *phone.Call) error {
		message, err := borrow(data, size)
		if err != nil {
			return err
		}
		return c.Send(message)
	})
}

//export hl_set_metered
func hl_set_metered(h C.hl_call, network *C.const_char, metered C.bool) C.hl_code {
	return do(h, func(c *phone.Call) { c.SetMetered(C.GoString(network), bool(metered)) }, unsafe.Pointer(network))
}

//export hl_vouch
func hl_vouch(h C.hl_call, ahead, within C.int64_t) C.hl_code {
	return do(h, func(c *phone.Call) { c.Vouch(int64(ahead), int64(within)) })
}

//export hl_drops
func hl_drops(h C.hl_call, out **C.char) C.hl_code {
	return withText(h, out, always((*phone.Call).Drops))
}
