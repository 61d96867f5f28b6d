package client

import "runtime"

// OpenStreams returns how many streams count against MaxStreams.
func (c *Client) OpenStreams() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.conns)
}

// Lingering returns how many closed PacketConns the exit has not been told of.
func (c *Client) Lingering() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int(c.lingering.Used())
}

// OutwaitOrphan has the timer of a closed stream run out now, and reports whether the stream was then given up.
func (c *Conn) OutwaitOrphan() (givenUp bool) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	timer := c.orphan
	for timer.Reset(0); c.orphan == timer && c.stream.Err() == nil; c.client.mu.Lock() {
		c.client.mu.Unlock()
		runtime.Gosched()
	}
	return c.stream.Err() != nil
}

// RestartOrphan starts that timer again, and returns the Headway from which it counts.
func (c *Conn) RestartOrphan() uint64 {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	c.watchOrphanLocked()
	n, _ := c.stream.Headway()
	return n
}

// StopLingering takes a closed PacketConn from among those, and reports whether it was there.
func (pc *PacketConn) StopLingering() bool { return pc.client.lingering.Remove(pc.flow) }
