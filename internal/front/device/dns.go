package device

import (
	"encoding/binary"
	"io"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/rules"
)

// Most devices ask their router or their provider for names. Neither may be told
// any, directly or through the tunnel, and a packet does not show whose a resolver
// is. So only queries to the open resolvers cross the tunnel as they are. Unless
// Server.DNS names a replacement, all others are answered here with a stand-in: a
// reserved address that only means "this name". Traffic to it is dialled by name,
// so the exit does the look-up, and no round trip is spent. A name that a rule
// mentions always gets a stand-in, since only so can its connections be recognised.

const (
	dnsPort    = 53
	standInTTL = 10 // seconds; short, since a stand-in is useless once we stop
)

// openResolvers are Cloudflare's, Google's, Quad9's and OpenDNS's.
var openResolvers = func() (list []netip.Prefix) {
	for text := range strings.FieldsSeq(`1.1.1.0/30 1.0.0.0/30 2606:4700:4700::/112
		8.8.8.8/32 8.8.4.4/32 2001:4860:4860::8800/120
		9.9.9.8/29 149.112.112.0/24 2620:fe::/112
		208.67.220.0/22 2620:119:35::35/128 2620:119:53::53/128`) {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}()

// localDomains have names that only the local network knows. They exist only for
// a rule: any page can name one, and a router passes on what it cannot answer.
var localDomains = []string{".lan", ".local", ".home.arpa"}

// Resolver returns the resolver that applications last asked, if any has.
func (s *Server) Resolver() (netip.AddrPort, bool) {
	if r := s.resolver.Load(); r != nil {
		return *r, true
	}
	return netip.AddrPort{}, false
}

// intercepts reports whether dst is a resolver that must not be asked.
func (s *Server) intercepts(dst netip.AddrPort) bool {
	open := slices.ContainsFunc(openResolvers, func(p netip.Prefix) bool { return p.Contains(dst.Addr()) })
	return dst.Port() == dnsPort && dst != s.DNS && (!open || s.tunnelsOnlySome())
}

// tunnelsOnlySome reports whether an address with no rule would go direct. A name
// that is to be tunnelled must then never turn into its real address.
func (s *Server) tunnelsOnlySome() bool { return s.Rules != nil && s.Rules.Default != rules.Tunnel }

// answersFor reports whether every query to dst is ours to answer.
func (s *Server) answersFor(dst netip.AddrPort) bool { return !s.DNS.IsValid() && s.intercepts(dst) }

// destination returns where traffic for dst really goes, if anywhere.
func (s *Server) destination(dst netip.AddrPort) (dest.Addr, bool) {
	if standInRange.Contains(dst.Addr()) {
		name, ok := s.names.lookUp(dst.Addr())
		return dest.Addr{Name: name, Port: dst.Port()}, ok
	}
	if s.intercepts(dst) {
		return dest.FromAddrPort(s.DNS), s.DNS.IsValid()
	}
	return dest.FromAddrPort(dst), dst.Addr().IsGlobalUnicast()
}

// answer returns our reply to a query, or nil if we have none. Unless always is
// set, we reply only for names that a rule takes out of the tunnel.
func (s *Server) answer(query []byte, always bool) []byte {
	var parser dnsmessage.Parser
	head, err := parser.Start(query)
	if err != nil || head.Response || head.OpCode != 0 {
		return nil
	}
	q, err := parser.Question()
	if err != nil {
		return nil
	}
	to, nameErr := dest.New(strings.ToLower(strings.TrimSuffix(q.Name.String(), ".")), 0)
	action := rules.Tunnel
	if s.Rules != nil && nameErr == nil {
		action = s.Rules.Match(to)
	}

	reply := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: head.ID, Response: true, RecursionDesired: head.RecursionDesired, RecursionAvailable: true},
		Questions: []dnsmessage.Question{q},
	}
	isLocal := slices.ContainsFunc(localDomains, func(domain string) bool { return strings.HasSuffix(to.Name, domain) })
	switch {
	case action == rules.Block || isLocal && action == rules.Tunnel:
		reply.RCode = dnsmessage.RCodeNameError
	case action == rules.Tunnel && !always && !s.tunnelsOnlySome():
		return nil
	case to.Name == "":
		reply.RCode = dnsmessage.RCodeNameError
	case q.Type == dnsmessage.TypeA:
		reply.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: q.Name, Class: dnsmessage.ClassINET, TTL: standInTTL},
			Body:   &dnsmessage.AResource{A: s.names.assign(to.Name).As4()},
		}}
	case q.Type == dnsmessage.TypeAAAA || q.Type == dnsmessage.TypeHTTPS:
		// No records. The stand-in serves for a host that has only IPv6, too.
	case always:
		reply.RCode = dnsmessage.RCodeNotImplemented
	default:
		return nil
	}
	packed, _ := reply.Pack()
	return packed
}

// serveDNS answers queries over TCP, where each has its length before it.
func (s *Server) serveDNS(c *conn) {
	defer c.Close()
	for {
		_ = c.SetDeadline(time.Now().Add(dnsTimeout))
		var length uint16
		if binary.Read(c, binary.BigEndian, &length) != nil || length > front.MaxDatagram {
			return
		}
		query := make([]byte, length)
		if _, err := io.ReadFull(c, query); err != nil {
			return
		}
		reply := s.answer(query, true)
		if reply == nil {
			return
		}
		_, _ = c.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
	}
}
