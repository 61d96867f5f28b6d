package routes

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/lab/netns"
)

func TestARuleThatLeadsToAnotherDefaultRouteCutsNobodyOff(t *testing.T) {
	if !isolate(t) {
		return
	}
	for _, args := range []string{
		"route add default via 192.168.7.1 table 7", "rule add pref 200 from 192.168.7.0/24 lookup 7",
		"route add default via fd07::1 table 700", "-6 rule add pref 200 from fd07::/64 lookup 700",
		"addr add 198.51.100.2/24 dev lan", "rule add pref 200 from 198.51.100.2 lookup 7",
	} {
		ip(t, args)
	}
	before := snapshot(t)
	_, crash := capture(t)
	expectByDevice(t, "192.0.2.1 from 192.168.7.2", "2001:db8::1 from fd07::2")
	awaitRoute(t, "192.0.2.1 from 192.168.7.2 mark 0x4c57", "lan table 7")
	awaitRoute(t, "10.5.0.1 from 192.168.7.2", "lan table 7")
	awaitRoute(t, "198.51.100.1 from 198.51.100.2", "lan table 7") // as arp_filter asks
	ip(t, "rule add pref 150 uidrange 7-7 prohibit")
	crash() // which mends once more
	awaitNoDevice(t)
	_, crash = capture(t)
	expectByDevice(t, "192.0.2.1 from 192.168.7.2")
	if out, err := exec.Command("ip", "route", "get", "192.0.2.1", "from", "192.168.7.2", "uid", "7").Output(); err == nil {
		t.Errorf("a later prohibition is lost: %s", out)
	}
	crash()
	awaitNoDevice(t)
	ip(t, "rule del pref 150")
	requireRestored(t, before)
}

func TestASiteThatAnotherRuleRoutesIsNotNear(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "route add 192.0.2.1 via 192.168.7.1 table 7")
	ip(t, "rule add pref 200 lookup 7")
	_, client := serve(t)
	for addr, want := range map[string]bool{"192.0.2.1": false, "192.168.7.9": true} {
		if client.(crasher).guard.IsNear(netip.MustParseAddr(addr)) != want {
			t.Errorf("%s is near: %v", addr, !want)
		}
	}
}

func TestAPrivateSubnetThatIsRoutedByMarkIsReached(t *testing.T) {
	testkit.KnownLimit(t, `^exit status 1$|^with a mark, a datagram for 10\.5\.0\.1:80 left: false`, "with --tun, a private subnet is dropped if a mark sends it to a default route by the usual gateway")
	if !isolate(t) {
		return
	}
	ip(t, "route add default via 192.168.7.1 table 7")
	ip(t, "rule add pref 200 fwmark 0x100/0xff00 lookup 7")
	capture(t)
	marking := net.Dialer{Control: func(_, _ string, c syscall.RawConn) (err error) {
		outer := c.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_MARK, 0x101) })
		return errors.Join(outer, err)
	}}
	expect(t, "with a mark", true, marking, "10.5.0.1:80")
	expect(t, "with a mark", false, marking, private...)
}

func TestAFirewallThatSetsHopLimitsMakesTheMachineNoGuest(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest := attachBoth(t, "box", 1, false)
	set := func(version byte, field expr.Payload) rule {
		field.OperationType, field.SourceRegister, field.Base, field.Len = expr.PayloadWrite, 1, expr.PayloadBaseNetworkHeader, 1
		return accept("65", leavesBy(Device), meta(expr.MetaKeyNFPROTO, version), []expr.Any{&expr.Immediate{Register: 1, Data: []byte{65}}, &field})
	}
	addOtherFirewall(t, filter("out", nftables.ChainHookPostrouting, nftables.ChainPolicyAccept, []rule{
		set(syscall.AF_INET, expr.Payload{Offset: 8, CsumType: expr.CsumTypeInet, CsumOffset: 10}), set(syscall.AF_INET6, expr.Payload{Offset: 7}),
	}))
	w, _ := serve(t)
	for _, site := range []string{"192.0.2.1:", "[2001:db8::1]:"} {
		for _, from := range []*netns.Namespace{nil, guest} {
			dialFrom(t, from, "tcp", fmt.Sprint(site, ft.Serve(t, ft.Echo)))
			if got := testkit.Receive(t, w.guests); got != (from != nil) {
				t.Errorf("a connection to %s is a guest's: %v", site, got)
			}
		}
	}
}

func TestARuleAheadOfAllOursCutsNobodyOff(t *testing.T) {
	testkit.KnownIssue(t, cutOff, "with --tun, a rule that sends guests to another default route cuts them off if its priority is under 89")
	if !isolate(t) {
		return
	}
	ip(t, "rule add pref 10 from 192.168.7.0/24 lookup main")
	capture(t)
	expectNotCutOff(t)
}

func TestAProhibitionHoldsBesideARuleAheadOfAllOurs(t *testing.T) {
	if !isolate(t) {
		return
	}
	for _, args := range []string{
		"route add default via 192.168.7.1 table 7", "route add throw 10.0.0.0/8 table 7",
		"rule add pref 50 to 192.0.2.1 prohibit", "rule add pref 50 from 192.168.7.0/24 lookup 7", "rule add pref 60 to 10.5.0.0/16 prohibit",
	} {
		ip(t, args)
	}
	capture(t)
	for _, to := range []string{"192.0.2.1", "10.5.0.1"} {
		if out, err := exec.Command("ip", "route", "get", to, "from", "192.168.7.2").Output(); err == nil {
			t.Errorf("a prohibition is lost: %s", out)
		}
	}
}

func TestGuestsWhoseRuleHasALastResortAreNotCutOff(t *testing.T) {
	testkit.KnownIssue(t, cutOff, "with --tun, a rule that sends guests to another default route cuts them off if a rule after it refuses them")
	if !isolate(t) {
		return
	}
	ip(t, "rule add pref 200 from 192.168.7.0/24 lookup main")
	ip(t, "rule add pref 201 from 192.168.7.0/24 prohibit")
	capture(t)
	expectNotCutOff(t)
}

const cutOff = `^exit status 1$|^the subnet is cut off$`

// expectNotCutOff fails in other words if the subnet's packets leak, or if the rest of the machine suffers too.
func expectNotCutOff(t *testing.T) {
	out, _ := exec.Command("ip", "route", "get", "192.0.2.1", "from", "192.168.7.2").Output() // no route is a cut too
	if strings.Contains(string(out), Device) {
		return
	}
	t.Error("the subnet is cut off")
	fromTheSubnet := net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP("192.168.7.2")}}
	expect(t, "from the subnet", false, fromTheSubnet, "192.0.2.1:443")
	expect(t, "from the subnet", true, fromTheSubnet, local[0])
	expect(t, "as a carrier", true, exempt, "192.0.2.1:443")
	expectByDevice(t, "192.0.2.1")
}
