package device

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.zx2c4.com/wireguard/tun"
	"golang.zx2c4.com/wireguard/tun/netstack"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/names"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// host is a second network stack that plays the applications, with a router
// for its resolver, joined to a Server by a TUN device in memory.
type host struct {
	*netstack.Net
	tunnel, direct *ft.Network
	server         *Server
}

const dnsPort = dnsstub.Port

var router, openResolver = netip.MustParseAddrPort("192.168.1.1:53"), netip.MustParseAddrPort("9.9.9.9:53")

func start(t *testing.T, dns netip.AddrPort, ruleText string, options ...func(*Server)) host {
	return startBehind(t, func(dev tun.Device, _ *Server) tun.Device { return dev }, dns, ruleText, options...)
}

// startBehind is start with something on the way to the applications.
func startBehind(t *testing.T, way func(tun.Device, *Server) tun.Device, dns netip.AddrPort, ruleText string, options ...func(*Server)) host {
	addrs := []netip.Addr{netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("fd00::2")}
	dev, apps, err := netstack.CreateNetTUN(addrs, []netip.Addr{netip.MustParseAddr("192.168.1.1")}, 1500)
	testkit.Check(t, err)
	s := &Server{MTU: 1500, Names: &names.Resolver{DNS: dns, Rules: &rules.Set{}}}
	s.Names.System = func(context.Context, string) ([]netip.Addr, error) { return addrs[:1], nil } // every direct name exists
	h := host{apps, &ft.Network{}, &ft.Network{}, s}
	testkit.Check(t, s.Names.Rules.Read(strings.NewReader(ruleText)))
	s.Tunnel = h.tunnel
	s.Network = &rules.Router{Rules: s.Names.Rules, Tunnel: h.tunnel, Direct: h.direct}
	for _, option := range options {
		option(s)
	}
	var served sync.WaitGroup
	served.Go(func() {
		if err := s.Serve(t.Context(), keepOpen{way(dev, s)}); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(served.Wait)
	return h
}

// keepOpen spares the memory device a Close, which races with its own timers.
type keepOpen struct{ tun.Device }

func (keepOpen) Close() error { return nil }

func (h host) dial(t *testing.T, network, name string, port uint16) net.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), ft.Timeout)
	defer cancel()
	c, err := h.DialContext(ctx, network, net.JoinHostPort(name, fmt.Sprint(port)))
	testkit.Check(t, err)
	t.Cleanup(func() { c.Close() })
	testkit.Check(t, c.SetDeadline(time.Now().Add(ft.Timeout)))
	return c
}

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestStreamsAndDatagramsReachAddressesAndNames(t *testing.T) {
	h := start(t, netip.AddrPort{}, "")
	for _, name := range []string{"192.0.2.1", "2001:db8::1", "origin.test"} {
		tcpPort, udpPort := ft.Serve(t, ft.Echo), ft.ServeUDP(t, ft.EchoUDP)
		c, want := h.dial(t, "tcp", name, tcpPort), noise(1<<20)
		go func() { _, _ = c.Write(want); _ = c.(interface{ CloseWrite() error }).CloseWrite() }()
		if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s: echoed %d bytes, %v", name, len(got), err)
		}
		u := h.dial(t, "udp", name, udpPort)
		for _, size := range []int{1, 1200, 4000} {
			ft.Send(t, u, string(want[:size]))
			ft.Expect(t, u, string(want[:size]))
		}
		if a, b := h.tunnel.Asked(tcpPort), h.tunnel.Asked(udpPort); a.Host() != name || b.Host() != name {
			t.Errorf("%s became %v and %v", name, a, b)
		}
	}
}

func TestCutStreamEndsInAResetAfterItsLastByte(t *testing.T) {
	want := noise(1 << 20)
	c := start(t, netip.AddrPort{}, "").dial(t, "tcp", "192.0.2.1", ft.Serve(t, func(ctx context.Context, c *front.Conn) {
		_, _ = c.Write(want)
		c.Drain(ctx)
	}))
	// Unlike Linux, the test's stack drops unread bytes on a reset, so this
	// checks the kind of ending; the test of package routes counts the bytes.
	got, err := io.ReadAll(c)
	if !bytes.HasPrefix(want, got) || err == nil || !strings.Contains(err.Error(), "reset") {
		t.Fatalf("read %d bytes, then %v", len(got), err)
	}
}

func TestCancelledDownloadStops(t *testing.T) {
	stopped := make(chan bool, 1)
	c := start(t, netip.AddrPort{}, "").dial(t, "tcp", "192.0.2.1", ft.Serve(t, func(_ context.Context, c *front.Conn) {
		_, err := io.Copy(c, rand.NewChaCha8([32]byte{}))
		stopped <- err != nil
	}))
	ft.Expect(t, c, string(noise(1000)))
	c.Close()
	testkit.Receive(t, stopped)
}

func TestLocalResolverIsReplaced(t *testing.T) {
	replacement := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.53"), ft.ServeUDP(t, ft.EchoUDP))
	h := start(t, replacement, "")
	u := h.dial(t, "udp", "192.168.1.1", dnsPort)
	ft.Send(t, u, string(query(t, "origin.test.", dnsmessage.TypeMX)))
	ft.Expect(t, u, string(query(t, "origin.test.", dnsmessage.TypeMX)))
	if got := h.tunnel.Asked(replacement.Port()); got != dest.FromAddrPort(replacement) {
		t.Fatalf("the query went to %v", got)
	}
}

func TestBlockedAndUnknownDestinationsAreRefused(t *testing.T) {
	h := start(t, netip.AddrPort{}, "block ads.test\nblock 192.0.2.0/24")
	port := ft.Serve(t, ft.Echo)
	var dnsErr *net.DNSError
	if _, err := h.LookupHost("x.ads.test"); !errors.As(err, &dnsErr) || !dnsErr.IsNotFound {
		t.Errorf("looking up a blocked name: %v", err)
	}
	for _, ip := range []string{"192.0.2.1", "198.19.0.1", "240.0.0.1"} {
		if _, err := h.Dial("tcp", fmt.Sprint(ip, ":", port)); err == nil || !strings.Contains(err.Error(), "refused") {
			t.Errorf("%s: %v", ip, err)
		}
	}
}

func TestQueriesOverTCP(t *testing.T) {
	h := start(t, netip.AddrPort{}, "")
	c := h.dial(t, "tcp", "192.168.1.1", dnsPort)
	q := query(t, "origin.test.", dnsmessage.TypeA)
	want := h.server.Names.Answer(q, router, false).Reply
	ft.Send(t, c, string(dnsstub.Frame(q)))
	ft.Expect(t, c, string(dnsstub.Frame(want)))
}

func query(t testing.TB, name string, kind dnsmessage.Type) []byte {
	m := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(name), Type: kind, Class: dnsmessage.ClassINET}}}
	b, err := m.Pack()
	testkit.Check(t, err)
	return b
}
