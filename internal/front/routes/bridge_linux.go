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

// bridgeChains returns nil if no uplink is a bridge, since not every kernel has such tables.
func bridgeChains() ([]chain, error) {
	l, err := interfaces()
	if len(l.ports) == 0 {
		return nil, err
	}
	local := chain{nftables.Chain{Name: "local"}, slices.Concat(
		[]rule{accept("ARP", isEtherType(unix.ETH_P_ARP))}, noLookUps(), localRanges(frameGoesTo), []rule{drop("the rest")})}
	var ports []rule
	for _, name := range l.ports {
		ports = append(ports, rule{"by " + name, append(leavesBy(name), &expr.Verdict{Kind: expr.VerdictJump, Chain: local.Name})})
	}
	return []chain{local, filter("forward", nftables.ChainHookForward, nftables.ChainPolicyAccept, ports)}, nil
}

func holdsBridged(c *nftables.Conn) bool {
	want, _ := bridgeChains() // then nothing more is known than without bridges
	return want == nil || holds(c, bridgeFirewall, want) || holds(c, bridgeHeld, want)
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
