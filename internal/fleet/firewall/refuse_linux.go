package firewall

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/nft"
)

// Where closed ports refuse, a silent one stands out. Behind a firewall that drops whatever it does not admit, one that
// refuses does. That firewall may be the provider's, so the kernel watches what the machine does: the exit's ports refuse
// only while some closed port has lately done so. A full scan soon brings that about. See journal/hiding-from-scans.md.
const (
	// refusingFor is how long they refuse after a closed port has, and after a start.
	refusingFor = 10 * time.Minute
	// Only closed ports from firstRarePort count, since a firewall may admit a common one that nothing listens on.
	firstRarePort = 10000

	// rangesPerMessage keeps a list of elements within netlink's limit on an attribute.
	rangesPerMessage = 256
	netlinkPatience  = 10 * time.Second
)

// An ipVersion is a family of addresses, with the offsets of its header's addresses.
type ipVersion struct {
	number              byte
	address             nftables.SetDatatype
	source, destination uint32
}

var families = [...]ipVersion{{unix.NFPROTO_IPV4, nftables.TypeIPAddr, 12, 16}, {unix.NFPROTO_IPV6, nftables.TypeIP6Addr, 8, 24}}

func (f ipVersion) has(ip netip.Addr) bool { return ip.BitLen() == 8*int(f.address.Bytes) }

// A Refuser has the kernel refuse strangers at an exit's filtered ports. Its table of nftables ends
// with the process. The zero value is ready to use, and it is not safe for concurrent use.
type Refuser struct {
	memory time.Duration // in place of refusingFor, if set

	conn   *nftables.Conn // nil while there is no table
	socket *netlink.Conn  // under it
	closed bool

	input    *nftables.Chain
	known    [len(families)]*nftables.Set
	refusing *nftables.Set // the families in which closed ports have lately refused
}

// Follow fits the table to the rules of the exit that is bound to an address. If it fails, the ports are only silent.
func (r *Refuser) Follow(rules Rules, own netip.AddrPort) (err error) {
	if r.closed || rules.Trunks == nil && rules.Mesh == nil && rules.Control == nil {
		r.remove()
		return nil
	}
	if r.conn == nil {
		err = r.open()
	}
	if err == nil {
		err = r.fill(rules, own)
	}
	if err != nil {
		r.remove()
		return fmt.Errorf("refusing strangers needs nftables, Linux 5.12 and CAP_NET_ADMIN: %w", err)
	}
	return nil
}

// Close removes the table for good.
func (r *Refuser) Close() {
	r.closed = true
	r.remove()
}

func (r *Refuser) remove() {
	if r.conn != nil {
		_ = r.conn.CloseLasting()
		r.conn = nil
	}
}

// open makes the table, with no rule that refuses yet. Its name is its own, since two processes overlap in an upgrade.
func (r *Refuser) open() (err error) {
	table := &nftables.Table{Family: nftables.TableFamilyINet, Name: "larchway_exit_" + rand.Text()[:8]}
	keep := func(socket *netlink.Conn) error { r.socket = socket; return nil }
	r.conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(keep))
	if err != nil {
		return err
	}
	if err := errors.Join(nft.Widen(r.socket), r.socket.SetDeadline(time.Now().Add(netlinkPatience)), nft.MakeOwned(r.socket, table)); err != nil {
		return err
	}
	var atFirst []nftables.SetElement
	for i, f := range families {
		r.known[i] = &nftables.Set{Table: table, ID: uint32(1 + i), Name: "known_" + f.address.Name, KeyType: f.address, Interval: true}
		err = errors.Join(err, r.conn.AddSet(r.known[i], nil))
		atFirst = append(atFirst, nftables.SetElement{Key: []byte{f.number}})
	}
	r.refusing = &nftables.Set{
		Table: table, ID: uint32(1 + len(families)), Name: "refusing", KeyType: nftables.TypeNFProto,
		Dynamic: true, HasTimeout: true, Timeout: cmp.Or(r.memory, refusingFor),
	}
	err = errors.Join(err, r.conn.AddSet(r.refusing, atFirst))

	// Both come last, so that they see only what the machine's own firewall has passed.
	chain := func(name string, hook *nftables.ChainHook) *nftables.Chain {
		return r.conn.AddChain(&nftables.Chain{
			Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityRef(math.MaxInt16),
		})
	}
	r.input = chain("input", nftables.ChainHookInput)
	r.addRule(chain("output", nftables.ChainHookOutput), isRefusalOfARarePort(), []expr.Any{
		&expr.Meta{Key: expr.MetaKeyNFPROTO, Register: 1},
		&expr.Dynset{SrcRegKey: 1, SetName: r.refusing.Name, SetID: r.refusing.ID, Operation: unix.NFT_DYNSET_OP_UPDATE},
	})
	return errors.Join(err, r.conn.Flush())
}

