package sockdiag

import (
	"encoding/binary"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// BeforeNAT returns the addresses that a flow had before the machine's NAT made them src and dst.
// Without CAP_NET_ADMIN it returns them unchanged.
func BeforeNAT(protocol byte, src, dst netip.AddrPort) (from, to netip.AddrPort) {
	family, srcType, dstType := uint8(unix.AF_INET6), nl.CTA_IP_V6_SRC, nl.CTA_IP_V6_DST
	if src.Addr().Is4() {
		family, srcType, dstType = unix.AF_INET, nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	}
	reply := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_REPLY, nil)
	addrs, ports := reply.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil), reply.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	addrs.AddRtAttr(srcType, dst.Addr().AsSlice())
	addrs.AddRtAttr(dstType, src.Addr().AsSlice())
	ports.AddRtAttr(nl.CTA_PROTO_NUM, []byte{protocol})
	ports.AddRtAttr(nl.CTA_PROTO_SRC_PORT, binary.BigEndian.AppendUint16(nil, dst.Port()))
	ports.AddRtAttr(nl.CTA_PROTO_DST_PORT, binary.BigEndian.AppendUint16(nil, src.Port()))
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|nl.IPCTNL_MSG_CT_GET, unix.NLM_F_ACK)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: family, Version: nl.NFNETLINK_V0})
	request.AddData(reply)
	flows, err := request.Execute(unix.NETLINK_NETFILTER, 0)
	if err != nil || len(flows) == 0 {
		return src, dst // with no such flow there is no NAT
	}
	original := Attribute(flows[0][nl.SizeofNfgenmsg:], nl.CTA_TUPLE_ORIG)
	end := func(addrType int, portType uint16, otherwise netip.AddrPort) netip.AddrPort {
		addr, ok := netip.AddrFromSlice(Attribute(original, nl.CTA_TUPLE_IP, uint16(addrType)))
		if port := Attribute(original, nl.CTA_TUPLE_PROTO, portType); ok && len(port) == 2 {
			return netip.AddrPortFrom(addr, binary.BigEndian.Uint16(port))
		}
		return otherwise
	}
	if from = end(srcType, nl.CTA_PROTO_SRC_PORT, src); from == dst { // the kernel met the flow midway, and has it backwards
		return src, dst
	}
	return from, end(dstType, nl.CTA_PROTO_DST_PORT, dst)
}

// masqueraded finds, with no privilege, a socket that dialled one of the machine's own addresses and had its source
// translated. That source was the address that it dialled, and as a rule it keeps its port.
func masqueraded(seen ends) (e ends, ok bool) {
	e, ours := ends{netip.AddrPortFrom(seen.to.Addr(), seen.from.Port()), seen.to}, ends{seen.to, seen.from}
	if _, ok := TCP(e.from, e.to); !ok {
		return e, false
	}
	if _, direct := TCP(e.to, e.from); direct { // that socket has a connection of its own to us
		return e, false
	}
	// The port may be chance, so its counts must mirror ours.
	before, had := count(ours)
	theirs, found := count(e)
	after, has := count(ours)
	return e, had && found && has &&
		before.received <= theirs.sent+1 && theirs.acked <= after.received+1 &&
		before.acked <= theirs.received+1 && theirs.received <= after.sent+1
}
