package routes

import (
	"fmt"
	"net/netip"
	"os"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A guest on a macvlan, a macvtap or an ipvlan is stacked on one of the machine's links, its base. Its frames
// meet no route and no hook but the base's last, which Linux has had since 5.16. Like a bridged
// guest, it has the router for its gateway, and so is kept to the local network.
var (
	stackedFirewall = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: firewall.Name}
	stackedHeld     = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: held.Name}
)

var stackedKinds = []string{"macvlan", "macvtap", "ipvlan", "ipvtap"}

// A base is a link on which guests could be stacked.
type base struct {
	name  string
	index int
	// forLAN says that it carries a LAN's frames. A guest there is one more host of that LAN.
	forLAN bool
	// hasVLANs says that tagged frames are those of other links, which are bases themselves.
	hasVLANs bool
}

func (m machine) bases(lans LANs) (bases []base) {
	for _, k := range m.links {
		if !k.ethernet || k.master != 0 || m.isForContainers(k) || slices.Contains(stackedKinds, k.kind) {
			continue
		}
		b := base{name: k.name, index: k.index, forLAN: m.isLAN(lans, k)}
		for _, upper := range m.links {
			switch {
			case upper.parent != k.index:
			case upper.kind == "vlan":
				b.hasVLANs = true
			case m.isLAN(lans, upper), m.isPort(upper): // as the ports of a router's switch are
				b.forLAN = true
			}
		}
		bases = append(bases, b)
	}
	return bases
}

const ownFramesChain, framesChain = "own", "frames"

// framesRules judge a frame as it leaves. The machine's own have met the firewall already.
func framesRules() chain {
	keptIn := slices.Concat(linkUpkeep(), noLookUps(), localRanges(frameGoesTo))
	return chain{nftables.Chain{Name: framesChain}, slices.Concat(
		[]rule{accept("the client's own", isMarked()), jump("the machine's own", ownFramesChain)}, keptIn,
		[]rule{drop("the rest of IPv4", isEtherType(unix.ETH_P_IP)), drop("the rest of IPv6", isEtherType(unix.ETH_P_IPV6))})}
}

// chain has the index in its name, since a hook does not follow its link to another of the same name. A LAN's is only a note.
func (b base) chain() chain {
	name := fmt.Sprint("link_", b.index, "_", b.name)
	if b.forLAN {
		return chain{Chain: nftables.Chain{Name: name + "_lan"}}
	}
	var rules []rule
	if b.hasVLANs {
		rules = append(rules, accept("tagged", equals([]byte{0x81, 0x00}, &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseLLHeader, Offset: 12, Len: 2})))
	}
	c := filter(name, nftables.ChainHookEgress, nftables.ChainPolicyAccept, append(rules, jump("all frames", framesChain)))
	c.Device = b.name
	return c
}

func (l layout) stackedChains() []chain {
	own := chain{Chain: nftables.Chain{Name: ownFramesChain}}
	for _, addr := range l.own {
		own.rules = append(own.rules, accept(fmt.Sprint("from ", addr), frameComesFrom(netip.PrefixFrom(addr, addr.BitLen()))))
	}
	// A table that has a chain too many differs in this list.
	list := chain{Chain: nftables.Chain{Name: "list"}}
	chains := []chain{own, framesRules()}
	for _, b := range l.bases {
		chains = append(chains, b.chain())
		list.rules = append(list.rules, goBack(b.chain().Name))
	}
	return append(chains, list)
}

// isGuarded needs to know no LANs, since either chain of a base will do.
func (b base) isGuarded(c *nftables.Conn) bool {
	asLAN := b
	asLAN.forLAN, b.forLAN = true, false
	return holds(c, stackedFirewall, []chain{asLAN.chain()}) ||
		holds(c, stackedFirewall, []chain{framesRules(), b.chain()}) || holds(c, stackedHeld, []chain{framesRules(), b.chain()})
}

// stackedLeak says which guests the kill switch does not keep in, or returns "" for none.
func (l layout) stackedLeak() string {
	var c nftables.Conn
	open := slices.DeleteFunc(slices.Clone(l.bases), func(b base) bool { return b.isGuarded(&c) })
	if len(open) == 0 {
		return ""
	}
	inUse := basesInUse()
	for _, b := range open {
		if kind, has := inUse[b.index]; has {
			return fmt.Sprintf(`a guest on a %s of %s goes out in the clear; to keep it in, put it behind NAT, or run "kill-switch on" on Linux 5.16 or later`, kind, b.name)
		}
	}
	return ""
}

// basesInUse returns, by index, a kind of link that a guest has on each of the machine's.
func basesInUse() map[int]string {
	inUse := map[int]string{}
	ours, _ := whole(netlink.LinkList) // survey has just read them
	for _, k := range ours {
		if isTap := k.Type() == "macvtap" || k.Type() == "ipvtap"; isTap && k.Attrs().NetNsID < 0 {
			inUse[k.Attrs().ParentIndex] = k.Type()
		}
	}
	for _, namespace := range knownNamespaces() {
		theirs, _ := linksIn(namespace) // it may have ended
		for _, k := range theirs {
			if !slices.Contains(stackedKinds, k.Type()) {
				continue
			}
			// The listing has given this namespace a number, if it had none.
			if here, err := netlink.GetNetNsIdByPid(os.Getpid()); err == nil && here >= 0 && k.Attrs().NetNsID == here {
				inUse[k.Attrs().ParentIndex] = k.Type()
			}
		}
	}
	return inUse
}

// knownNamespaces returns the numbers of those to which a link has been moved from this one, among others.
func knownNamespaces() (numbers []int) {
	header := nl.NewRtGenMsg()
	messages, _ := whole(func() ([][]byte, error) {
		request := nl.NewNetlinkRequest(unix.RTM_GETNSID, unix.NLM_F_DUMP)
		request.AddData(header)
		return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNSID)
	})
	for _, message := range messages {
		attributes, _ := nl.ParseRouteAttr(message[header.Len():]) // the kernel's are well formed
		for _, a := range attributes {
			if a.Attr.Type == unix.NETNSA_NSID {
				numbers = append(numbers, int(nl.NativeEndian().Uint32(a.Value)))
			}
		}
	}
	return numbers
}
