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

// probes maps each name that is being asked to its probe.
type probes struct{ sync.Map }

type probe struct {
	found     chan netip.AddrPort
	hasFailed func(netip.AddrPort) bool
}

// A Dialer is like a net.Dialer.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// Upstream returns the resolver to which a forwarder on this machine or a guest sends its queries about a domain,
// if those come to the device. It asks for a name under it that no other program can know.
// The device answers for every resolver, so a forwarder shows its next only if one refuses. Those do for which hasFailed, if set, is true.
func (s *Server) Upstream(ctx context.Context, dialer Dialer, forwarder netip.AddrPort, domain string, hasFailed func(netip.AddrPort) bool) (netip.AddrPort, bool) {
	for len(domain) > longestProbed {
		_, domain, _ = strings.Cut(domain, ".")
	}
	name, found := strings.ToLower(rand.Text()+"."+cmp.Or(strings.TrimSuffix(domain, "."), "example.com")), make(chan netip.AddrPort, 1)
	s.probes.Store(name, probe{found, hasFailed})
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

// seen reports whether a name is a probe's. If so it notes whom it was asked of, and returns the answer.
func (p *probes) seen(name string, dst netip.AddrPort) (dnsmessage.RCode, bool) {
	entry, _ := p.Load(name)
	asked, ok := entry.(probe)
	if !ok {
		return 0, false
	}
	if asked.hasFailed != nil && asked.hasFailed(dst) {
		return dnsmessage.RCodeRefused, true
	}
	select {
	case asked.found <- dst:
	default:
	}
	return dnsmessage.RCodeNameError, true
}
