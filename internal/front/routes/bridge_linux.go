package routes

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A guest that is bridged to an uplink has the router for its gateway. No route of
// this machine can lead it to the device, so it is kept to the local network.
var (
	bridgeFirewall = &nftables.Table{Family: nftables.TableFamilyBridge, Name: firewall.Name}
	bridgeHeld     = &nftables.Table{Family: nftables.TableFamilyBridge, Name: held.Name}
)

const portsChain, noLookUpsChain = "ports", "no_look_ups"

// The kinds of port behind which there is usually a guest.
const containerKind, machineKind = "veth", "tun"

func comesByKind(kind string) []expr.Any {
	const key = 26 // NFT_META_IIFKIND, which package expr lacks
	return meta(key, []byte(kind+"\x00")...)
}

func leavesByKind(kind string) []expr.Any {
	const key = 27 // NFT_META_OIFKIND
	return meta(key, []byte(kind+"\x00")...)
}

// fixedBridgeChains are the same on every machine, and so hold for a bridge that is made while no client runs.
func fixedBridgeChains() (local, forward chain) {
	local = chain{nftables.Chain{Name: "local"}, slices.Concat(
		[]rule{accept("ARP", isEtherType(unix.ETH_P_ARP))}, noLookUps(), localRanges(frameGoesTo), []rule{drop("the rest")})}
	return local, filter("forward", nftables.ChainHookForward, nftables.ChainPolicyAccept, []rule{
		jump("by name", portsChain),
		accept("to a container", leavesByKind(containerKind)),
		accept("to a virtual machine", leavesByKind(machineKind)),
		jump("by any other port", local.Name),
	})
}

// withBridgeChains has use put all the chains in place. Not every kernel has such
// tables, which is no fault while no bridge leads out.
func (l layout) withBridgeChains(use func([]chain) error) error {
	local, forward := fixedBridgeChains()
	ports := chain{Chain: nftables.Chain{Name: portsChain}}
	for _, p := range l.ports {
		ports.rules = append(ports.rules, p.rules(local.Name)...)
	}
	if l.inContainer { // a veth that comes later may be its way out
		for _, name := range l.guestPorts {
			ports.rules = append(ports.rules, accept("to the guest at "+name, leavesBy(name)))
		}
		ports.rules = append(ports.rules, jump("by any other veth", local.Name, leavesByKind(containerKind)))
	}
	if err := use([]chain{local, {nftables.Chain{Name: noLookUpsChain}, noLookUps()}, ports, forward}); len(l.ports) > 0 {
		return err
	}
	return nil
}

// rules let the hosts of the machine's own LAN reach each other, whatever their addresses. Its containers
// and virtual machines may still ask no resolver there, as its own programs may not.
func (p port) rules(local string) (rules []rule) {
	if p.lan != nil {
		for _, kind := range []string{containerKind, machineKind} {
			rules = append(rules, jump(noLookUpsChain+" from a "+kind+" to "+p.name, noLookUpsChain, leavesBy(p.name), comesByKind(kind)))
		}
	}
	for _, subnet := range p.lan {
		rules = append(rules, accept(fmt.Sprint("to ", subnet, " by ", p.name), leavesBy(p.name), frameGoesTo(subnet)))
	}
	return append(rules, jump("by "+p.name, local, leavesBy(p.name)))
}

func (l layout) holdsBridged(c *nftables.Conn) bool {
	local, forward := fixedBridgeChains()
	return len(l.ports) == 0 || holds(c, bridgeFirewall, []chain{local, forward}) || holds(c, bridgeHeld, []chain{local, forward})
}

func isEtherType(kind uint16) []expr.Any {
	return meta(expr.MetaKeyPROTOCOL, binary.BigEndian.AppendUint16(nil, kind)...)
}

func isFrameOf(p netip.Prefix) []expr.Any {
	if p.Addr().Is6() {
		return isEtherType(unix.ETH_P_IPV6)
	}
	return isEtherType(unix.ETH_P_IP)
}

func frameGoesTo(p netip.Prefix) []expr.Any { return append(isFrameOf(p), destinationIn(p)...) }

func frameComesFrom(p netip.Prefix) []expr.Any { return append(isFrameOf(p), sourceIn(p)...) }
