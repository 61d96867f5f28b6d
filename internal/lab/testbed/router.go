package testbed

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/tunbox"
	"larchway.example/larchway/internal/lab/netns"
)

// Addresses are from the range set aside for benchmarks (RFC 2544), and no
// namespace has a route to the outside.
const (
	gateway     = "198.18.0.1"
	subscribers = "198.19.0.0/16"
	perZone     = 250 // hosts
	// A TUN device drops what its reader is slow to take; this rides out a long pause.
	deviceQueue = 20000
)

func zoneAddr(z zone, i int) netip.Addr {
	if z == subscriberZone {
		return netip.AddrFrom4([4]byte{198, 19, byte(i / perZone), byte(i % perZone)})
	}
	return netip.AddrFrom4([4]byte{198, 18, byte(z) + 1, byte(i)})
}

// A router wires hosts that are namespaces, each by a link of its own to the
// router's namespace.
type router struct {
	policy     middlebox.Policy
	direct     bool
	phones     bool
	grain      time.Duration // of the middlebox's deliveries
	ns         *netns.Namespace
	namespaces []*netns.Namespace
	attachment *tunbox.Attachment // nil if direct
	detour     *detour            // made when first needed
	neighbours *neighbours
	proxies    []*proxy
	spares     int // addresses given out
	cut        map[path]bool
}

func newRouter(c NetworkConfig) (_ *router, err error) {
	r := &router{policy: c.Policy, direct: c.Attachment == Direct, phones: c.Phones, cut: make(map[path]bool)}
	r.neighbours = newNeighbours(r)
	if c.Crowded {
		r.grain = time.Millisecond
	}
	r.ns, err = r.newNamespace()
	if err != nil {
		return nil, err
	}
	if err := r.ns.Sysctl("net/ipv4/ip_forward=1", "net/ipv6/conf/all/forwarding=1",
		"net/ipv4/conf/all/rp_filter=0", "net/ipv4/conf/default/rp_filter=0"); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *router) newNamespace() (*netns.Namespace, error) {
	ns, err := netns.New()
	if err == nil {
		r.namespaces = append(r.namespaces, ns)
	}
	return ns, err
}

func (r *router) connect(h *Host, z zone, i int) (err error) {
	if z != subscriberZone && i > perZone {
		return fmt.Errorf("there is room for %d namespaces of each kind of server; use sockets for more", perZone)
	}
	h.ns, err = r.newNamespace()
	if err != nil {
		return err
	}
	h.Addr = zoneAddr(z, i)
	h.phone = r.phones && z == subscriberZone
	if z == subscriberZone && !r.direct {
		h.Addr = r.policy.Spread(h.Addr, i)
		if err := r.attachDevice(h.ns); err != nil {
			return err
		}
		return h.ns.IP("link set lo up\naddress add %s dev eth0\n%s", h.Addr, h.defaultRoute("dev eth0"))
	}
	err = r.ns.IP(`link add %[1]s type veth peer name eth0 netns %[2]s
		address add %[3]s dev %[1]s
		address add fe80::1/64 dev %[1]s nodad
		link set %[1]s up
		route add %[4]s dev %[1]s
		route add %[5]s dev %[1]s`, h.link(), h.ns.Path(), gateway, h.Addr, h.Addr6())
	if err != nil {
		return err
	}
	return h.ns.IP(`link set lo up
		address add %s dev eth0
		address add %s dev eth0 nodad
		link set eth0 up
		%s
		route add default via fe80::1 dev eth0`, h.Addr, h.Addr6(), h.defaultRoute("via "+gateway+" dev eth0 onlink"))
}

// attachDevice gives a namespace an eth0 behind the middlebox.
func (r *router) attachDevice(ns *netns.Namespace) error {
	device, err := openDevice(ns, "eth0")
	if err != nil {
		return err
	}
	var stamps *tunbox.Stamps
	if err = ns.Do(func() (err error) { stamps, err = tunbox.OpenStamps("eth0"); return err }); err == nil {
		err = r.attachment.Add(device, stamps)
	}
	if err != nil {
		return errors.Join(err, device.Close())
	}
	return nil
}

// link names the router's end of the host's veth pair.
func (h *Host) link() string { return "to-" + h.Name }

func openDevice(ns *netns.Namespace, name string) (device tunbox.Device, err error) {
	if err := ns.Do(func() error { device, err = tunbox.Open(name); return err }); err != nil {
		return nil, err
	}
	if err := ns.IP("link set %s txqueuelen %d up", name, deviceQueue); err != nil {
		device.Close()
		return nil, err
	}
	return device, nil
}

func (r *router) attach(box *middlebox.Box) error {
	device, err := openDevice(r.ns, "middlebox")
	if err != nil {
		return err
	}
	r.attachment, err = tunbox.Attach(box, device, r.grain)
	if err != nil {
		device.Close()
		return err
	}
	err = r.ns.IP("route add %s dev middlebox\nroute add %s dev middlebox", subscribers, middlebox.ProviderRange)
	if err != nil || !r.policy.HasTCPBoxes() {
		return err
	}
	return r.addTCPBoxes()
}

func (*router) publish(s *Site) error {
	s.Listen = s.Public
	return nil
}

func (r *router) spare(s Site) (netip.AddrPort, error) {
	r.spares++
	addr := netip.AddrFrom4([4]byte{198, 18, byte(128 + r.spares%100), byte(1 + r.spares/100)})
	return netip.AddrPortFrom(addr, s.Public.Port()),
		errors.Join(s.ns.IP("address add %s dev eth0", addr), r.ns.IP("route add %s dev %s", addr, s.link()))
}

func (*router) destinations() []netip.Prefix {
	origin := Host{Addr: zoneAddr(originZone, 0)}
	return []netip.Prefix{netip.PrefixFrom(origin.Addr, 24), netip.PrefixFrom(origin.Addr6(), 120)}
}

func (r *router) close() error {
	err := r.neighbours.close()
	for _, p := range r.proxies {
		p.close()
	}
	if r.attachment != nil {
		r.attachment.Close()
	}
	if r.detour != nil {
		r.detour.close()
	}
	netns.Close(r.namespaces...)
	return err
}

// Move gives a subscriber a new address, as when a phone changes network. Its
// old sockets stop working, and the middlebox goes on with its count.
func (n *Network) Move(h *Host) error {
	r, err := n.router()
	if err != nil || r.direct {
		return errors.New("only the TUN attachment can move a subscriber; try the middlebox's rebind")
	}
	n.hostCount[subscriberZone]++
	from, to := h.Addr, zoneAddr(subscriberZone, n.hostCount[subscriberZone])
	to = r.policy.Spread(to, r.policy.ProviderOf(from)+1) // the middlebox keeps it with its first provider
	// The link is down in between, or the old address's last packets would reach
	// the middlebox after the move, and count as new flows.
	if err := h.ns.IP("route del default"); err != nil {
		return err
	}
	time.Sleep(100 * time.Millisecond)
	if _, err := n.Box.Apply(middlebox.Fault{Kind: middlebox.FaultMove, Subscriber: from, To: to}); err != nil {
		return err
	}
	h.Addr = to
	return h.ns.IP("address add %s dev eth0\naddress del %s/32 dev eth0\n%s", to, from, h.defaultRoute("dev eth0"))
}

func (n *Network) router() (*router, error) {
	if r, ok := n.wiring.(*router); ok {
		return r, nil
	}
	return nil, errors.New("this needs namespaces, not the socket proxy")
}
