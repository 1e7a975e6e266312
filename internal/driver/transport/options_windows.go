package transport

import "golang.org/x/sys/windows"

// bindToDevice is for a socket with no address of its own. On Windows an address picks its interface.
func bindToDevice(fd uintptr, _ bool, i Interface) {
	const unicastInterface = 31 // IPV6_UNICAST_IF
	windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IPV6, unicastInterface, i.Index)
}

// limitSegments has no option to set: Windows lets the size be read, but not set.
func limitSegments(uintptr) {}

func forbidFragments(fd uintptr, ipv6, forbid bool) error {
	const dontFragment = 14 // IP_DONTFRAGMENT, and IPV6_DONTFRAG
	level, value := windows.IPPROTO_IP, 0
	if ipv6 {
		level = windows.IPPROTO_IPV6
	}
	if forbid {
		value = 1
	}
	return windows.SetsockoptInt(windows.Handle(fd), level, dontFragment, value)
}
