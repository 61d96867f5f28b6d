package routes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/nft"
)

const (
	dnsPort, dnsOverTLSPort          = 53, 853
	llmnrPort                        = 5355
	dhcpServerPort, dhcpClientPort   = 67, 68
	dhcp6ServerPort, dhcp6ClientPort = 547, 546
)

// firewall outlasts the client. To read it, run "nft list table inet larchway".
var firewall = &nftables.Table{Family: nftables.TableFamilyINet, Name: "larchway"}

const linksChain = "links"

// fixedChains are the same on every machine, and are what keeps traffic in.
func fixedChains() []chain {
	chains := formerChains()
	for i := range chains {
		chains[i].rules = append(chains[i].rules, jump("to public guests", guestsChain))
	}
	return chains
}

// formerChains are the fixed ones as release 0.3 leaves them, which keep in no less.
func formerChains() []chain {
	return []chain{
		filter("output", nftables.ChainHookOutput, nftables.ChainPolicyDrop, append(alwaysOut(), waysOut()...)),
		filter("forward", nftables.ChainHookForward, nftables.ChainPolicyDrop, append([]rule{jump("by interface", linksChain)}, waysOut()...)),
	}
}

func alwaysOut() []rule {
	return append([]rule{accept("the client's own", isMarked()), accept("loopback", leavesBy("lo"))}, linkUpkeep()...)
}

// linkUpkeep is what keeps a link alive, which may go to a public address.
func linkUpkeep() []rule {
	return []rule{
		accept("DHCP", isProtocol(unix.IPPROTO_UDP), transport(0, 0, dhcpClientPort, 0, dhcpServerPort)),
		accept("neighbour solicitation", isProtocol(unix.IPPROTO_ICMPV6), transport(0, 135)),
		accept("neighbour advertisement", isProtocol(unix.IPPROTO_ICMPV6), transport(0, 136)),
	}
}

// waysOut are the rules for the machine's packets and for its guests' alike.
func waysOut() []rule {
	rules := append([]rule{accept("the tunnel", leavesBy(Device))}, noLookUps()...)
	// Our answers bear the resolver's address. If one finds its socket closed, the
	// kernel tells that resolver so, and quotes the answer with the name in it. So
	// does a router among the guests for which it is too long or too old.
	for _, icmp := range []struct {
		protocol   byte
		errors     []byte
		quotedPort uint32 // after its own header and the answer's IP header
	}{{unix.IPPROTO_ICMP, []byte{3, 11}, 8 + 20}, {unix.IPPROTO_ICMPV6, []byte{1, 2, 3}, 8 + 40}} {
		for _, kind := range icmp.errors {
			rules = append(rules, drop(fmt.Sprintf("answers quoted in type %d of protocol %d", kind, icmp.protocol),
				isProtocol(icmp.protocol), transport(0, kind), transport(icmp.quotedPort, 0, dnsPort)))
		}
	}
	return append(rules, localRanges(goesTo)...)
}

func noLookUps() (rules []rule) {
	for _, port := range []uint16{dnsPort, dnsOverTLSPort} {
		rules = append(rules,
			drop(fmt.Sprint("look-ups at UDP port ", port), isProtocol(unix.IPPROTO_UDP), goesToPort(port)),
			drop(fmt.Sprint("look-ups at TCP port ", port), isProtocol(unix.IPPROTO_TCP), goesToPort(port)))
	}
	return rules
}

func localRanges(match func(netip.Prefix) []expr.Any) (rules []rule) {
	for _, f := range families {
		for _, p := range f.local {
			rules = append(rules, accept(fmt.Sprint("local range ", p), match(p)))
		}
	}
	return rules
}

// chains returns all of the firewall, for these interfaces.
func (l layout) chains() []chain {
	links := chain{Chain: nftables.Chain{Name: linksChain}}
	for _, name := range l.uplinks {
		links.rules = append(links.rules, drop("no tunnel for neighbours on "+name, comesBy(name), leavesBy(Device)),
			drop("no replies to neighbours on "+name, comesBy(Device), leavesBy(name)))
	}
	links.rules = append(links.rules, drop("replies to a guest that has gone", comesBy(Device), leavesBy(Device)), accept("replies to guests", comesBy(Device)))
	for _, name := range l.bridges { // br_netfilter shows this hook what a bridge only switches
		links.rules = append(links.rules, accept("within "+name, comesBy(name), leavesBy(name)))
	}
	return slices.Concat([]chain{links, l.guestsChain(), l.shortNamesChain()}, fixedChains(), l.strayChains(), l.reroutedChains(), countingChains(l))
}

// shortNamesChain keeps systemd-resolved from asking a provider's link by LLMNR for each name of one word, such as a browser makes of a search.
func (l layout) shortNamesChain() chain {
	rules := []rule{accept("other ports", avoidsPort(llmnrPort))}
	for _, name := range l.downlinks {
		rules = append(rules, accept("by "+name, leavesBy(name)))
	}
	for _, group := range prefixes("224.0.0.252/32", "ff02::1:3/128") {
		rules = append(rules, drop(fmt.Sprint("to ", group), goesTo(group)))
	}
	return filter("short_names", nftables.ChainHookOutput, nftables.ChainPolicyAccept, rules)
}

// raiseFirewall makes the firewall as it should be.
// filterWas is as for loosenFilter, whose result it returns.
func raiseFirewall(l layout, filterWas string) (string, error) {
	c, err := nftables.New(nftables.WithSockOptions(nft.Widen))
	if err != nil {
		return filterWas, err
	}
	defer raiseStacked(l)
	return loosenFilter(filterWas, func(note []chain) error {
		return errors.Join(replace(c, firewall, append(l.chains(), note...)),
			l.withBridgeChains(func(bridged []chain) error { return replace(c, bridgeFirewall, bridged) }))
	})
}

// raiseStacked fails on an older kernel, which is no fault while there are no such guests. stackedLeak tells if there are.
func raiseStacked(l layout) {
	if c, err := nftables.New(nftables.WithSockOptions(nft.Widen)); err == nil {
		_ = replace(c, stackedFirewall, l.stackedChains())
	}
}

func lowerFirewall() error {
	if err := restoreFilter(); err != nil {
		return err
	}
	var c nftables.Conn
	return errors.Join(replace(&c, firewall, nil), replace(&c, bridgeFirewall, nil), replace(&c, stackedFirewall, nil))
}

var markBytes = binary.NativeEndian.AppendUint32(nil, mark)

func isMarked() []expr.Any { return meta(expr.MetaKeyMARK, markBytes...) }
