package device

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// probeWait is long for a program on this machine to pass a query on. A probe that meets silence is sent again.
const probeWait, probeTries = 500 * time.Millisecond, 3

// longestProbed leaves room in a name for the random label.
const longestProbed = 200

// probes maps each name that is being asked to its *probe.
type probes struct{ sync.Map }

type probe struct {
	isDown func(netip.AddrPort) bool

	mu    sync.Mutex
	asked []netip.AddrPort
}

// Upstreams returns the resolvers to which a forwarder on this machine or a guest sends its queries about a domain,
// if those come to the device. It asks for a name under it that no other program can know.
// The device answers for every resolver, so the forwarder shows another only if one that isDown refuses.
func (s *Server) Upstreams(ctx context.Context, dialer *net.Dialer, forwarder netip.AddrPort, domain string, isDown func(netip.AddrPort) bool) []netip.AddrPort {
	for len(domain) > longestProbed {
		_, domain, _ = strings.Cut(domain, ".")
	}
	p := &probe{isDown: isDown}
	for range probeTries {
		name := strings.ToLower(rand.Text() + "." + cmp.Or(strings.TrimSuffix(domain, "."), "example.com"))
		s.probes.Store(name, p)
		defer s.probes.Delete(name)
		// By the time of any reply, the device has seen it or will not.
		if err := awaitReply(ctx, dialer, forwarder, name); !errors.Is(err, os.ErrDeadlineExceeded) || p.found() != nil {
			break
		}
	}
	return p.found()
}

func awaitReply(ctx context.Context, dialer *net.Dialer, forwarder netip.AddrPort, name string) error {
	c, err := dialer.DialContext(ctx, "udp", forwarder.String())
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	query, _ := (&dnsmessage.Message{
		Header:    dnsmessage.Header{RecursionDesired: true},
		Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(name + "."), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}},
	}).Pack()
	_ = c.SetDeadline(time.Now().Add(probeWait))
	if _, err = c.Write(query); err == nil {
		_, err = c.Read(make([]byte, 1))
	}
	return err
}

func (p *probe) found() []netip.AddrPort {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.asked)
}

// seen reports whether a name is a probe's. If so it notes whom it was asked of, and returns the answer.
func (p *probes) seen(name string, dst netip.AddrPort) (dnsmessage.RCode, bool) {
	entry, _ := p.Load(name)
	found, ok := entry.(*probe)
	if !ok {
		return 0, false
	}
	found.mu.Lock()
	found.asked = append(found.asked, dst)
	found.mu.Unlock()
	if found.isDown(dst) {
		return dnsmessage.RCodeRefused, true
	}
	return dnsmessage.RCodeNameError, true
}
