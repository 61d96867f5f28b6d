package hop

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
)

// These addresses are for documentation, so only a default route leads to them. Nothing is sent there.
var anywhere4, anywhere6 = net.ParseIP("203.0.113.255"), net.ParseIP("2001:db8::1")

// checkReplies fails if the kernel would answer a gate by another interface than this one. Its resets and ICMP errors
// for a closed socket follow only the routes, and would show the domestic line both the gate's address and the dish's.
// It checks the routes of the gate's family, or those of both if gate is zero or unspecified.
func checkReplies(name string, gate netip.Addr) error {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	sources, err := sourcesOf(link)
	if err != nil {
		return err
	}
	isKnown := gate.IsValid() && !gate.IsUnspecified()
	for _, source := range sources {
		to, is6 := anywhere4, source != nil && source.To4() == nil
		if is6 {
			to = anywhere6
		}
		if isKnown && is6 != gate.Unmap().Is6() {
			continue
		}
		routes, _ := netlink.RouteGetWithOptions(to, &netlink.RouteGetOptions{SrcAddr: source}) // with no route, nothing is sent
		if len(routes) > 0 && routes[0].LinkIndex != link.Attrs().Index {
			return fmt.Errorf("%w than %s, which gives both addresses away. "+
				"Put the other line's default route in a table of its own, as docs/operate/hop.md shows", errRepliesStray, name)
		}
	}
	return nil
}

// sourcesOf returns the addresses from which a link reaches the world. If it has none yet, nil stands for the one that it will get.
func sourcesOf(link netlink.Link) (sources []net.IP, err error) {
	addrs, err := netlink.AddrList(link, netlink.FAMILY_ALL)
	for _, addr := range addrs {
		if addr.IP.IsGlobalUnicast() {
			sources = append(sources, addr.IP)
		}
	}
	if sources == nil {
		sources = []net.IP{nil}
	}
	return sources, err
}
