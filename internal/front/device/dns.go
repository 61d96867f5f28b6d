package device

import (
	"encoding/binary"
	"hash/fnv"
	"io"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/recent"
)

// A query to a public resolver crosses the tunnel like any other datagram. But
// most devices ask their router, which the exit cannot reach and which must not
// be asked directly. Unless Server.DNS names a replacement, those queries are
// answered here with a stand-in: a reserved address that only means "this
// name". Traffic to it is dialled by name, so the exit does the look-up, and no
// round trip is spent. A name that a rule mentions always gets a stand-in,
// since that is the only way to recognise its connections.

const (
	dnsPort    = 53
	standInTTL = 10 // seconds; short, since a stand-in is useless once we stop
	maxNames   = 4096
)

var (
	standInRange = netip.MustParsePrefix("240.0.0.0/5") // reserved, and routed nowhere
	sharedRange  = netip.MustParsePrefix("100.64.0.0/10")
)

// Resolver returns the resolver that applications last asked, if any has.
func (s *Server) Resolver() (netip.AddrPort, bool) {
	if r := s.resolver.Load(); r != nil {
		return *r, true
	}
	return netip.AddrPort{}, false
}

func isLocalResolver(a netip.AddrPort) bool {
	ip := a.Addr()
	return a.Port() == dnsPort && (ip.IsPrivate() || ip.IsLinkLocalUnicast() || sharedRange.Contains(ip))
}

// answersFor reports whether every query to dst is ours to answer.
func (s *Server) answersFor(dst netip.AddrPort) bool { return !s.DNS.IsValid() && isLocalResolver(dst) }

// destination returns where traffic for dst really goes, if anywhere.
func (s *Server) destination(dst netip.AddrPort) (dest.Addr, bool) {
	switch {
	case isLocalResolver(dst):
		return dest.FromAddrPort(s.DNS), s.DNS.IsValid()
	case standInRange.Contains(dst.Addr()):
		name, ok := s.names.lookUp(dst.Addr())
		return dest.Addr{Name: name, Port: dst.Port()}, ok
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
	switch {
	case action == rules.Tunnel && !always:
		return nil
	case action == rules.Block || to.Name == "":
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

// standIns remembers the names most recently used. An address is a hash of its
// name and not a counter, so that one which an application kept over a restart
// leads to the same name or to none, and not to some other site.
type standIns struct {
	mu    sync.Mutex
	names recent.Map[netip.Addr, string]
}

func (t *standIns) assign(name string) netip.Addr {
	t.mu.Lock()
	defer t.mu.Unlock()
	hash := fnv.New32a()
	for {
		hash.Write([]byte(name)) // again after a collision
		b := standInRange.Addr().As4()
		binary.BigEndian.PutUint32(b[:], binary.BigEndian.Uint32(b[:])|hash.Sum32()>>standInRange.Bits())
		addr := netip.AddrFrom4(b)
		if holder, taken := t.names.Get(addr); !taken || holder == name {
			t.names.Put(addr, name, maxNames)
			return addr
		}
	}
}

func (t *standIns) lookUp(addr netip.Addr) (name string, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if name, ok = t.names.Get(addr); ok {
		t.names.Put(addr, name, maxNames)
	}
	return name, ok
}
