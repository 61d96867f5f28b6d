//go:build !linux

package rawtcp

import (
	"errors"
	"net"
)

// Adopt works only on Linux.
func Adopt(*net.TCPConn, bool) (*Conn, error) { return nil, errors.ErrUnsupported }
