package traffic

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// A slowConn takes a while to arm its reset.
type slowConn struct {
	net.Conn
	arming chan struct{}
	armed  atomic.Bool
}

func (c *slowConn) SetLinger(int) error {
	close(c.arming)
	time.Sleep(20 * time.Millisecond)
	c.armed.Store(true)
	return nil
}

func TestEndWaitsForAnAbortUnderWay(t *testing.T) {
	near, _ := net.Pipe()
	conn := &slowConn{Conn: near, arming: make(chan struct{})}
	s := Open(conn, "chat", time.Time{})
	go s.Abort()
	<-conn.arming
	if s.End(); !conn.armed.Load() {
		t.Error("the stream was recorded as aborted before its reset was certain")
	}
}
