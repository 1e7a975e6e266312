package envelope

import (
	"net/netip"
	"reflect"
	"unsafe"

	"github.com/harborline/harborline/internal/sys/prefetch"
)

// Footprint lists the memory that opening an address's envelopes touches, or else sealing them.
func (d *Sessions) Footprint(at netip.AddrPort, opening bool, list *prefetch.List) {
	link, e := d.byAddr.link(at)
	if e == nil {
		return
	}
	s := e.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sources) == 0 {
		return
	}
	prefetch.Add(list, link)
	list.AddBytes(uintptr(unsafe.Pointer(s)), unsafe.Offsetof(s.in))
	key := &s.out
	if opening {
		key = &s.in
		prefetch.Add(list, &s.sources[0])
	}
	prefetch.Add(list, key)
	if tables := reflect.ValueOf(key.aead.Standard()); tables.Kind() == reflect.Pointer {
		list.AddBytes(tables.Pointer(), tables.Type().Elem().Size())
	}
}
