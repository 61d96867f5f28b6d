package routes

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A guestNet is a public subnet of the machine's guests, as a router's LAN has in IPv6. It is reached
// like a private one. Through the tunnel, its packets would come back by the uplink in the clear.
type guestNet struct {
	link   string
	subnet netip.Prefix
}

const guestsChain = "public_guests"

func (l layout) guestsChain() chain {
	c := chain{Chain: nftables.Chain{Name: guestsChain}}
	for _, g := range l.publicGuests {
		c.rules = append(c.rules, accept(fmt.Sprint("replies to ", g.subnet, " by ", g.link), leavesBy(g.link), goesTo(g.subnet), hasDirection(replyDirection)))
	}
	for _, name := range l.uplinks {
		c.rules = append(c.rules, drop("from "+name, comesBy(name)))
	}
	for _, g := range l.publicGuests {
		c.rules = append(c.rules, accept(fmt.Sprint("to ", g.subnet, " by ", g.link), leavesBy(g.link), goesTo(g.subnet)))
	}
	return c
}

// routeToGuests gives their subnets the rules that a local range has, and takes them from any other.
func (f family) routeToGuests(guests []guestNet) error {
	rules, err := f.listRules()
	for _, r := range rules {
		to, rank := r.destination(), r.number(unix.FRA_PRIORITY)
		isOurs := rank == priority+1 && r.number(unix.FRA_TABLE) == unix.RT_TABLE_MAIN || rank == earlyPriority+1 && r.number(unix.FRA_GOTO) == earlyPriority+3
		isPublic := to.IsValid() && !isLocal(to.Addr())
		isWanted := !r.source().IsValid() && slices.ContainsFunc(guests, func(g guestNet) bool { return g.subnet == to })
		if isOurs && isPublic && !isWanted {
			err = errors.Join(err, r.send(unix.RTM_DELRULE, 0))
		}
	}
	for _, g := range guests {
		if g.subnet.Addr().BitLen() == f.address.BitLen() {
			err = errors.Join(err, addRules(only(g.subnet, f.localRule()), only(g.subnet, f.earlyLocalRule())))
		}
	}
	return err
}

// goneFor is how long the subnet of an interface that has gone is still kept from the device.
const goneFor = 2 * time.Minute

// formerSubnets has the time at which each subnet was last near.
type formerSubnets map[netip.Prefix]time.Time

// with notes the present subnets, and returns them together with those that have lately gone.
func (f formerSubnets) with(present []netip.Prefix) []netip.Prefix {
	maps.DeleteFunc(f, func(_ netip.Prefix, seen time.Time) bool { return time.Since(seen) > goneFor })
	for _, subnet := range present {
		f[subnet] = time.Now()
	}
	return slices.SortedFunc(maps.Keys(f), netip.Prefix.Compare)
}

// HasGuests reports whether the machine has an interface behind which there may be any, or names one that may yet come.
// It does not wait for the next mend, since a new guest's first look-up can come before that.
func (g *Guard) HasGuests() bool {
	isCurrent := g.planned.Load() == g.announced.Load()
	known := len(g.lans) > 0 || g.latest.Load().downlinks != nil
	if known || isCurrent {
		return known
	}
	l, err := survey(g.lans, g.routes.get)
	return err != nil || l.downlinks != nil
}

// mayBeNear reports whether the firewall lets packets for an address leave outside the device.
func (l layout) mayBeNear(addr netip.Addr) bool {
	return isLocal(addr) || slices.ContainsFunc(l.publicGuests, func(n guestNet) bool { return n.subnet.Contains(addr) })
}

// IsNear reports whether an address is that of another host, which programs reach outside the device.
func (g *Guard) IsNear(addr netip.Addr) bool {
	addr = addr.Unmap().WithZone("")
	if !g.latest.Load().mayBeNear(addr) {
		return false // the firewall drops it, whatever its route
	}
	ways, err := netlink.RouteGet(addr.AsSlice())
	return err == nil && len(ways) > 0 && ways[0].Type == unix.RTN_UNICAST && !isDevices(ways[0].Src)
}
