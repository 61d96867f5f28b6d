package uplink

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"larchway.example/larchway/internal/dial"
)

// wellKnown is the prefix of RFC 6052, which most NAT64s use.
var wellKnown = netip.MustParsePrefix("64:ff9b::/96")

// prefixLengths are those that the RFC allows.
var prefixLengths = []int{96, 64, 56, 48, 40, 32}

// A DNS64 answers for this name with these addresses inside its prefix (RFC 7050).
const probeName = "ipv4only.arpa."

var probeAddrs = []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 0, 170}), netip.AddrFrom4([4]byte{192, 0, 0, 171})}

// noPrefixFor is how long a network is believed to have no NAT64.
const noPrefixFor = 2 * time.Minute

// A network can change its prefix and keep its subnets. So the prefix is looked up again after doubtAfter
// dials with no answer. That takes a dial too, so in a long outage it follows only every doubtAgainAfter.
const doubtAfter, doubtAgainAfter = 4, 8

// Dialled notes a dial by that route.
func (f *Finder) Dialled(r dial.Route) {
	if r.Via.IsValid() {
		f.unanswered++
	}
}

// Heard notes that some relay answers.
func (f *Finder) Heard() { f.unanswered = 0 }

// LearnPrefix takes what LookUpPrefix returned. Only another prefix replaces a
// known one, since the name server of a network that is down may say anything.
func (f *Finder) LearnPrefix(prefix netip.Prefix, err error) {
	f.unanswered = doubtAfter - doubtAgainAfter
	if prefix.IsValid() {
		f.Prefix = prefix
	} else if err == nil && !f.Prefix.IsValid() {
		f.NoPrefix = time.Now()
	}
}

// A SavedPrefix is a network's NAT64 prefix, as it is kept between runs.
type SavedPrefix struct {
	Prefix netip.Prefix `json:"prefix"`
	// Range is the provider's. The machine's own subnet would tell whoever reads the file where it has been.
	Range netip.Prefix `json:"range"`
}

// SavePrefix returns the zero value if no prefix is known.
func (f *Finder) SavePrefix() SavedPrefix {
	if !f.Prefix.IsValid() || !f.askedOn.IsValid() {
		return SavedPrefix{}
	}
	return SavedPrefix{f.Prefix, netip.PrefixFrom(f.askedOn.Addr(), 32).Masked()}
}

// RecallPrefix takes an earlier run's, which is doubted sooner than one that has just been looked up.
func (f *Finder) RecallPrefix(s SavedPrefix) {
	if s.Prefix.Addr().Is6() && slices.Contains(prefixLengths, s.Prefix.Bits()) && s.Range.IsValid() {
		f.Prefix, f.askedOn, f.unanswered = s.Prefix, s.Range, doubtAfter/2
	}
}

// forgetOtherNetwork drops what a name server said of the NAT64, once the machine is on another subnet.
func (f *Finder) forgetOtherNetwork() {
	if !f.Prefix.IsValid() && time.Since(f.NoPrefix) >= noPrefixFor {
		f.askedOn = netip.Prefix{}
		return
	}
	source, err := f.source(synthesize(f.Prefix, probeAddrs[0]))
	if err != nil {
		return
	}
	if !f.askedOn.IsValid() || f.askedOn.Contains(source.WithZone("")) {
		f.askedOn, _ = source.Prefix(64)
	} else {
		f.Prefix, f.NoPrefix, f.askedOn = netip.Prefix{}, time.Time{}, netip.Prefix{}
	}
}

// awaitsIPv4 reports whether an interface has addresses of both versions, so that
// its IPv4 route is more likely late than missing.
func awaitsIPv4() bool {
	devices, _ := net.Interfaces()
	for _, device := range devices {
		var v4, v6 bool
		addrs, _ := device.Addrs()
		for _, addr := range addrs {
			if prefix, _ := netip.ParsePrefix(addr.String()); prefix.Addr().IsGlobalUnicast() {
				v4, v6 = v4 || prefix.Addr().Is4(), v6 || prefix.Addr().Is6() && !prefix.Addr().IsPrivate()
			}
		}
		if v4 && v6 {
			return true
		}
	}
	return false
}

// synthesize returns the address that stands for an IPv4 one behind a NAT64.
func synthesize(prefix netip.Prefix, addr netip.Addr) netip.Addr {
	if !prefix.IsValid() {
		prefix = wellKnown
	}
	b, at := prefix.Masked().Addr().As16(), prefix.Bits()/8
	for _, octet := range addr.As4() {
		if at == 8 { // reserved
			at++
		}
		b[at] = octet
		at++
	}
	return netip.AddrFrom16(b)
}

func prefixOf(answer netip.Addr) (netip.Prefix, bool) {
	for _, bits := range prefixLengths {
		prefix, _ := answer.Prefix(bits)
		for _, addr := range probeAddrs {
			if answer.Is6() && !answer.Is4In6() && synthesize(prefix, addr) == answer {
				return prefix, true
			}
		}
	}
	return netip.Prefix{}, false
}

// LookUpPrefix asks the system's name server for the NAT64 prefix. It returns the
// zero Prefix if that knows of none. It opens one flow at most, and closes it when ctx ends.
// It calls written with that flow's socket, each time that the system has taken a question, or at once with nil if it cannot tell.
func (f *Finder) LookUpPrefix(ctx context.Context, written func(syscall.RawConn)) (netip.Prefix, error) {
	var dialled atomic.Bool
	dial := f.DialResolver
	if dial == nil {
		dial = (&net.Dialer{Control: f.Control}).DialContext
	}
	resolver := net.Resolver{PreferGo: true, Dial: func(_ context.Context, network, address string) (net.Conn, error) {
		if dialled.Load() {
			return nil, errors.New("one name server has been asked")
		}
		conn, err := dial(ctx, network, address)
		if err == nil {
			dialled.Store(true)
			context.AfterFunc(ctx, func() { conn.Close() })
		}
		if udp, ok := conn.(*net.UDPConn); ok {
			conn = reportingConn{udp, written}
		} else if err == nil {
			written(nil)
		}
		return conn, err
	}}
	answers, err := resolver.LookupNetIP(ctx, "ip6", probeName)
	for _, answer := range answers {
		if prefix, ok := prefixOf(answer); ok {
			return prefix, nil
		}
	}
	if denied, ok := errors.AsType[*net.DNSError](err); ok && denied.IsNotFound {
		err = nil
	}
	return netip.Prefix{}, err
}

type reportingConn struct {
	*net.UDPConn
	written func(syscall.RawConn)
}

func (c reportingConn) Write(question []byte) (int, error) {
	n, err := c.UDPConn.Write(question)
	if socket, err := c.SyscallConn(); err == nil {
		c.written(socket)
	}
	return n, err
}
