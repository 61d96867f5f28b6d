package client

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/pilot"
)

// roamEvery is how often the machine's addresses are read while nothing delivers.
const roamEvery = time.Second

// A roamer notices a change of network during an outage. Without it, the
// Client would go on waiting for carriers whose address no longer exists.
// Client.mu guards it.
type roamer struct {
	watching bool
	known    []netip.Addr // at the last look in this outage
}

func (c *Client) watchAddressesLocked() {
	if !c.roamer.watching && !c.config.LocalAddr.IsValid() && c.pilot.Troubled() {
		c.roamer.watching = true
		time.AfterFunc(roamEvery, func() {
			c.checkAddresses()
			now := c.lock()
			c.roamer.watching = false
			c.unlock(now) // which watches again if the trouble goes on
		})
	}
}

// checkAddresses also precedes each dial in an outage. A change that was noticed
// only after the new carrier came up would have that one hushed with the old.
func (c *Client) checkAddresses() {
	now := c.lock()
	watching := c.roamer.watching
	c.unlock(now)
	if !watching {
		return
	}
	addrs := localAddresses()
	now = c.lock()
	defer c.unlock(now)
	known := c.roamer.known
	if c.roamer.known = nil; !c.pilot.Troubled() || len(addrs) == 0 {
		return
	}
	c.roamer.known = addrs
	moved := known != nil && slices.ContainsFunc(addrs, func(a netip.Addr) bool { return !slices.Contains(known, a) })
	for _, l := range c.links {
		if l.conn == nil {
			continue
		}
		// Until another takes its place, an address that has gone may come back.
		local := l.conn.LocalAddr().Addr().Unmap()
		successor := func(a netip.Addr) bool { return a.IsGlobalUnicast() && a.Is4() == local.Is4() }
		if local.IsGlobalUnicast() && !slices.Contains(addrs, local) && slices.ContainsFunc(addrs, successor) {
			c.pilot.HandleEnded(now, l.id, pilot.ErrAddressGone)
			moved = true
		}
	}
	if moved {
		c.pilot.Wake(now)
	}
}

// localAddresses returns nothing where the system will not tell, as on Android.
// There the app calls Wake.
func localAddresses() (list []netip.Addr) {
	addrs, _ := net.InterfaceAddrs()
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			list = append(list, prefix.Addr().Unmap())
		}
	}
	return list
}
