package routes

import (
	"encoding/binary"
	"errors"
	"maps"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// exceptionPriority is that of the rules which take packets past ours, so that
// an administrator's rule that keeps them offline still holds.
const exceptionPriority = earlyPriority - 2

// keepProhibitions makes an exception for each such rule that ours would overtake, and removes those that are stale.
func (f family) keepProhibitions() error {
	rules, err := f.listRules()
	var want []listedRule
	for i, rule := range rules {
		switch p := rule.number(unix.FRA_PRIORITY); {
		case p <= earlyPriority+3 || !rule.prohibits(rules[:i]):
		case p < priority-1:
			want = append(want, rule.exception(earlyPriority+3))
		case p > priority+3 && !slices.ContainsFunc(rules[:i], rule.mayYieldTo):
			want = append(want, rule.exception(priority+3))
		}
	}
	err = errors.Join(err, removeExceptions(rules, want)) // first, since the kernel does not tell two apart by their landing
	return errors.Join(err, addListed(want))
}

// hasMwan3 looks for the rule by which that program refuses all new traffic once it takes every uplink for dead.
func (f family) hasMwan3() bool {
	const itsPriority = 2062
	rules, _ := f.listRules() // it is only for advice
	return slices.ContainsFunc(rules, func(r listedRule) bool {
		return r.number(unix.FRA_PRIORITY) == itsPriority && r.number(unix.FRA_FWMARK) != 0 && r.head.Type == unix.FR_ACT_UNREACHABLE
	})
}

func addListed(rules []listedRule) (err error) {
	for _, rule := range rules {
		if failed := rule.send(unix.RTM_NEWRULE, unix.NLM_F_CREATE|unix.NLM_F_EXCL); !errors.Is(failed, unix.EEXIST) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// prohibits reports whether a rule refuses some packets. One that follows a look-up for the same
// mark does not count: it is only the last resort of a program that routes that mark.
func (r listedRule) prohibits(earlier []listedRule) bool {
	mark := r.number(unix.FRA_FWMARK)
	return slices.Contains([]uint8{unix.FR_ACT_BLACKHOLE, unix.FR_ACT_UNREACHABLE, unix.FR_ACT_PROHIBIT}, r.head.Type) &&
		!slices.ContainsFunc(earlier, func(e listedRule) bool {
			return mark != 0 && e.number(unix.FRA_FWMARK) == mark && e.number(unix.FRA_TABLE) != unix.RT_TABLE_UNSPEC
		})
}

// mayYieldTo reports whether an earlier rule, which ours overtake too, may route some of the same packets. Those belong in the tunnel.
func (r listedRule) mayYieldTo(e listedRule) bool {
	p := e.number(unix.FRA_PRIORITY)
	by, othersBy := r.attributes[unix.FRA_IIFNAME], e.attributes[unix.FRA_IIFNAME]
	// Past our rules, a packet for a local range takes the earlier rule's route, as it would with no tunnel.
	areApart := areDisjoint(r.source(), e.source()) || areDisjoint(r.destination(), e.destination()) || isPrivate(e.destination()) || by != "" && othersBy != "" && by != othersBy
	isOvertaken := p > earlyPriority+3 && (p < priority-1 || p > priority+3)
	return isOvertaken && e.number(unix.FRA_TABLE) != unix.RT_TABLE_UNSPEC && (!areApart || r.head.Flags|e.head.Flags != 0)
}

func areDisjoint(a, b netip.Prefix) bool { return a.IsValid() && b.IsValid() && !a.Overlaps(b) }

// source is not valid if the rule is for any.
func (r listedRule) source() netip.Prefix {
	addr, _ := netip.AddrFromSlice([]byte(r.attributes[unix.FRA_SRC]))
	return netip.PrefixFrom(addr, int(r.head.Src_len))
}

func (r listedRule) destination() netip.Prefix {
	addr, _ := netip.AddrFromSlice([]byte(r.attributes[unix.FRA_DST]))
	return netip.PrefixFrom(addr, int(r.head.Dst_len))
}

// exception returns a rule that takes the same packets to another priority.
func (r listedRule) exception(landing uint32) listedRule {
	r.head.Type, r.head.Table, r.attributes = unix.FR_ACT_GOTO, unix.RT_TABLE_UNSPEC, maps.Clone(r.attributes)
	r.setNumber(unix.FRA_TABLE, unix.RT_TABLE_UNSPEC)
	r.setNumber(unix.FRA_PRIORITY, exceptionPriority)
	r.setNumber(unix.FRA_GOTO, landing)
	// The kernel takes a rule for a duplicate of one that differs only by having more selectors, or by
	// being inverted. It does compare their protocols, so those say both things, from 192 on.
	selectors := byte(len(r.attributes)) + min(r.head.Tos, 1)
	r.attributes[unix.FRA_PROTOCOL] = string([]byte{192 | selectors<<1 | byte(min(r.head.Flags, 1))})
	return r
}

func removeExceptions(rules, but []listedRule) (err error) {
	for _, r := range rules {
		if to := r.number(unix.FRA_GOTO); r.number(unix.FRA_PRIORITY) == exceptionPriority && (to == earlyPriority+3 || to == priority+3) && !slices.ContainsFunc(but, r.equal) {
			err = errors.Join(err, r.send(unix.RTM_DELRULE, 0))
		}
	}
	return err
}

// A listedRule is a routing rule in the kernel's own words. A netlink.Rule would lack
// its action, and every selector that the library does not know.
type listedRule struct {
	head       unix.RtMsg // its Type is the action, and its only flag is FIB_RULE_INVERT
	attributes map[uint16]string
	suppresses bool // its look-up passes over a default route
}

// listRules leaves out the attributes that only pad a message, or filter the result of a look-up.
func (f family) listRules() ([]listedRule, error) {
	messages, err := whole(func() ([][]byte, error) {
		request := nl.NewNetlinkRequest(unix.RTM_GETRULE, unix.NLM_F_DUMP)
		request.AddData(&nl.RtMsg{RtMsg: unix.RtMsg{Family: uint8(f.id)}})
		return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWRULE)
	})
	var rules []listedRule
	for _, m := range messages {
		attributes, err := nl.ParseRouteAttr(m[unix.SizeofRtMsg:])
		if err != nil {
			return nil, err
		}
		r := listedRule{head: nl.DeserializeRtMsg(m).RtMsg, attributes: map[uint16]string{}}
		r.head.Flags &= unix.FIB_RULE_INVERT
		for _, a := range attributes {
			if kind := a.Attr.Type; kind != unix.FRA_PAD && kind != unix.FRA_SUPPRESS_PREFIXLEN && kind != unix.FRA_SUPPRESS_IFGROUP {
				r.attributes[kind] = string(a.Value)
			} else if kind == unix.FRA_SUPPRESS_PREFIXLEN {
				r.suppresses = int32(binary.NativeEndian.Uint32(a.Value)) >= 0
			}
		}
		rules = append(rules, r)
	}
	return rules, err
}

// number returns an attribute of four bytes, or zero if the rule lacks it.
func (r listedRule) number(kind uint16) uint32 {
	var b [4]byte
	copy(b[:], r.attributes[kind])
	return binary.NativeEndian.Uint32(b[:])
}

func (r listedRule) setNumber(kind uint16, n uint32) { r.attributes[kind] = string(nl.Uint32Attr(n)) }

func (r listedRule) equal(o listedRule) bool {
	return r.head == o.head && maps.Equal(r.attributes, o.attributes)
}

func (r listedRule) send(command, flags int) error {
	request := nl.NewNetlinkRequest(command, flags|unix.NLM_F_ACK)
	request.AddData(&nl.RtMsg{RtMsg: r.head})
	for kind, value := range r.attributes {
		request.AddData(nl.NewRtAttr(int(kind), []byte(value)))
	}
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}
