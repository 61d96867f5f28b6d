package routes

import (
	"fmt"
	"math"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// reroutedChains judge the machine's own packets once more, when their way is settled. The kernel routes a packet
// again if another firewall changes its mark, but goes on showing the output hook the interface of its first route.
//
// Only its source tells such a packet there from one that a bridge switches, which has no incoming interface either.
func (l layout) reroutedChains() []chain {
	// The client's own may have lost their mark by now.
	others := chain{nftables.Chain{Name: "unless_own"}, []rule{
		accept("the client's own", isMarked()), accept("its flows", flowIsMarked()), accept("the tunnel", leavesBy(Device)), accept("loopback", leavesBy("lo")),
	}}
	for _, addr := range append([]netip.Addr{families[0].address, families[1].address}, l.own...) {
		from := comesFrom(netip.PrefixFrom(addr, addr.BitLen()))
		others.rules = append(others.rules, rule{fmt.Sprint("from ", addr), append(from, &expr.Verdict{Kind: expr.VerdictReturn})})
	}
	others.rules = append(others.rules, accept("the rest"))
	again := func(name string, policy nftables.ChainPolicy, rules ...rule) chain {
		return filter(name, nftables.ChainHookPostrouting, policy, append([]rule{jump(others.Name, others.Name)}, rules...)).at(math.MinInt16)
	}
	return []chain{
		others,
		again("rerouted", nftables.ChainPolicyDrop, fixedChains()[0].rules...),
		again("rerouted_strays", nftables.ChainPolicyAccept, jump(straysChain, straysChain)),
	}
}
