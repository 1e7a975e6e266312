package transport

import "golang.org/x/sys/unix"

// bindToDevice needs no privilege since Linux 5.7.
func bindToDevice(fd uintptr, _ bool, i Interface) { unix.BindToDevice(int(fd), i.Name) }

func limitSegments(fd uintptr) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegment)
}

func forbidFragments(fd uintptr, ipv6, forbid bool) error {
	how := unix.IP_PMTUDISC_WANT // IPv6 has the same values
	if forbid {
		how = unix.IP_PMTUDISC_DO
	}
	if ipv6 {
		return unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, how)
	}
	return unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, how)
}
