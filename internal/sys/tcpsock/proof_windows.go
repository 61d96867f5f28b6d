package tcpsock

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// These are from mstcpip.h and winsock2.h.
const (
	sioTCPInfo = windows.IOC_INOUT | windows.IOC_VENDOR | 39
	soError    = 0x1007

	stateClosed   = 0
	stateFinWait2 = 6
	stateTimeWait = 10
)

// tcpInfo is TCP_INFO_v0, of which we read only the first field.
type tcpInfo struct {
	state uint32
	_     [84]byte
}

// provableBuffer is zero. Windows then sends from the caller's own memory,
// and so cannot finish a write until the peer has acknowledged it.
func provableBuffer(int) int { return 0 }

// glimpseOf needs to ask only about the FIN, since every finished write is acknowledged.
func glimpseOf(fd uintptr, _ bool) glimpse {
	var version, size uint32
	var info tcpInfo
	err := windows.WSAIoctl(windows.Handle(fd), sioTCPInfo, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
		(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &size, nil, 0)
	g := glimpse{phase: sending, bounded: true}
	switch {
	case err != nil, info.state == stateClosed:
		g.phase = gone
	case info.state == stateFinWait2, info.state == stateTimeWait:
		g.phase = finAcked
	}
	return g
}

func pendingError(fd uintptr) error {
	code, err := windows.GetsockoptInt(windows.Handle(fd), windows.SOL_SOCKET, soError)
	if err == nil && code != 0 {
		return windows.Errno(code)
	}
	return err
}
