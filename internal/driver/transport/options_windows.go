package transport

import "golang.org/x/sys/windows"

// bindToDevice is for a socket with no address of its own. On Windows an address picks its interface.
func bindToDevice(fd uintptr, _ bool, i Interface) {
	const unicastInterface = 31 // IPV6_UNICAST_IF
	windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IPV6, unicastInterface, i.Index)
}

// limitSegments has no option to set: Windows lets the size be read, but not set.
func limitSegments(uintptr) {}
