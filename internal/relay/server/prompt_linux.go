package server

import "golang.org/x/sys/unix"

// acknowledge sends an acknowledgement that is being delayed. The option does not last.
func acknowledge(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) }
