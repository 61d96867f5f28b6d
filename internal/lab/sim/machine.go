package sim

import (
	"fmt"
	"net/netip"
)

// A machine is a client's uplinks, each known by its address.
type machine struct {
	uplinks   []netip.Addr
	route     netip.Addr // the one that a new socket gets; zero if there is no route
	preferred netip.Addr // if valid, what the system says that a new socket gets
	working   netip.Addr // the one that reaches the middlebox; the others lose all, silently
	second    netip.Addr // if valid, another that reaches it
	metered   int        // IP bytes offered to that one, both ways
}

func newMachine(addr netip.Addr) machine {
	return machine{uplinks: []netip.Addr{addr}, route: addr, working: addr}
}

func (w *world) newAddress() netip.Addr {
	w.moves++
	return netip.AddrFrom4([4]byte{100, 64, byte(w.moves >> 8), byte(w.moves)})
}

// rebind has a NAT give the client another address, of which it is not told.
func (c *client) rebind() {
	c.censor("rebind", fmt.Sprint("to=", c.w.newAddress()), 0)
}

// replaceWorking has another uplink be the one that works.
func (c *client) replaceWorking() {
	c.working = c.w.newAddress()
	c.censor("move", fmt.Sprint("to=", c.working), 0)
}

// move takes the client to another network, where its old sockets are of no use.
func (c *client) move() {
	if c.port == 0 {
		return // the middlebox does not know it yet
	}
	c.replaceWorking()
	c.machine = newMachine(c.working)
}

// switchUplink kills the uplink in use, which keeps its address, and adds one that works.
func (c *client) switchUplink(routeFollows bool) {
	c.replaceWorking()
	c.uplinks = append(c.uplinks, c.working)
	if routeFollows {
		c.route = c.working
	}
}

// addDeadUplink gives it the default route.
func (c *client) addDeadUplink() {
	c.route = c.w.newAddress()
	c.uplinks = append([]netip.Addr{c.route}, c.uplinks...)
}

func (c *client) unplug() { c.uplinks, c.route = nil, netip.Addr{} }
func (c *client) plugIn() { c.machine = newMachine(c.working) }
