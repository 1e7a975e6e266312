//go:build unix

package transport

import "syscall"

func duplicate(socket uintptr) (_ uintptr, release func(), _ error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	lent, err := syscall.Dup(int(socket))
	if err != nil {
		return 0, nil, err
	}
	syscall.CloseOnExec(lent)
	return uintptr(lent), func() { syscall.Close(lent) }, nil
}
