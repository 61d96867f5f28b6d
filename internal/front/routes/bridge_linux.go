package routes

import (
	"encoding/binary"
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

const portsChain = "ports"

// fixedBridgeChains are the same on every machine, and so hold for a bridge that is made while no client runs.
func fixedBridgeChains() (local, forward chain) {
	const outputKind = 27 // NFT_META_OIFKIND, which package expr lacks
	local = chain{nftables.Chain{Name: "local"}, slices.Concat(
		[]rule{accept("ARP", isEtherType(unix.ETH_P_ARP))}, noLookUps(), localRanges(frameGoesTo), []rule{drop("the rest")})}
	return local, filter("forward", nftables.ChainHookForward, nftables.ChainPolicyAccept, []rule{
		jump("by name", portsChain),
		accept("to a container", meta(outputKind, []byte("veth\x00")...)),
		accept("to a virtual machine", meta(outputKind, []byte("tun\x00")...)),
		jump("by any other port", local.Name),
	})
}

// withBridgeChains has use put all the chains in place. Not every kernel has such
// tables, which is no fault while no bridge leads out.
func withBridgeChains(use func([]chain) error) error {
	l, err := interfaces()
	if err != nil {
		return err
	}
	local, forward := fixedBridgeChains()
	ports := chain{Chain: nftables.Chain{Name: portsChain}}
	for _, name := range l.ports {
		ports.rules = append(ports.rules, jump("by "+name, local.Name, leavesBy(name)))
	}
	if err := use([]chain{local, ports, forward}); len(l.ports) > 0 {
		return err
	}
	return nil
}

func holdsBridged(c *nftables.Conn) bool {
	l, _ := interfaces() // then nothing more is known than without bridges
	local, forward := fixedBridgeChains()
	return len(l.ports) == 0 || holds(c, bridgeFirewall, []chain{local, forward}) || holds(c, bridgeHeld, []chain{local, forward})
}

func isEtherType(kind uint16) []expr.Any {
	return meta(expr.MetaKeyPROTOCOL, binary.BigEndian.AppendUint16(nil, kind)...)
}

func frameGoesTo(p netip.Prefix) []expr.Any {
	kind := uint16(unix.ETH_P_IP)
	if p.Addr().Is6() {
		kind = unix.ETH_P_IPV6
	}
	return append(isEtherType(kind), destinationIn(p)...)
}
