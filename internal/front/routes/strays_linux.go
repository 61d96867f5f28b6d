package routes

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// nearChains drop a packet for a link that is down, which would fall to the device.
func (l layout) nearChains() []chain {
	near := chain{nftables.Chain{Name: "near"}, []rule{accept("look-ups", goesToPort(dnsPort))}}
	for _, subnet := range l.near {
		near.rules = append(near.rules, drop(fmt.Sprint("to ", subnet), goesTo(subnet)))
	}
	// The output hook would show the device for a packet that another firewall has since translated to a near address.
	own := filter("own_near", nftables.ChainHookPostrouting, nftables.ChainPolicyAccept, []rule{
		drop("DHCP of IPv6, which then asks its link", leavesBy(Device), isProtocol(unix.IPPROTO_UDP), comesFromPort(dhcp6ClientPort), goesToPort(dhcp6ServerPort)),
		drop("what is not a look-up from loopback", leavesBy(Device), comesFrom(netip.MustParsePrefix("127.0.0.0/8")), avoidsPort(dnsPort)),
		jump(near.Name, near.Name, leavesBy(Device)),
	})
	return []chain{near, own, forGuests(near, leavesBy(Device))}
}

func forOwn(c chain) chain {
	return filter("own_"+c.Name, nftables.ChainHookOutput, nftables.ChainPolicyAccept, []rule{jump(c.Name, c.Name)})
}

// forGuests comes before the counting, which would blame another firewall.
func forGuests(c chain, match []expr.Any) chain {
	return filter("guests_"+c.Name, nftables.ChainHookForward, nftables.ChainPolicyAccept, []rule{jump(c.Name, c.Name, match)}).at(offeredPriority - 1)
}

const straysChain = "strays"

// strayChains drop a packet for the exit's private network, which falls to the default route while our rules are missing.
func (l layout) strayChains() []chain {
	out := chain{Chain: nftables.Chain{Name: "by_default_route"}}
	for _, p := range privateRanges {
		out.rules = append(out.rules, drop(fmt.Sprint("to ", p), goesTo(p)))
	}
	rules := append(alwaysOut(), l.policies...)
	for _, way := range l.defaults {
		rules = append(rules, accept("within "+way.link, comesBy(way.link), leavesBy(way.link)))
		for _, to := range way.private {
			rules = append(rules, accept(fmt.Sprint("to ", to, " by ", way.link), leavesBy(way.link), goesTo(to)))
		}
		for _, gateway := range way.gateways {
			rules = append(rules, jump(fmt.Sprint("by ", way.link, " and ", gateway), out.Name, leavesBy(way.link), hasNextHop(gateway)))
		}
	}
	strays := chain{nftables.Chain{Name: straysChain}, rules}
	return []chain{out, strays, forOwn(strays), forGuests(strays, nil)}
}

// policies accepts the private destinations that others' rules route before ours can.
func (f family) policies() (spared []rule) {
	rules, _ := f.listRules() // the mend that follows fails as well
	for _, r := range rules {
		from, to := r.source(), r.destination()
		comesFirst := r.number(unix.FRA_PRIORITY) < priority-1
		routes := !r.suppresses && r.head.Flags == 0 && r.number(unix.FRA_TABLE) != unix.RT_TABLE_UNSPEC
		if !comesFirst || !routes || !slices.ContainsFunc(privateRanges, to.Overlaps) {
			continue
		}
		match := goesTo(to.Masked())
		if from.IsValid() {
			match = append(match, comesFrom(from.Masked())...)
		}
		spared = append(spared, accept(fmt.Sprint("from ", from, " to ", to), match))
	}
	return spared
}

// fencePrivate does the job of strayChains by routes in the main table, for default routes that come while no client follows them.
// Rules lead marked packets there too. A client must remove both, since they would keep such packets from the device too.
func (f family) fencePrivate(on bool) (err error) {
	for _, p := range privateRanges {
		route := &netlink.Route{Dst: ipNet(p.Addr(), p.Bits()), Type: unix.RTN_UNREACHABLE, Priority: lastResort + mark}
		marked := only(p, f.localRule())
		marked.Priority = earlyPriority
		if p.Addr().BitLen() != f.address.BitLen() {
			continue
		} else if on {
			err = errors.Join(err, netlink.RouteReplace(route), addRules(marked))
			continue
		}
		if failed := netlink.RouteDel(route); !errors.Is(failed, unix.ESRCH) {
			err = errors.Join(err, failed)
		}
		err = errors.Join(err, removeRules(marked))
	}
	return err
}

// hasNextHop matches any packet if the address is not valid.
func hasNextHop(addr netip.Addr) []expr.Any {
	switch {
	case addr.Is4():
		return equals(addr.AsSlice(), &expr.Rt{Register: 1, Key: expr.RtNexthop4})
	case addr.Is6():
		return equals(addr.AsSlice(), &expr.Rt{Register: 1, Key: expr.RtNexthop6})
	}
	return nil
}

// outsideChains drop datagrams that come from the Internet to the machine's real address, or to a guest's. The
// answer would leave by the exit, and tie that to the user. The client's own are spared, if the kernel can tell them.
func (l layout) outsideChains(knowsSockets bool) []chain {
	var spared, own, guests []rule
	for _, f := range families {
		for _, p := range f.local {
			spared = append(spared, accept(fmt.Sprint("from ", p), comesFrom(p)))
		}
	}
	for _, addr := range l.own { // the machine's own multicast comes back by the link that it is sent to
		spared = append(spared, accept(fmt.Sprint("from ", addr), comesFrom(netip.PrefixFrom(addr, addr.BitLen()))))
	}
	// Every host or router is in some of these groups, and searches go to the others. The rest carry such things as television.
	for _, p := range prefixes("224.0.0.0/24", "239.255.255.0/24", "ff02::/16", "ff05::2/128", "ff05::1:3/128", "ff05::c/128", "ff05::fb/128") {
		spared = append(spared, drop(fmt.Sprint("to ", p), goesTo(p)))
	}
	for _, p := range prefixes("224.0.0.0/4", "ff00::/8") {
		spared = append(spared, accept(fmt.Sprint("to ", p), goesTo(p)))
	}
	for _, port := range []uint16{dhcpServerPort, dhcpClientPort, dhcp6ClientPort} {
		spared = append(spared, accept(fmt.Sprint("DHCP at port ", port), goesToPort(port)))
	}
	outside := chain{nftables.Chain{Name: "from_outside"}, append(spared, drop("the rest"))}
	own = append(own, accept("replies to the client", flowIsMarked()))
	for _, name := range l.uplinks {
		datagram := slices.Concat(comesBy(name), isProtocol(unix.IPPROTO_UDP))
		if knowsSockets {
			own = append(own, jump("by "+name, outside.Name, datagram, isForAnotherProgram()))
		}
		guests = append(guests, accept("within "+name, comesBy(name), leavesBy(name)), jump("by "+name, outside.Name, datagram))
	}
	return []chain{
		outside, filter("to_programs", nftables.ChainHookInput, nftables.ChainPolicyAccept, own),
		filter("to_guests", nftables.ChainHookForward, nftables.ChainPolicyAccept, guests),
	}
}

var socketsMark = &expr.Socket{Key: expr.SocketKeyMark, Register: 1}

func isForAnotherProgram() []expr.Any { return differs(markBytes, socketsMark) }
