package routes

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// A LAN and a provider's link that has no default route can have the same settings. They differ in who is whose
// router. A subnet is served, and its link too, once a host there has sent a packet through this machine, or the
// machine has advertised it. Counters in the firewall note that for each subnet. So it outlasts a crash, goes with
// the subnet, and says nothing of one that the link gets later, when it may lead to a provider.
const servedChain = "served"

func (l layout) servedChain() chain {
	var rules []rule
	note := func(key, link string, from netip.Prefix, out string) {
		soFar := &expr.Counter{}
		if l.served[key] {
			soFar.Packets = 1
		}
		rules = append(rules, rule{key, slices.Concat(comesBy(link), leavesBy(out), comesFrom(from), []expr.Any{soFar})})
	}
	// A link loses its IPv6 subnets while it is down. They stay near for a while, and so stay served.
	mayReturn := slices.DeleteFunc(slices.Clone(l.near), func(p netip.Prefix) bool { return p.Addr().Is4() || isPrivate(p) })
	for _, name := range l.downlinks {
		for _, subnet := range l.subnets[name] {
			note(servedKey(name, subnet), name, subnet, Device)
		}
		for _, subnet := range mayReturn {
			if key := servedKey(name, subnet); l.served[key] && !slices.Contains(l.subnets[name], subnet) {
				note(key, name, subnet, Device)
			}
		}
	}
	for _, lan := range l.possibleLANs {
		for _, uplink := range l.uplinks {
			note(lan.key(), lan.link, lan.own.Masked(), uplink)
		}
		// A modem may use the machine as its router, so a subnet that may have been announced takes no other subnet's hosts.
		for _, subnet := range l.subnets[lan.link] {
			if lan.fixed && subnet != lan.own.Masked() {
				note(lan.key(), lan.link, subnet, Device)
			}
		}
	}
	return filter(servedChain, nftables.ChainHookForward, nftables.ChainPolicyAccept, rules).at(offeredPriority - 2)
}

// A possibleLAN is a public IPv6 subnet that will be the guests' once it is served.
type possibleLAN struct {
	link  string
	own   netip.Prefix // the machine's address, with the subnet's length
	fixed bool
}

func (p possibleLAN) key() string { return servedKey(p.link, p.own) }

func servedKey(link string, subnet netip.Prefix) string {
	return fmt.Sprint(link, " ", subnet.Masked())
}

// servedLinks has their names, and the servedKey of each subnet that has made one so.
func servedLinks() map[string]bool {
	served := map[string]bool{}
	for _, chain := range []string{advertisedChain, servedChain} { // a mend moves a note from the first to the second
		for _, table := range []*nftables.Table{firewall, held} {
			for comment, packets := range counted(table, chain) {
				if name, _, _ := strings.Cut(comment, " "); packets > 0 {
					served[name], served[comment] = true, true
				}
			}
		}
	}
	return served
}
