package transport

import "golang.org/x/sys/windows"

func duplicate(socket uintptr) (_ uintptr, release func(), _ error) {
	const fromInfo = -1
	var info windows.WSAProtocolInfo
	if err := windows.WSADuplicateSocket(windows.Handle(socket), windows.GetCurrentProcessId(), &info); err != nil {
		return 0, nil, err
	}
	lent, err := windows.WSASocket(fromInfo, fromInfo, fromInfo, &info, 0, windows.WSA_FLAG_OVERLAPPED|windows.WSA_FLAG_NO_HANDLE_INHERIT)
	return uintptr(lent), func() { windows.Closesocket(lent) }, err
}
