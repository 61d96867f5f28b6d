package names

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"larchway.example/larchway/internal/front/rules"
)

// A display is a Firewall that notes what it was last to show.
type display struct{ offered []netip.Addr }

func (d *display) Show(_ netip.Addr, addrs []netip.Addr) { d.offered = addrs }
func (*display) Shown(netip.Addr) (netip.Addr, bool)     { return netip.Addr{}, true }

func TestTheFirewallIsShownOnlyAPrivateHostThatAGuestMayReachByName(t *testing.T) {
	for host, want := range map[string]string{
		"wiki.office.ir 10.0.0.1 fd00::1 10.0.0.2": "[10.0.0.1 10.0.0.2]",
		"wiki.office.ir 10.0.0.1 192.0.2.1":        "[]",
		"visitor.ir 10.0.0.1":                      "[]",
	} {
		r, firewall := ruled(t, rules.Tunnel, "direct office.ir\ndirect ir"), new(display)
		r.LANs, r.Bypass, r.Firewall = nowhere{}, new(machine), firewall
		var addrs []netip.Addr
		fields := strings.Fields(host)
		for _, addr := range fields[1:] {
			addrs = append(addrs, netip.MustParseAddr(addr))
		}
		if r.show(r.standIns.assign(fields[0]), fields[0], addrs); fmt.Sprint(firewall.offered) != want {
			t.Errorf("for %s it is shown %v", host, firewall.offered)
		}
	}
}
