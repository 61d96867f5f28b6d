package device

import (
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front/rules"
)

// Most devices ask their router or their provider for names. Neither may be told
// any, directly or through the tunnel, and a packet does not show whose a resolver
// is. So only queries to the open resolvers cross the tunnel as they are. Unless
// Server.DNS names a replacement, all others are answered here with a stand-in: a
// reserved address that only means "this name". Traffic to it is dialled by name,
// so the exit does the look-up, and no round trip is spent.
//
// The rules see a name only if it has a stand-in. So an application learns a real
// address only if the rules treat that just as they would the name: answer keeps
// back the queries for names that have a rule, and vet the addresses that have one.

const (
	dnsPort, dnsOverTLSPort = 53, 853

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

// takesLookUps reports whether queries to dst are to meet the rules.
func (s *Server) takesLookUps(dst netip.AddrPort) bool { return dst.Port() == dnsPort || dst == s.DNS }

func isOpenResolver(addr netip.Addr) bool {
	return slices.ContainsFunc(openResolvers, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// resolverFor returns whom to ask what an application asks of dst. It is not valid for nobody.
func (s *Server) resolverFor(dst netip.AddrPort) netip.AddrPort {
	to := dest.FromAddrPort(dst)
	if action, _ := s.rule(to); isOpenResolver(dst.Addr()) && !s.tunnelsOnlySome() && action != rules.Block && !s.exitLacks(to) {
		return dst
	}
	return s.DNS
}

// hidesLookUps reports whether dst is the encrypted port of a resolver that must not be asked.
func (s *Server) hidesLookUps(dst netip.AddrPort) bool {
	addr := dst.Addr()
	return dst.Port() == dnsOverTLSPort && !isOpenResolver(addr) && addr != s.DNS.Addr() && (addr.IsPrivate() || s.Host != nil && s.Host.IsOfTheNetwork(addr))
}

// tunnelsOnlySome reports whether an address with no rule would go direct. A name
// that is to be tunnelled must then never turn into its real address.
func (s *Server) tunnelsOnlySome() bool { return s.Rules != nil && s.Rules.Default != rules.Tunnel }

// isDNS tells a message with a question from whatever else people send to port 53.
func isDNS(p []byte) bool {
	var parser dnsmessage.Parser
	_, err := parser.Start(p)
	return err == nil && parser.SkipQuestion() == nil && parser.SkipAllQuestions() == nil
}

// beginsLikeDNS reports whether a resolver that ignores a header's counts would find a question.
func beginsLikeDNS(p []byte) bool {
	var parser dnsmessage.Parser
	_, err := parser.Start(p)
	if err == nil {
		_, err = parser.Question()
	}
	return err == nil
}

// A question is the start of a message, and the means to read the rest.
type question struct {
	dnsmessage.Parser
	head  dnsmessage.Header
	asked []dnsmessage.Question // one, or none if the message has not exactly one
	name  string                // in lower case, with no final dot
}

func questionOf(message []byte) (q question) {
	q.head, _ = q.Start(message) // the questions then fail too
	if asked, err := q.AllQuestions(); err == nil && len(asked) == 1 {
		q.asked, q.name = asked, strings.ToLower(strings.TrimSuffix(asked[0].Name.String(), "."))
	}
	return q
}

// forAddresses reports whether the answer could tell an application where to connect.
func (q *question) forAddresses() bool {
	return q.asked != nil && slices.Contains([]dnsmessage.Type{dnsmessage.TypeA, dnsmessage.TypeAAAA, dnsmessage.TypeALL, dnsmessage.TypeHTTPS, dnsmessage.TypeSVCB}, q.asked[0].Type)
}

func (q *question) reply(code dnsmessage.RCode, answers ...dnsmessage.ResourceBody) []byte {
	reply := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: q.head.ID, Response: true, OpCode: q.head.OpCode, RecursionDesired: q.head.RecursionDesired, RecursionAvailable: true, Truncated: q.head.Truncated, RCode: code},
		Questions: q.asked,
	}
	for _, body := range answers {
		reply.Answers = append(reply.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.asked[0].Name, Class: dnsmessage.ClassINET, TTL: standInTTL}, Body: body})
	}
	packed, _ := reply.Pack()
	return packed
}

