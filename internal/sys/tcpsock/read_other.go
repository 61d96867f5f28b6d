//go:build !linux

package tcpsock

import (
	"net"
	"syscall"
)

func socketOf(tcp *net.TCPConn, _ syscall.RawConn) Socket { return tcp }