// fill replaces the known sources and the rules that refuse, in one step.
func (r *Refuser) fill(rules Rules, own netip.AddrPort) error {
	reset := &expr.Reject{Type: unix.NFT_REJECT_TCP_RST}
	unreachable := &expr.Reject{Type: unix.NFT_REJECT_ICMPX_UNREACH, Code: unix.NFT_REJECT_ICMPX_PORT_UNREACH}
	ports := []struct {
		admitted Rule
		protocol byte
		number   uint16
		answer   expr.Any
	}{
		{rules.Trunks, unix.IPPROTO_UDP, own.Port(), unreachable},
		{rules.Mesh, unix.IPPROTO_TCP, own.Port(), reset},
		{rules.Control, unix.IPPROTO_TCP, fleet.DirectoryAddr(own).Port(), reset},
	}
	err := r.socket.SetDeadline(time.Now().Add(netlinkPatience))
	r.conn.FlushChain(r.input)
	for i, f := range families {
		toUs := meta(expr.MetaKeyNFPROTO, expr.CmpOpEq, f.number)
		switch ip := own.Addr().Unmap(); {
		case ip.IsUnspecified():
		case f.has(ip):
			toUs = append(toUs, field(expr.PayloadBaseNetworkHeader, f.destination, expr.CmpOpEq, ip.AsSlice())...)
		default:
			continue
		}
		r.conn.FlushSet(r.known[i])
		for some := range slices.Chunk(f.intervals(rules.Known), 2*rangesPerMessage) {
			err = errors.Join(err, r.conn.SetAddElements(r.known[i], some))
		}
		for _, port := range ports {
			if port.admitted == nil {
				continue
			}
			r.addRule(r.input, meta(expr.MetaKeyL4PROTO, expr.CmpOpEq, port.protocol), portField(destinationPort, expr.CmpOpEq, port.number), toUs, []expr.Any{
				&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: f.source, Len: f.address.Bytes},
				&expr.Lookup{SourceRegister: 1, SetName: r.known[i].Name, Invert: true},
				&expr.Meta{Key: expr.MetaKeyNFPROTO, Register: 1},
				&expr.Lookup{SourceRegister: 1, SetName: r.refusing.Name},
				port.answer,
			})
		}
	}
	return errors.Join(err, r.conn.Flush())
}

func (r *Refuser) addRule(chain *nftables.Chain, parts ...[]expr.Any) {
	r.conn.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: slices.Concat(parts...)})
}

// intervals returns the family's ranges as a set takes them: the first address of each, and the one after its last.
func (f ipVersion) intervals(ranges Rule) (elements []nftables.SetElement) {
	for _, p := range disjoint(ranges) {
		if !f.has(p.Addr()) {
			continue
		}
		last := p.Addr().AsSlice()
		for bit := p.Bits(); bit < 8*len(last); bit++ {
			last[bit/8] |= 0x80 >> (bit % 8)
		}
		elements = append(elements, nftables.SetElement{Key: p.Addr().AsSlice()})
		if ip, _ := netip.AddrFromSlice(last); ip.Next().IsValid() {
			elements = append(elements, nftables.SetElement{Key: ip.Next().AsSlice(), IntervalEnd: true})
		}
	}
	return elements
}

// Offsets in TCP's header. UDP's ports have the same.
const sourcePort, destinationPort, sequenceNumber, tcpFlags = 0, 2, 4, 13

// isRefusalOfARarePort matches the reset with which a closed port answers another machine's SYN.
func isRefusalOfARarePort() []expr.Any {
	const resetAndAck = 0x14
	return slices.Concat(
		meta(expr.MetaKeyL4PROTO, expr.CmpOpEq, unix.IPPROTO_TCP),
		field(expr.PayloadBaseTransportHeader, tcpFlags, expr.CmpOpEq, []byte{resetAndAck}),
		field(expr.PayloadBaseTransportHeader, sequenceNumber, expr.CmpOpEq, make([]byte, 4)),
		portField(sourcePort, expr.CmpOpGte, firstRarePort),
		meta(expr.MetaKeyOIFTYPE, expr.CmpOpNeq, binary.NativeEndian.AppendUint16(nil, unix.ARPHRD_LOOPBACK)...))
}

func meta(key expr.MetaKey, op expr.CmpOp, value ...byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Op: op, Register: 1, Data: value}}
}

func field(base expr.PayloadBase, offset uint32, op expr.CmpOp, value []byte) []expr.Any {
	return []expr.Any{&expr.Payload{DestRegister: 1, Base: base, Offset: offset, Len: uint32(len(value))}, &expr.Cmp{Op: op, Register: 1, Data: value}}
}

func portField(offset uint32, op expr.CmpOp, port uint16) []expr.Any {
	return field(expr.PayloadBaseTransportHeader, offset, op, binary.BigEndian.AppendUint16(nil, port))
}
