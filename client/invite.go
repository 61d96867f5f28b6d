package client

import "larchway.example/larchway/internal/fleet"

// SetInvite gives a running Client a new link to the same network, and no stream
// notices. If the link is to another account, streams that are open finish under
// the old one, for as long as that is served.
//
// The Client does not store the link: give it to New next time. A Client that is
// closed or whose account was revoked takes none.
func (c *Client) SetInvite(link string) error {
	invite, err := fleet.ParseInvite(link)
	if err != nil {
		return err
	}
	now := c.lock()
	defer c.unlock(now)
	return c.pilot.SetInvite(now, invite)
}
