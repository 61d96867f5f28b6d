package rules

import (
	"context"
	"errors"
	"net"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// A Dial is that of a net.Resolver.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

var errSearched = errors.New("under that search domain, the name may not go direct")

// Resolver is for front.Direct. A resolver also tries a name under the machine's search
// domains. If the name is direct only for want of a rule, this one leaves out the
// spellings that a rule tunnels or blocks.
func (s *Set) Resolver(dial Dial) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := dial(ctx, network, address)
		if _, hasRule := s.Find(dest.Addr{Name: front.LookedUp(ctx)}); err != nil || hasRule {
			return c, err
		}
		if packets, ok := c.(packetConn); ok {
			return datagramQueries{packets, s}, nil
		}
		return streamQueries{c, s}, nil
	}}
}

// beginsTunnelled reports whether a name reads as a domain after one that a rule tunnels.
// Both that domain and the rule's have two labels or more, unlike in example.com.au and cdn.hk.shop.net.
func (s *Set) beginsTunnelled(name string) bool {
	name = canonical(name)
	for i, c := range name {
		if c == '.' && strings.Contains(name[i+1:], ".") {
			if action, domain, _ := s.findName(name[:i]); action == Tunnel && strings.Contains(domain, ".") {
				return true
			}
		}
	}
	return false
}

// A net.Resolver knows UDP by this.
type packetConn interface {
	net.Conn
	net.PacketConn
}

type datagramQueries struct {
	packetConn
	rules *Set
}

type streamQueries struct {
	net.Conn
	rules *Set
}

func (c datagramQueries) Write(p []byte) (int, error) { return c.rules.ask(c.packetConn, p, p) }

func (c streamQueries) Write(p []byte) (int, error) { return c.rules.ask(c.Conn, p, p[2:]) } // after its length

func (s *Set) ask(c net.Conn, framed, query []byte) (int, error) {
	var m dnsmessage.Message
	if err := m.Unpack(query); err != nil {
		return 0, err
	}
	for _, q := range m.Questions {
		if s.Match(dest.Addr{Name: q.Name.String()}) != Direct {
			return 0, errSearched
		}
	}
	return c.Write(framed)
}
