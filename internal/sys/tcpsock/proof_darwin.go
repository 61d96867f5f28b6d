package tcpsock

import "golang.org/x/sys/unix"

// These states are from netinet/tcp_fsm.h.
const (
	stateClosed   = 0
	stateFinWait2 = 9
	stateTimeWait = 10
)

func provableBuffer(n int) int { return n }

// glimpseOf reads how much the send buffer holds, which bytes leave when they are acknowledged.
func glimpseOf(fd uintptr, _ bool) glimpse {
	info, err := unix.GetsockoptTCPConnectionInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	switch {
	case err != nil, info.State == stateClosed:
		return glimpse{phase: gone}
	case info.State == stateFinWait2, info.State == stateTimeWait:
		return glimpse{phase: finAcked}
	default:
		return glimpse{phase: sending, unacked: uint64(info.Snd_sbbytes), bounded: true}
	}
}
