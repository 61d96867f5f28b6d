package testbed

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strconv"

	"larchway.example/larchway/internal/fleet"
)

// The fleet's one hop is a subscriber, so the middlebox is the border. Its users are on links of their own to it,
// which lose and delay nothing, and they can reach nothing else.
const (
	hopName = "h1"
	// HopUsersPool is that of the inner relay.
	HopUsersPool = "friends"
	// DomesticDevice is the hop's interface towards its users.
	DomesticDevice = "domestic"
)

// HopAddrs are where users reach the hop. Their hosts have the addresses after it.
var HopAddrs = []netip.AddrPort{netip.MustParseAddrPort("100.64.0.1:443"), netip.MustParseAddrPort("100.64.0.1:8443")}

// Gates returns the hop's, which are the last of the relays that the fleet began with.
func (b *Bed) Gates() []*Node { return b.Relays[b.innerIndex+1:][:b.config.Gates] }

// Inner returns the relay to which the hop carries its users. It is the one before the gates.
func (b *Bed) Inner() *Node { return b.Relays[b.innerIndex] }

func (b *Bed) placeHop() error {
	if b.config.Gates == 0 {
		return nil
	}
	if b.config.Attachment == Sockets {
		return errors.New("a hop needs namespaces, not the socket proxy")
	}
	b.innerIndex = len(b.Sites) - b.config.Gates - 1
	if b.config.Gates < 0 || b.innerIndex < 0 {
		return fmt.Errorf("%d relays cannot be an inner relay and %d gates", len(b.Sites), b.config.Gates)
	}
	return nil
}

// hopFlags returns what makes the relay with an index a gate or the inner one, if it is.
func (b *Bed) hopFlags(index int) []string {
	switch {
	case b.config.Gates == 0 || index < b.innerIndex || index > b.innerIndex+b.config.Gates:
		return nil
	case index > b.innerIndex:
		return []string{"--pool", fleet.GatePool(hopName)}
	}
	flags := []string{"--pool", HopUsersPool, "--behind-hop", hopName, fmt.Sprint("--hop-udp=", b.config.HopUDP)}
	for _, addr := range HopAddrs {
		flags = append(flags, "--hop-addr", addr.String())
	}
	return flags
}

// DefineHop adds the hop of a fleet that has Gates, with any further flags, and does not start it.
func (b *Bed) DefineHop(ctx context.Context, flags ...string) (*Client, error) {
	h, err := b.AddSubscriber()
	if err != nil {
		return nil, err
	}
	hop, err := b.defineAccount(ctx, "hop", h, "--pool", fleet.GatePool(hopName))
	if err != nil {
		return nil, err
	}
	hop.Addr = HopAddrs[0]
	for _, addr := range HopAddrs {
		hop.Args = append(hop.Args, "--port", strconv.Itoa(int(addr.Port())))
	}
	hop.Args = append(append(hop.Args, fmt.Sprint("--udp=", b.config.HopUDP)), flags...)
	b.Hop = hop
	return hop, errors.Join(
		h.ns.IP("link add %[1]s type bridge\naddress add %[2]s/16 dev %[1]s\nlink set %[1]s up", DomesticDevice, hop.Addr.Addr()),
		h.ns.Sysctl("net/ipv4/ip_unprivileged_port_start=0", "net/ipv4/ip_forward=0"),
	)
}

// AddHopUser starts a client that can reach only the hop. Without udp, none of the hop's datagrams get to it.
// The middlebox sees nothing of it, so it is left out of the history, and is not among Clients.
func (b *Bed) AddHopUser(ctx context.Context, udp bool) (*Client, error) {
	r, err := b.router()
	if err != nil {
		return nil, err
	}
	h := &Host{Name: fmt.Sprint("d", len(b.HopUsers)+1), Addr: HopAddrs[0].Addr(), network: b.Network, phone: r.phones}
	for range len(b.HopUsers) + 1 {
		h.Addr = h.Addr.Next()
	}
	h.ns, err = r.newNamespace()
	if err != nil {
		return nil, err
	}
	hop := b.Hop.Host.ns
	err = errors.Join(
		hop.IP("link add %[1]s type veth peer name eth0 netns %[2]s\nlink set %[1]s master %[3]s up", h.link(), h.ns.Path(), DomesticDevice),
		h.ns.IP("link set lo up\naddress add %s dev eth0\nlink set eth0 up\n%s", h.Addr, h.defaultRoute(fmt.Sprint("via ", b.Hop.Addr.Addr(), " dev eth0 onlink"))),
	)
	if err == nil && !udp {
		err = hop.IP("rule add to %s ipproto udp blackhole", h.Addr)
	}
	if err != nil {
		return nil, err
	}
	c, err := b.defineAccount(ctx, "client", h, "--pool", HopUsersPool)
	if err != nil {
		return nil, err
	}
	c.Addr, c.domestic = netip.AddrPortFrom(localhost, 1080), true
	c.Args = append(c.Args, "--listen", c.Addr.String())
	b.HopUsers = append(b.HopUsers, c)
	return c, launch(ctx, c.Node)
}
