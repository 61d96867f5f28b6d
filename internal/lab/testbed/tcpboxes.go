package testbed

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/neighbour"
)

// proxyPorts are where the proxies listen in the router's namespace.
var proxyPorts = map[neighbour.Algorithm]int{neighbour.CUBIC: 3128, neighbour.BBR: 3129}

// boxRules has a chain for what comes from the middlebox, and two for what goes to it: from relays, and from
// anywhere. Only those packets are tracked. Packets with mark 1 are for a proxy, and stay in the router.
const boxRules = `table ip boxes {
	chain untracked {
		type filter hook prerouting priority raw
		iifname "middlebox" meta l4proto tcp accept
		fib daddr oifname "middlebox" meta l4proto tcp accept
		notrack
	}
	chain arriving {
		type filter hook prerouting priority mangle
		ip daddr %s accept
		iifname "middlebox" meta l4proto tcp goto up
		fib daddr oifname "middlebox" meta l4proto tcp goto answer
	}
	chain leaving {
		type filter hook postrouting priority filter
		ip saddr %[1]s accept
		oifname "middlebox" meta l4proto tcp goto down
	}
	chain up {
%s	}
	chain answer {
%s	}
	chain down {
%s	}
}`

// addTCPBoxes sets up those of the policy's boxes that the router's kernel runs: conntrack, and proxies.
func (r *router) addTCPBoxes() error {
	var up, answer, down strings.Builder
	proxies := map[neighbour.Algorithm]bool{}
	add := func(addresses netip.Prefix, boxes middlebox.TCPBoxes) {
		if boxes.Check == middlebox.Conntrack || boxes.Check == middlebox.Strict {
			fmt.Fprintf(&up, "ip saddr %v ct state invalid drop\n", addresses)
			fmt.Fprintf(&down, "ip daddr %v ct state invalid drop\n", addresses)
		}
		if boxes.Proxy != "" {
			proxies[boxes.Proxy] = true
			fmt.Fprintf(&up, "ip saddr %v meta l4proto tcp meta mark set 1 tproxy to :%d\n", addresses, proxyPorts[boxes.Proxy])
			fmt.Fprintf(&answer, "ip daddr %v meta mark set 1\n", addresses)
		}
		fmt.Fprintf(&up, "ip saddr %v accept\n", addresses)
		fmt.Fprintf(&answer, "ip daddr %v accept\n", addresses)
		fmt.Fprintf(&down, "ip daddr %v accept\n", addresses)
	}
	for _, addr := range r.policy.Named() {
		add(netip.PrefixFrom(addr, addr.BitLen()), r.policy.For(addr).TCP)
	}
	add(netip.PrefixFrom(netip.IPv4Unspecified(), 0), r.policy.TCP)

	err := cmp.Or(
		r.ns.NFT(boxRules, gateway, &up, &answer, &down),
		r.ns.Sysctl("net/netfilter/nf_conntrack_tcp_be_liberal=0", "net/netfilter/nf_conntrack_tcp_loose=0"),
		r.ns.IP("link set lo up\nrule add fwmark 1 table 100\nroute add local default dev lo table 100"))
	if err != nil {
		return err
	}
	for algorithm := range proxies {
		proxy, proxyErr := startProxy(r.ns, proxyPorts[algorithm], algorithm)
		if proxyErr == nil {
			r.proxies = append(r.proxies, proxy)
		}
		err = errors.Join(err, proxyErr)
	}
	return err
}
