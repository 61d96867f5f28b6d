package routes

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"larchway.example/larchway/internal/base/testkit"
)

// An offloaded flow passes no route and no firewall for as long as the kernel tracks it.
func TestAFlowThatWasForwardedInTheClearIsForgotten(t *testing.T) {
	for name, start := range map[string]func(*testing.T){
		"by_the_switch": func(t *testing.T) { testkit.Check(t, Block()) },
		"by_the_client": func(t *testing.T) { capture(t) },
		"with_a_part_of_the_switch_left": func(t *testing.T) {
			testkit.Check(t, netlink.RouteReplace(families[0].lastResort()))
			capture(t)
		},
		"with_its_routes_left": func(t *testing.T) {
			testkit.Check(t, eachFamily(func(f family) error { return f.block(newSummary()) }))
			capture(t)
		},
		"beside_an_earlier_rule": func(t *testing.T) {
			ip(t, "rule add pref 200 lookup main")
			capture(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if isolate(t) {
				expectOnlyTheLocalFlowAfter(t, start)
			}
		})
	}
}

func expectOnlyTheLocalFlowAfter(t *testing.T, start func(*testing.T)) {
	internet, c := provider(t), listenIn(t, attach(t, "box", 1), ":0")
	site := listenIn(t, internet, ":5004")
	masquerade(t, leavesBy("wan"))
	sendUntilHeard(t, c, outside[0], 5004, site)
	sendUntilHeard(t, c, "172.20.9.2", 5004, site)
	sendUntilHeard(t, c, "172.20.9.2", dnsOverTLSPort, listenIn(t, internet, ":853"))
	start(t)
	flows, err := whole(func() ([]*netlink.ConntrackFlow, error) {
		return netlink.ConntrackTableList(netlink.ConntrackTable, syscall.AF_INET)
	})
	testkit.Check(t, err)
	var left []string
	for _, flow := range flows {
		if flow.Forward.Protocol == syscall.IPPROTO_UDP {
			left = append(left, fmt.Sprint(flow.Forward.DstIP, ":", flow.Forward.DstPort))
		}
	}
	if !slices.Equal(left, []string{"172.20.9.2:5004"}) {
		t.Errorf("the kernel has flows to %v", left)
	}
}
