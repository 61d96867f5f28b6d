//go:build !linux

package proxy

import (
	"net"
	"time"
)

func connectedAt(*net.TCPConn) time.Time { return time.Time{} }
