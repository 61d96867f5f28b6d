package udpio

import "syscall"

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.sys.raw, nil }

// Pause stops or resumes a loop's reading of the socket, which can still send.
// Once it has stopped, no call to Serve's handler is under way.
func (c *Conn) Pause(paused bool) {
	m := c.sys.member
	if m == nil {
		c.sys.paused = paused
		return
	}
	m.mu.Lock()
	c.sys.paused = paused
	m.mu.Unlock()
	m.wake()
}
