package client

import (
	"larchway.example/larchway/internal/session"
)

// RefuseAsExit ends c as an exit with no room for it would.
func (c *Conn) RefuseAsExit() {
	now := c.client.lock()
	defer c.client.unlock(now)
	c.resetLocked(&session.ResetError{Reason: session.ReasonBusy, UpExact: true})
}
