package transport

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// announcements signals each change of a link, an address, a route or a rule, where netlink is allowed.
func announcements(ctx context.Context) <-chan struct{} {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil
	}
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR |
		unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE | unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_IPV6_RULE-1)
	if unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}) != nil {
		unix.Close(fd)
		return nil
	}
	file := os.NewFile(uintptr(fd), "netlink")
	context.AfterFunc(ctx, func() { file.Close() })
	changed := make(chan struct{}, 1)
	go func() {
		var unread [1]byte // that a message came is all that matters
		for {
			if _, err := file.Read(unread[:]); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	}()
	return changed
}
