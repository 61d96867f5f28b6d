package routes

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const dnsPort, dnsOverTLSPort = 53, 853

var firewall = &nftables.Table{Family: nftables.TableFamilyINet, Name: "larchway"}

// raiseFirewall replaces the firewall's rules in one step. To read them, run
// "nft list table inet larchway".
func raiseFirewall() error {
	var c nftables.Conn
	c.AddTable(firewall)
	c.FlushTable(firewall)
	output := c.AddChain(&nftables.Chain{
		Table: firewall, Name: "output", Policy: new(nftables.ChainPolicyDrop),
		Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityFilter,
	})
	add := func(verdict expr.VerdictKind, matches ...[]expr.Any) {
		c.AddRule(&nftables.Rule{Table: firewall, Chain: output, Exprs: append(slices.Concat(matches...), &expr.Verdict{Kind: verdict})})
	}

	add(expr.VerdictAccept, meta(expr.MetaKeyMARK, binary.NativeEndian.AppendUint32(nil, mark)...))
	add(expr.VerdictAccept, leavesBy(Device))
	add(expr.VerdictAccept, leavesBy("lo"))
	for _, protocol := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
		for _, port := range []uint16{dnsPort, dnsOverTLSPort} {
			add(expr.VerdictDrop, meta(expr.MetaKeyL4PROTO, protocol), transport(2, binary.BigEndian.AppendUint16(nil, port)...))
		}
	}
	// Our answers bear the resolver's address. If one finds its socket closed, the
	// kernel tells that resolver so, and quotes the answer with the name in it.
	for _, icmp := range []struct {
		protocol, unreachable byte
		quotedPort            uint32 // after its own header and the answer's IP header
	}{{unix.IPPROTO_ICMP, 3, 8 + 20}, {unix.IPPROTO_ICMPV6, 1, 8 + 40}} {
		add(expr.VerdictDrop, meta(expr.MetaKeyL4PROTO, icmp.protocol), transport(0, icmp.unreachable), transport(icmp.quotedPort, 0, dnsPort))
	}
	for _, f := range families {
		for _, p := range f.local {
			add(expr.VerdictAccept, goesTo(p))
		}
	}
	// What keeps the link alive may go to a public address: the renewal of a
	// DHCP lease, and IPv6's neighbour solicitations and advertisements.
	add(expr.VerdictAccept, meta(expr.MetaKeyL4PROTO, unix.IPPROTO_UDP), transport(0, 0, 68, 0, 67))
	for _, kind := range []byte{135, 136} {
		add(expr.VerdictAccept, meta(expr.MetaKeyL4PROTO, unix.IPPROTO_ICMPV6), transport(0, kind))
	}

	was, strict := sourceFilter()
	if strict {
		c.AddChain(&nftables.Chain{Table: firewall, Name: filterNote + was})
	}
	if err := c.Flush(); err != nil {
		return fmt.Errorf("nftables: %w", err)
	}
	if strict {
		return os.WriteFile(filterPath, []byte(looseFilter), 0)
	}
	return nil
}

func lowerFirewall() error {
	var c nftables.Conn
	chains, err := c.ListChainsOfTableFamily(firewall.Family)
	for _, chain := range chains {
		if was, ok := strings.CutPrefix(chain.Name, filterNote); ok && chain.Table.Name == firewall.Name {
			err = os.WriteFile(filterPath, []byte(was), 0)
		}
	}
	c.AddTable(firewall) // or deleting a missing one would be an error
	c.DelTable(firewall)
	return errors.Join(err, c.Flush())
}

func firewallIsUp() bool {
	_, err := new(nftables.Conn).ListTableOfFamily(firewall.Name, firewall.Family)
	return err == nil
}

// Strict reverse-path filtering would drop every packet from a relay, because
// the unmarked way back to it is through the device. So it is made loose. The
// old value has to outlast a crash just as long as the firewall does, and is
// kept there, in the name of an empty chain.
const (
	filterPath  = "/proc/sys/net/ipv4/conf/all/rp_filter" // the higher of this and a device's own counts
	filterNote  = "rp_filter_was_"
	looseFilter = "2"
)

// sourceFilter returns the value at filterPath, and whether any device is strict.
func sourceFilter() (all string, strict bool) {
	read := func(path string) string {
		value, _ := os.ReadFile(path)
		return string(bytes.TrimSpace(value))
	}
	paths, _ := filepath.Glob("/proc/sys/net/ipv4/conf/*/rp_filter")
	all = read(filterPath)
	return all, all != looseFilter && slices.ContainsFunc(paths, func(path string) bool { return read(path) == "1" })
}

// Each match loads a value into register 1 and compares it.

func equals(want []byte, load ...expr.Any) []expr.Any {
	return append(load, &expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: want})
}

func meta(key expr.MetaKey, want ...byte) []expr.Any {
	return equals(want, &expr.Meta{Register: 1, Key: key})
}

func leavesBy(device string) []expr.Any { return meta(expr.MetaKeyOIFNAME, []byte(device+"\x00")...) }

func transport(offset uint32, want ...byte) []expr.Any {
	return equals(want, &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: uint32(len(want))})
}

func goesTo(p netip.Prefix) []expr.Any {
	version, offset := byte(unix.NFPROTO_IPV4), uint32(16)
	if p.Addr().Is6() {
		version, offset = unix.NFPROTO_IPV6, 24
	}
	mask := net.CIDRMask(p.Bits(), p.Addr().BitLen())
	size := uint32(len(mask))
	return append(meta(expr.MetaKeyNFPROTO, version), equals(p.Addr().AsSlice(),
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: size, Mask: mask, Xor: make([]byte, size)})...)
}
