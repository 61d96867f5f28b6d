package routes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/userdata"
	"golang.org/x/sys/unix"
)

type chain struct {
	nftables.Chain
	rules []rule
}

// A rule is recognised in the kernel by its comment.
type rule struct {
	comment string
	exprs   []expr.Any
}

func filter(name string, hook *nftables.ChainHook, policy nftables.ChainPolicy, rules []rule) chain {
	return chain{nftables.Chain{Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter, Policy: &policy}, rules}
}

func (c chain) at(priority nftables.ChainPriority) chain {
	c.Priority = &priority
	return c
}

func accept(comment string, matches ...[]expr.Any) rule {
	return rule{comment, append(slices.Concat(matches...), &expr.Verdict{Kind: expr.VerdictAccept})}
}

func drop(comment string, matches ...[]expr.Any) rule {
	return rule{comment, append(slices.Concat(matches...), &expr.Verdict{Kind: expr.VerdictDrop})}
}

func goBack(comment string, matches ...[]expr.Any) rule {
	return rule{comment, append(slices.Concat(matches...), &expr.Verdict{Kind: expr.VerdictReturn})}
}

func jump(comment, to string, matches ...[]expr.Any) rule {
	return rule{comment, append(slices.Concat(matches...), &expr.Verdict{Kind: expr.VerdictJump, Chain: to})}
}

// fill adds chains to a table, and commits that together with what c has queued.
func fill(c *nftables.Conn, table *nftables.Table, chains []chain) error {
	for _, ch := range chains {
		ch.Table = table
		c.AddChain(&ch.Chain)
		for _, r := range ch.rules {
			c.AddRule(&nftables.Rule{Table: table, Chain: &ch.Chain, Exprs: r.exprs, UserData: userdata.AppendString(nil, userdata.TypeComment, r.comment)})
		}
	}
	if err := c.Flush(); err != nil {
		return fmt.Errorf("nftables: %w", err)
	}
	return nil
}

// replace gives a table these chains in one step, unless it has them. With none, it removes the table.
func replace(c *nftables.Conn, table *nftables.Table, chains []chain) error {
	_, err := c.ListTableOfFamily(table.Name, table.Family)
	if errors.Is(err, os.ErrPermission) {
		return err
	}
	if chains == nil && err != nil || chains != nil && holds(c, table, chains) {
		return nil
	}
	c.AddTable(table) // or deleting a missing one would be an error
	c.DelTable(table)
	if chains != nil {
		c.AddTable(table)
	}
	return fill(c, table, chains)
}

// holds reports whether a table is awake and has these chains, with their policies and rules and no more.
func holds(c *nftables.Conn, table *nftables.Table, chains []chain) bool {
	dormant := binary.NativeEndian.Uint32(binary.BigEndian.AppendUint32(nil, unix.NFT_TABLE_F_DORMANT)) // the library leaves flags in network order
	if found, err := c.ListTableOfFamily(table.Name, table.Family); err != nil || found.Flags&dormant != 0 {
		return false
	}
	return !slices.ContainsFunc(chains, func(want chain) bool {
		found, err := c.ListChain(table, want.Name)
		if err != nil || want.Policy != nil && (found.Policy == nil || *found.Policy != *want.Policy || *found.Hooknum != *want.Hooknum) {
			return true
		}
		rules, err := c.GetRules(table, found)
		return err != nil || !slices.EqualFunc(rules, want.rules, func(a *nftables.Rule, b rule) bool { return commentOf(a) == b.comment })
	})
}

func commentOf(r *nftables.Rule) string {
	comment, _ := userdata.GetString(r.UserData, userdata.TypeComment)
	return comment
}

// Each match loads a value into register 1 and compares it.

func equals(want []byte, load ...expr.Any) []expr.Any {
	return append(load, &expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: want})
}

func differs(from []byte, load expr.Any) []expr.Any {
	return []expr.Any{load, &expr.Cmp{Register: 1, Op: expr.CmpOpNeq, Data: from}}
}

func meta(key expr.MetaKey, want ...byte) []expr.Any {
	return equals(want, &expr.Meta{Register: 1, Key: key})
}

func isProtocol(number byte) []expr.Any { return meta(expr.MetaKeyL4PROTO, number) }

// The two directions of a flow, as the kernel tracks it.
const originalDirection, replyDirection = 0, 1

func hasDirection(direction byte) []expr.Any {
	return equals([]byte{direction}, &expr.Ct{Register: 1, Key: expr.CtKeyDIRECTION})
}

// These bits of a flow's status say that the kernel's NAT has changed its source, or its destination.
const masked, redirected = 1 << 4, 1 << 5

func wasRedirected() []expr.Any { return hasStatus(redirected) }

// hasStatus matches a flow that has any of some bits.
func hasStatus(bits uint32) []expr.Any {
	none := make([]byte, 4)
	some := &expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: binary.NativeEndian.AppendUint32(nil, bits), Xor: none}
	return append([]expr.Any{&expr.Ct{Register: 1, Key: expr.CtKeySTATUS}}, differs(none, some)...)
}

func comesBy(device string) []expr.Any { return meta(expr.MetaKeyIIFNAME, []byte(device+"\x00")...) }

func leavesBy(device string) []expr.Any { return meta(expr.MetaKeyOIFNAME, []byte(device+"\x00")...) }

func transport(offset uint32, want ...byte) []expr.Any {
	return equals(want, &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: uint32(len(want))})
}

func goesToPort(port uint16) []expr.Any {
	return transport(2, binary.BigEndian.AppendUint16(nil, port)...)
}

func avoidsPort(port uint16) []expr.Any {
	return differs(binary.BigEndian.AppendUint16(nil, port), &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2})
}

func comesFromPort(port uint16) []expr.Any {
	return transport(0, binary.BigEndian.AppendUint16(nil, port)...)
}

func goesTo(p netip.Prefix) []expr.Any { return append(hasVersionOf(p), destinationIn(p)...) }

func comesFrom(p netip.Prefix) []expr.Any { return append(hasVersionOf(p), sourceIn(p)...) }

// ipVersions has the number of each, and what loads a packet's source address.
var ipVersions = []struct {
	id     byte
	source expr.Any
}{
	{unix.NFPROTO_IPV4, &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 4}},
	{unix.NFPROTO_IPV6, &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: 8, Len: 16}},
}

func hasVersionOf(p netip.Prefix) []expr.Any {
	if p.Addr().Is6() {
		return meta(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV6)
	}
	return meta(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV4)
}

// destinationIn and sourceIn must follow a match on the version of IP.
func destinationIn(p netip.Prefix) []expr.Any { return addressIn(p, 16, 24) }
func sourceIn(p netip.Prefix) []expr.Any      { return addressIn(p, 12, 8) }

func addressIn(p netip.Prefix, offset, offsetInIPv6 uint32) []expr.Any {
	mask := net.CIDRMask(p.Bits(), p.Addr().BitLen())
	if p.Addr().Is6() {
		offset = offsetInIPv6
	}
	size := uint32(len(mask))
	return equals(p.Addr().AsSlice(),
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: size, Mask: mask, Xor: make([]byte, size)})
}
