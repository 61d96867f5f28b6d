package device

import (
	"cmp"
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// probeWait is long for a program on this machine to pass a query on.
const probeWait = time.Second

// longestProbed leaves room in a name for the random label.
const longestProbed = 200

// probes maps each name that is being asked to a channel for whom it was asked of.
type probes struct{ sync.Map }

// Upstream returns the resolver to which a forwarder on this machine or a guest sends its queries about a domain,
// if those come to the device. It asks for a name under it that no other program can know.
func (s *Server) Upstream(ctx context.Context, dialer *net.Dialer, forwarder netip.AddrPort, domain string) (netip.AddrPort, bool) {
	for len(domain) > longestProbed {
		_, domain, _ = strings.Cut(domain, ".")
	}
	name, found := strings.ToLower(rand.Text()+"."+cmp.Or(strings.TrimSuffix(domain, "."), "example.com")), make(chan netip.AddrPort, 1)
	s.probes.Store(name, found)
	defer s.probes.Delete(name)
	c, err := dialer.DialContext(ctx, "udp", forwarder.String())
	if err != nil {
		return netip.AddrPort{}, false
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	query, _ := (&dnsmessage.Message{
		Header:    dnsmessage.Header{RecursionDesired: true},
		Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(name + "."), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}},
	}).Pack()
	_ = c.SetDeadline(time.Now().Add(probeWait))
	if _, err := c.Write(query); err == nil {
		_, _ = c.Read(make([]byte, 1)) // by the time of any reply, the device has seen it or will not
	}
	select {
	case upstream := <-found:
		return upstream, true
	default:
		return netip.AddrPort{}, false
	}
}

// seen reports whether a name is a probe's, and if so notes whom it was asked of.
func (p *probes) seen(name string, dst netip.AddrPort) bool {
	found, ok := p.Load(name)
	if ok {
		select {
		case found.(chan netip.AddrPort) <- dst:
		default:
		}
	}
	return ok
}