// answer decides on a message that an application sent to dst. It returns our own
// reply, or the resolver to pass the message to, or neither.
func (s *Server) answer(message []byte, dst netip.AddrPort) (reply []byte, resolver netip.AddrPort) {
	q, resolver := questionOf(message), s.resolverFor(dst)
	_, hasRule := s.rule(dest.Addr{Name: q.name})
	switch {
	case q.head.Response || !isDNS(message):
	case q.asked == nil:
		reply = q.reply(dnsmessage.RCodeFormatError)
	case q.head.OpCode != 0 && resolver != dst: // it is for that server alone
		reply = q.reply(dnsmessage.RCodeNotImplemented)
	case s.probes.seen(q.name, dst) || s.denies(q.name):
		reply = q.reply(dnsmessage.RCodeNameError)
	case q.forAddresses() && (hasRule || s.tunnelsOnlySome() || !resolver.IsValid()):
		reply = s.standInReply(&q, false)
	case !resolver.IsValid():
		reply = q.reply(dnsmessage.RCodeNotImplemented)
	default:
		s.noteExchange(&q)
		return nil, resolver
	}
	return reply, netip.AddrPort{}
}

// standInReply gives a stand-in to a query for IPv4, which serves for a host that has
// only IPv6 too. If a query for IPv4 may get a real and empty answer, set mapped.
func (s *Server) standInReply(q *question, mapped bool) []byte {
	if to, _ := dest.New(q.name, 0); to.Name == "" {
		return q.reply(dnsmessage.RCodeNameError)
	}
	switch kind := q.asked[0].Type; {
	case kind == dnsmessage.TypeA || kind == dnsmessage.TypeALL:
		return q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AResource{A: s.names.assign(q.name).As4()})
	case kind == dnsmessage.TypeAAAA && mapped:
		return q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AAAAResource{AAAA: s.names.assign(q.name).As16()})
	}
	return q.reply(dnsmessage.RCodeSuccess)
}

// vet returns what the application may have of a resolver's reply.
func (s *Server) vet(reply []byte) []byte {
	q := questionOf(reply)
	if q.asked == nil {
		return reply
	}
	s.noteExchange(&q)
	var records []dnsmessage.ResourceBody
	isAlias, anyRule := false, false
	for record, err := q.Answer(); err == nil; record, err = q.Answer() {
		if q.forAddresses() && slices.ContainsFunc(addressesIn(record.Body), s.misleads) {
			return s.standInReply(&q, true)
		}
		_, hasRule := s.rule(dest.Addr{Name: record.Header.Name.String()})
		anyRule = anyRule || hasRule
		if alias, ok := record.Body.(*dnsmessage.CNAMEResource); ok {
			_, hasRule = s.rule(dest.Addr{Name: alias.CNAME.String()}) // the target may have no record here
			isAlias, anyRule = true, anyRule || hasRule
		} else if record.Header.Type == q.asked[0].Type {
			records = append(records, record.Body)
		}
	}
	// A cache keeps each link of a chain of aliases, and so would get around any one's rule.
	if anyRule && isAlias {
		return q.reply(q.head.RCode, records...)
	}
	return reply
}

// misleads reports whether a connection to an address would fare otherwise than one to a name with no rule.
// One that is not on the Internet is reached directly with no rule too, and never by the exit.
func (s *Server) misleads(addr netip.Addr) bool {
	addr = addr.Unmap()
	action, _ := s.rule(dest.Addr{IP: addr})
	isPublic := addr.IsGlobalUnicast() && !addr.IsPrivate() && !sharedRange.Contains(addr)
	return action == rules.Block || action == rules.Direct && isPublic || StandInRange.Contains(addr)
}

var sharedRange = netip.MustParsePrefix("100.64.0.0/10") // of carriers' NATs and of overlay networks

func addressesIn(record dnsmessage.ResourceBody) (addrs []netip.Addr) {
	switch r := record.(type) {
	case *dnsmessage.AResource:
		return []netip.Addr{netip.AddrFrom4(r.A)}
	case *dnsmessage.AAAAResource:
		return []netip.Addr{netip.AddrFrom16(r.AAAA)}
	case *dnsmessage.HTTPSResource:
		return addressesIn(&r.SVCBResource)
	case *dnsmessage.SVCBResource:
		for key, size := range map[dnsmessage.SVCParamKey]int{dnsmessage.SVCParamIPv4Hint: 4, dnsmessage.SVCParamIPv6Hint: 16} {
			hints, _ := r.GetParam(key)
			for hint := range slices.Chunk(hints, size) {
				if addr, ok := netip.AddrFromSlice(hint); ok {
					addrs = append(addrs, addr)
				}
			}
		}
	}
	return addrs
}

func isLocal(name string) bool {
	return slices.ContainsFunc(localDomains, func(domain string) bool { return strings.HasSuffix(name, domain) })
}
