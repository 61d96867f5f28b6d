package routes

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/front"
)

// A socket that asks a link-local resolver is tied to that link, so no route can lead
// it to the device. So are those of NetworkManager's dnsmasq. The firewall turns their
// queries back to the address that they came from, where a lookUpRelay passes them on.
type lookUpRelay struct {
	udp  *net.UDPConn
	tcp  *net.TCPListener
	port uint16
	busy chan struct{} // a token for each exchange
}

const relayTimeout, maxRelayed = 10 * time.Second, 256

func listenForLookUps() (*lookUpRelay, error) {
	for {
		tcp, err := net.ListenTCP("tcp", nil)
		if err != nil {
			return nil, err
		}
		port := tcp.Addr().(*net.TCPAddr).Port
		udp, err := net.ListenUDP("udp", &net.UDPAddr{Port: port})
		if err == nil {
			return &lookUpRelay{udp, tcp, uint16(port), make(chan struct{}, maxRelayed)}, nil
		}
		tcp.Close()
		if !errors.Is(err, unix.EADDRINUSE) {
			return nil, err
		}
	}
}

// chain returns the rules that lead here.
func (r *lookUpRelay) chain() chain {
	rules := []rule{
		accept("the client's own", isMarked()), accept("the tunnel", leavesBy(Device)), accept("loopback", leavesBy("lo")),
		accept("the relay's own", goesTo(netip.PrefixFrom(deviceResolver.Addr(), 32))),
	}
	for _, version := range ipVersions {
		for _, protocol := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
			rules = append(rules, rule{"look-ups that are tied to a link", slices.Concat(
				meta(expr.MetaKeyNFPROTO, version.id), isProtocol(protocol), goesToPort(dnsPort), turnBack(version.id, version.source, r.port))})
		}
	}
	return chain{nftables.Chain{Name: "lookups", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityNATDest}, rules}
}

// turnBack sends a flow to a port of the address that it comes from. The first two are as in ipVersions.
func turnBack(version byte, source expr.Any, port uint16) []expr.Any {
	return []expr.Any{
		source,
		&expr.Immediate{Register: 2, Data: binary.BigEndian.AppendUint16(nil, port)},
		&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(version), RegAddrMin: 1, RegProtoMin: 2, Specified: true},
	}
}

// Meant returns the resolver that a query was meant for, given the one that the device
// saw it sent to. For one that was relayed, that is whom the latest such was meant for.
func Meant(seen netip.AddrPort) (meant netip.AddrPort) {
	if seen != deviceResolver {
		return seen
	}
	var longest uint32
	for _, flow := range turnedBack() {
		if addr, _ := netip.AddrFromSlice(flow.Forward.DstIP); flow.Forward.Protocol == unix.IPPROTO_UDP && flow.TimeOut >= longest {
			longest, meant = flow.TimeOut, netip.AddrPortFrom(addr.Unmap().WithZone(zoneOf(flow.Forward.SrcIP)), dnsPort)
		}
	}
	return meant
}

// turnedBack returns what the kernel remembers of the look-ups that were relayed.
func turnedBack() (flows []*netlink.ConntrackFlow) {
	for _, f := range families {
		all, _ := netlink.ConntrackTableList(netlink.ConntrackTable, netlink.InetFamily(f.id)) // a part of them may do
		flows = append(flows, slices.DeleteFunc(all, func(flow *netlink.ConntrackFlow) bool {
			return flow.Forward.DstPort != dnsPort || flow.Reverse.SrcPort == dnsPort || !flow.Reverse.SrcIP.Equal(flow.Forward.SrcIP)
		})...)
	}
	return flows
}

// zoneOf returns the link of one of our link-local addresses, and "" for any other.
func zoneOf(own net.IP) string {
	addrs, _ := netlink.AddrList(nil, unix.AF_INET6)
	for _, addr := range addrs {
		if own.IsLinkLocalUnicast() && addr.IP.Equal(own) {
			return strconv.Itoa(addr.LinkIndex)
		}
	}
	return ""
}

// serve runs until close. The firewall must keep other hosts away by then.
func (r *lookUpRelay) serve() {
	go r.serveTCP()
	for buf := make([]byte, 4096); ; {
		n, from, err := r.udp.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		query := slices.Clone(buf[:n])
		r.exchange("udp", func(resolver net.Conn) {
			_, _ = resolver.Write(query)
			reply := make([]byte, 4096)
			if n, err := resolver.Read(reply); err == nil {
				_, _ = r.udp.WriteToUDPAddrPort(reply[:n], from)
			}
		}, func() {})
	}
}

func (r *lookUpRelay) serveTCP() {
	for {
		asker, err := r.tcp.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(time.Second)
			continue
		}
		r.exchange("tcp", func(resolver net.Conn) {
			go func() {
				_, _ = io.Copy(resolver, asker)
				_ = resolver.(*net.TCPConn).CloseWrite()
			}()
			_, _ = io.Copy(asker, resolver)
		}, func() { asker.Close() })
	}
}

// exchange calls talk in the background, if there is room and the device answers, and then done.
func (r *lookUpRelay) exchange(network string, talk func(resolver net.Conn), done func()) {
	select {
	case r.busy <- struct{}{}:
	default:
		done()
		return
	}
	go func() {
		defer func() { done(); <-r.busy }()
		dialer := net.Dialer{Timeout: relayTimeout, Control: front.SpareDescriptors}
		if resolver, err := dialer.Dial(network, deviceResolver.String()); err == nil {
			defer resolver.Close()
			_ = resolver.SetDeadline(time.Now().Add(relayTimeout))
			talk(resolver)
		}
	}()
}

func (r *lookUpRelay) close() error { return errors.Join(r.udp.Close(), r.tcp.Close()) }
