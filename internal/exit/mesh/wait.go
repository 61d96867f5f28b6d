package mesh

import (
	"net"
	"sync/atomic"
)

// A waitingConn knows whether its reader is waiting for the peer. On a starved
// exit it is as often waiting for a core or a lock, which is not the peer's fault.
type waitingConn struct {
	net.Conn
	reading atomic.Bool
}

func (c *waitingConn) Read(p []byte) (int, error) {
	c.reading.Store(true)
	defer c.reading.Store(false)
	return c.Conn.Read(p)
}

func (c *waitingConn) waitsForPeer() bool { return c.reading.Load() && !hasUnread(c.Conn) }
