package client

// OpenStreams returns how many streams count against MaxStreams.
func (c *Client) OpenStreams() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.conns)
}
