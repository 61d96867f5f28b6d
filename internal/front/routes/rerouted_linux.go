package routes

import (
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// The kernel routes a packet again if another firewall changes its mark or its destination, but goes on showing the
// output hook the interface of its first route. So the machine's own packets are judged once more, when their way is settled.

const verdictsChain = "verdicts"

// reroutedChains know those packets by their source. One that a bridge switches has no incoming interface
// there either, and nor has any before Linux 5.5.
func (l layout) reroutedChains() []chain {
	published := chain{Chain: nftables.Chain{Name: "published"}}
	for _, name := range l.uplinks {
		published.rules = append(published.rules, goBack("by "+name, leavesBy(name)))
	}
	for _, p := range privateRanges {
		published.rules = append(published.rules, accept(fmt.Sprint("to ", p), goesTo(p)))
	}
	verdicts := chain{nftables.Chain{Name: verdictsChain}, slices.Concat(
		[]rule{jump("a container's own DNS over TLS", published.Name, goesToPort(dnsOverTLSPort), wasRedirected())},
		fixedChains()[0].rules, []rule{drop("the rest")})}
	var own []rule
	for _, addr := range append([]netip.Addr{families[0].address, families[1].address}, l.own...) {
		own = append(own, goBack(fmt.Sprint("from ", addr), comesFrom(netip.PrefixFrom(addr, addr.BitLen()))))
	}
	for _, p := range l.routes.claimed {
		own = append(own, goBack(fmt.Sprint("from ", p), comesFrom(p)))
	}
	return append([]chain{published, verdicts}, judgeAgain("by_source", own...)...)
}

// unlistedChains are for a kernel with held tables, and for a source that is not among the machine's addresses as last read.
func unlistedChains() []chain {
	return judgeAgain("by_origin", accept("what a bridge may have switched", leavesByKind("bridge")), goBack("the machine's own", isNotForwarded()))
}

// judgeAgain judges the packets for which one of some rules goes back.
func judgeAgain(name string, choosing ...rule) []chain {
	chosen := chain{nftables.Chain{Name: name}, slices.Concat([]rule{
		accept("the client's own", isMarked()), accept("those, if their mark has been changed", flowIsMarked()),
		accept("the tunnel", leavesBy(Device)), accept("loopback", leavesBy("lo")),
	}, choosing, []rule{accept("the rest")})}
	chains := []chain{chosen}
	for _, judge := range []string{verdictsChain, straysChain} {
		rules := []rule{jump(name, name), jump(judge, judge)}
		chains = append(chains, filter(judge+"_"+name, nftables.ChainHookPostrouting, nftables.ChainPolicyAccept, rules).at(math.MinInt16))
	}
	return chains
}

func isNotForwarded() []expr.Any { return meta(expr.MetaKeyIIF, 0, 0, 0, 0) }
