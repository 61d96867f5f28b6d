package routes

import (
	"encoding/binary"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"larchway.example/larchway/internal/base/testkit"
)

// marking is another firewall's chain that gives the machine's packets a mark, if they have none or if all is set.
func marking(hook *nftables.ChainHook, all bool) chain {
	var match []expr.Any
	if !all {
		match = meta(expr.MetaKeyMARK, 0, 0, 0, 0)
	}
	c := filter("marking", hook, nftables.ChainPolicyAccept, []rule{accept("mark", match, []expr.Any{
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, 1)}, &expr.Meta{Key: expr.MetaKeyMARK, Register: 1, SourceRegister: true},
	})})
	if hook == nftables.ChainHookOutput {
		c.Type = nftables.ChainTypeRoute
	}
	return c.at(*nftables.ChainPriorityMangle)
}

func TestAPacketThatAMarkRoutesAgainStaysOffTheUplink(t *testing.T) {
	if !isolate(t) {
		return
	}
	provider(t)
	ip(t, "route add default via 172.20.9.2 table 100")
	ip(t, "route add default via 2001:db8:9::2 table 100")
	addOtherFirewall(t, marking(nftables.ChainHookOutput, false))
	w := tap(t)
	serve(t)
	for _, rank := range []string{"1001", "50"} {
		w.during(t, "with a rule at "+rank, func() {
			ip(t, "rule add fwmark 1 table 100 pref "+rank)
			ip(t, "-6 rule add fwmark 1 table 100 pref "+rank)
			for _, from := range []string{":0", "172.20.9.1:0", "[2001:db8:9::1]:0"} {
				c := listenIn(t, nil, from)
				sendTo(c, "172.20.9.2", dnsPort, "secret")
				for _, site := range sites {
					sendTo(c, site, 443, "secret")
				}
			}
		})
	}
}

func TestAMarkStillLeadsToAnotherVPNsPrivateHosts(t *testing.T) {
	if !isolate(t) {
		return
	}
	office := attach(t, "vpn", 3)
	testkit.Check(t, office.IP("addr add 10.20.0.5 dev eth0"))
	ip(t, "route add default via 172.20.3.2 table 100")
	ip(t, "rule add pref 1001 fwmark 1 table 100")
	addOtherFirewall(t, marking(nftables.ChainHookOutput, false))
	serve(t)
	sendUntilHeard(t, listenIn(t, nil, ":0"), "10.20.0.5", 631, listenIn(t, office, ":631"))
}

func TestAMarkThatIsSetLateStopsNoCarrier(t *testing.T) {
	if !isolate(t) {
		return
	}
	capture(t)
	for _, c := range []chain{marking(nftables.ChainHookOutput, true).at(100), marking(nftables.ChainHookPostrouting, true)} {
		testkit.Check(t, replace(new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyINet, Name: "other"}, nil))
		addOtherFirewall(t, c)
		expect(t, "with a late mark", true, exempt, private...)
	}
}
