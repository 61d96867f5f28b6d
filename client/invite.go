package client

import (
	"context"
	"net"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot"
)

// ErrInviteRefused is what AwaitInvite wraps if the Client has gone back to its old link.
var ErrInviteRefused = pilot.ErrInviteRefused

// SetInvite gives a running Client a new link to the same network, and no stream
// notices. A later expiry of the same account counts for open streams too. If the link is to another account, streams that are open finish under
// the old one, for as long as that is served. If the exits refuse the new account, the
// Client goes back to the old link; see AwaitInvite.
//
// The Client does not store the link: give it to New next time. A Client that is
// closed takes none, but one whose account has ended does.
//
// A short address is fetched first, which can take a minute. To bound that, call FetchInvite yourself.
func (c *Client) SetInvite(link string) error {
	link, err := c.FetchInvite(context.Background(), link)
	if err != nil {
		return err
	}
	invite, err := fleet.ParseInvite(link)
	if err != nil {
		return err
	}
	now := c.lock()
	defer c.unlock(now)
	c.invites[invite.String()] = true
	return c.pilot.SetInvite(now, invite)
}

// AwaitInvite waits until the exits have accepted or refused the account of the link that was last set.
func (c *Client) AwaitInvite(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.news.wake()
	})()
	now := c.lock()
	defer func() { c.unlock(now) }()
	for ; ctx.Err() == nil; now = c.news.wait(c) {
		if given, err := c.pilot.InviteVerdict(); given {
			return err
		} else if c.pilot.Done() {
			return net.ErrClosed
		}
	}
	return ctx.Err()
}

// Invite returns the link that the Client is using.
func (c *Client) Invite() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pilot.Invite().String()
}
