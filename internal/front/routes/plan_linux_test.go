package routes

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// newRouter returns a machine that forwards, and has only its uplink, "wan".
func newRouter() *machine {
	m := &machine{routes: newSummary()}
	m.route(m.add(link{name: "wan", kind: "device"}, "203.0.113.7/24"), "0.0.0.0/0", "203.0.113.1", unix.RT_TABLE_MAIN)
	return m
}

// add gives a link these fixed addresses and the routes to their subnets, and returns its index.
func (m *machine) add(k link, addrs ...string) int {
	k.index, k.forwards4, k.forwards6 = len(m.links)+1, true, true
	for _, text := range addrs {
		k.addrs = append(k.addrs, address{netip.MustParsePrefix(text), true})
	}
	for _, subnet := range k.subnets() {
		m.route(k.index, subnet.String(), "", unix.RT_TABLE_MAIN)
	}
	m.links = append(m.links, k)
	return k.index
}

func (m *machine) route(index int, to, gateway string, table int) {
	subnet := netip.MustParsePrefix(to)
	m.routes.add(index, netlink.Route{LinkIndex: index, Dst: ipNet(subnet.Addr(), subnet.Bits()), Gw: net.ParseIP(gateway), Table: table})
}

var dualStack = []string{"192.168.1.1/24", "2001:db8:1::1/64"}

func addBridge(ports ...link) func(*machine) {
	return func(m *machine) {
		bridge := m.add(link{name: "x", kind: "bridge"}, dualStack...)
		for _, p := range ports {
			p.master = bridge
			m.add(p)
		}
	}
}

func addLink(k link) func(*machine) {
	k.name = "x"
	return func(m *machine) { m.add(k, dualStack...) }
}

func addGateway(table int) func(*machine) {
	return func(m *machine) {
		m.route(m.add(link{name: "x", kind: "device"}, dualStack...), "0.0.0.0/0", "192.168.1.254", table)
	}
}

// describe says what a layout lets the link "x" do.
func describe(l layout) string {
	var words []string
	for _, fact := range []struct {
		word  string
		holds bool
	}{
		{"guests", slices.Contains(l.downlinks, "x")},
		{"strangers", slices.Contains(l.uplinks, "x")},
		{"public", len(l.publicGuests) > 0},
		{"fenced", slices.ContainsFunc(l.defaults, func(way defaultWay) bool { return way.link == "x" })},
		{"advice", len(l.advice) > 0},
	} {
		if fact.holds {
			words = append(words, fact.word)
		}
	}
	return strings.Join(words, " ")
}

func TestWhatALinkIsForWithAndWithoutItsName(t *testing.T) {
	card, veth := link{name: "port", kind: "device"}, link{name: "veth", kind: "veth"}
	leased := []address{{netip.MustParsePrefix("10.9.0.7/24"), false}}
	for name, c := range map[string]struct {
		build          func(*machine)
		unnamed, named string
	}{
		"a card":                     {addLink(link{kind: "device"}), "strangers advice", "guests public"},
		"a VPN":                      {addLink(link{kind: "wireguard"}), "strangers advice", "guests public"},
		"a card with a lease":        {addLink(link{kind: "device", addrs: leased}), "strangers", "guests public"},
		"a bridge of cards":          {addBridge(card), "strangers advice", "guests public"},
		"a bridge with one card":     {addBridge(veth, card), "strangers advice", "guests public"},
		"a bridge of containers":     {addBridge(veth), "guests public", "guests public"},
		"a bridge with no ports":     {addBridge(), "guests", "guests public"},
		"a container's veth":         {addLink(link{kind: "veth", far: deadEnd}), "guests public", "guests public"},
		"a veth that leads on":       {addLink(link{kind: "veth", far: elsewhere}), "strangers advice", "guests public"},
		"a virtual machine's tap":    {addLink(link{kind: "tuntap", tap: true}), "guests", "guests public"},
		"a gateway in another table": {addGateway(100), "strangers fenced advice", "guests public"},
		"a gateway in the main one":  {addGateway(unix.RT_TABLE_MAIN), "strangers fenced", "strangers fenced advice"},
	} {
		m := newRouter()
		c.build(m)
		if got := describe(plan(LANs{"other"}, *m)); got != c.unnamed {
			t.Errorf("%s, unnamed: got %q, want %q", name, got, c.unnamed)
		}
		if got := describe(plan(LANs{"x"}, *m)); got != c.named {
			t.Errorf("%s, named: got %q, want %q", name, got, c.named)
		}
	}
}

func TestAWildcardNeverMakesTheUplinkALAN(t *testing.T) {
	m := newRouter()
	m.add(link{name: "wlan0", kind: "device"}, dualStack...)
	l := plan(LANs{"w*"}, *m)
	if got := fmt.Sprint(l.uplinks, l.downlinks, l.advice); got != "[wan] [wlan0] []" {
		t.Errorf("the uplinks, the downlinks and the advice are %s", got)
	}
}

func TestALANWithASecondRouterIsWholeWithNoUplink(t *testing.T) {
	m := &machine{routes: newSummary()}
	addBridge(link{name: "radio", kind: "device"})(m)
	m.route(1, "2001:db8:1:10::/60", "fe80::99", unix.RT_TABLE_MAIN)
	m.route(1, "3fff::/60", "fe80::99", unix.RT_TABLE_MAIN) // which is another provider's
	l := plan(LANs{"x"}, *m)
	if got := fmt.Sprint(l.uplinks, l.ports[0].lan); got != "[] [192.168.1.0/24 2001:db8:1::/64 2001:db8:1:10::/60]" {
		t.Errorf("the uplinks and the LAN are %s", got)
	}
}

func TestASubnetThatTheLinkAnnouncedIsNotTheGuests(t *testing.T) {
	m := newRouter()
	m.add(link{name: "x", kind: "device", learns6: true, addrs: []address{{netip.MustParsePrefix("3fff::7/64"), false}}})
	if got := plan(LANs{"x"}, *m).publicGuests; got != nil {
		t.Errorf("%v is reached in the clear", got)
	}
}

func TestOnlyAPossibleNameIsAccepted(t *testing.T) {
	for name, ok := range map[string]bool{
		"br-lan": true, "wg*": true, "eth0.[12]": true,
		"": false, "br-lan wlan0": false, "192.168.1.0/24": false, "eth[": false, "a-name-that-is-too-long": false,
	} {
		if err := (LANs{name}).Check(); (err == nil) != ok {
			t.Errorf("%q: %v", name, err)
		}
	}
}
