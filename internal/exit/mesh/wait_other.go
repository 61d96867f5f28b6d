//go:build !linux

package mesh

import "net"

func hasUnread(net.Conn) bool { return false }
