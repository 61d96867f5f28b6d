package routes

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// advertisedChain counts the machine's own router advertisements that name a possibleLAN (RFC 4861, section 4.6.2).
const advertisedChain = "advertised"

const (
	// A rule cannot walk through an advertisement's options, so there is one for each place where an option may begin.
	firstOption, optionUnit, optionPlaces = 16, 8, 32

	prefixOption, prefixOptionUnits, prefixOffset = 3, 4, 16
)

func (l layout) advertisedChain() chain {
	rules := []rule{accept("other protocols", differs([]byte{unix.IPPROTO_ICMPV6}, &expr.Meta{Register: 1, Key: expr.MetaKeyL4PROTO}))}
	for _, lan := range l.possibleLANs {
		for place := range uint32(optionPlaces) {
			at := firstOption + place*optionUnit
			rules = append(rules, rule{lan.key(), slices.Concat(transport(0, byte(header.ICMPv6RouterAdvert)), leavesBy(lan.link),
				transport(at, prefixOption, prefixOptionUnits), transport(at+prefixOffset, lan.own.Addr().AsSlice()[:8]...), []expr.Any{&expr.Counter{}})})
		}
	}
	return filter(advertisedChain, nftables.ChainHookOutput, nftables.ChainPolicyAccept, rules)
}

// hasAdvertised reports whether the machine has sent a router advertisement on a link at any time in that link's life.
func hasAdvertised(link string) bool {
	fields := strings.Fields(setting("/proc/thread-self/net/dev_snmp6/" + link))
	i := slices.Index(fields, "Icmp6OutRouterAdvertisements")
	return i >= 0 && fields[i+1] != "0"
}

// These are a host's limits in RFC 4861, and twice the time that a router may take to answer.
const maxSolicitations, solicitationPause, answerWait = 3, 4 * time.Second, time.Second

// solicitations spare a LAN the wait for the machine's next advertisement, which can take ten minutes.
type solicitations map[possibleLAN][]time.Time

// due returns the subnets to ask about now.
func (s solicitations) due(lans []possibleLAN) (due []possibleLAN) {
	maps.DeleteFunc(s, func(lan possibleLAN, _ []time.Time) bool { return !slices.Contains(lans, lan) })
	for _, lan := range lans {
		if made := s[lan]; made == nil || len(made) < maxSolicitations && time.Since(made[len(made)-1]) >= solicitationPause {
			s[lan], due = append(made, time.Now()), append(due, lan)
		}
	}
	return due
}

// solicit asks the program that advertises on a link, if there is one, to do so now. The request goes to the machine's
// own address there, and so by loopback, where no provider sees it. It has no source, so that the answer goes to the link.
func solicit(own netip.Addr) error {
	const size, hops = header.ICMPv6MinimumSize, header.NDPHopLimit
	packet, to := make(header.IPv6, header.IPv6MinimumSize+size), tcpip.AddrFrom16(own.As16())
	packet.Encode(&header.IPv6Fields{PayloadLength: size, TransportProtocol: header.ICMPv6ProtocolNumber, HopLimit: hops, SrcAddr: header.IPv6Any, DstAddr: to})
	request := header.ICMPv6(packet.Payload())
	request.SetType(header.ICMPv6RouterSolicit)
	request.SetChecksum(header.ICMPv6Checksum(header.ICMPv6ChecksumParams{Header: request, Src: header.IPv6Any, Dst: to}))

	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.Sendto(fd, packet, 0, &unix.SockaddrInet6{Addr: own.As16()})
}
