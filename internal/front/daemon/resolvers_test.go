package daemon

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.zx2c4.com/wireguard/tun/netstack"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/routes"
)

func TestAResolverThatIsSilentOrRefusesYieldsToTheNext(t *testing.T) {
	var servers []*net.UDPConn
	scopes := routes.Scopes{}
	for range 2 {
		server := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer server.Close()
		servers, scopes[""] = append(servers, server), append(scopes[""], server.LocalAddr().(*net.UDPAddr).AddrPort())
	}
	r := resolvers{readScopes: func() routes.Scopes { return scopes }, isOwn: routes.IsOwn}
	const silence = dnsmessage.RCode(15)
	for i, step := range []struct {
		asked int
		reply dnsmessage.RCode
	}{{0, dnsmessage.RCodeNameError}, {0, silence}, {1, dnsmessage.RCodeSuccess}, {1, dnsmessage.RCodeRefused}, {0, dnsmessage.RCodeServerFailure}, {1, silence}} {
		c := testkit.Must(r.dial(t.Context(), "udp", "127.0.0.53:53"))
		if _, isUDP := c.(net.PacketConn); !isUDP || c.RemoteAddr().String() != scopes[""][step.asked].String() {
			t.Fatalf("query %d went to %v", i, c.RemoteAddr())
		}
		if step.reply == silence {
			_ = c.SetDeadline(time.Now().Add(20 * time.Millisecond))
		} else {
			reply := dnsmessage.Message{Header: dnsmessage.Header{Response: true, RCode: step.reply}}
			testkit.Must(servers[step.asked].WriteTo(testkit.Must(reply.Pack()), c.LocalAddr()))
		}
		_, _ = c.Read(make([]byte, 512))
		c.Close()
	}
}

// deviceInMemory returns a running server, and a socket by which a guest reaches a resolver through it.
func deviceInMemory(t *testing.T, resolver netip.AddrPort) (*device.Server, net.Conn) {
	dev, apps, err := netstack.CreateNetTUN([]netip.Addr{netip.MustParseAddr("10.0.0.2")}, nil, 1500)
	testkit.Check(t, err)
	server := &device.Server{MTU: 1500, Network: &ft.Network{}}
	var served sync.WaitGroup
	served.Go(func() { _ = server.Serve(t.Context(), keptOpen{dev}) })
	t.Cleanup(served.Wait)
	c := testkit.Must(apps.DialUDPAddrPort(netip.AddrPort{}, resolver))
	t.Cleanup(func() { c.Close() })
	return server, c
}

func TestAForwarderInAGuestIsAskedOnlyWhatItKnowsItself(t *testing.T) {
	router := netip.MustParseAddrPort("192.168.1.1:53")
	server, upstream := deviceInMemory(t, router)
	forwarder := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ft.ServeUDP(t, func(query []byte) []byte {
		var m dnsmessage.Message
		if m.Unpack(query) == nil && m.Questions[0].Name.String() == "printer.lan." {
			m.Response, m.RecursionAvailable = true, true
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}, Body: &dnsmessage.AResource{A: [4]byte{192, 168, 1, 9}}}}
			return testkit.Must(m.Pack())
		}
		reply := make([]byte, 512)
		_, _ = upstream.Write(query)
		n, _ := upstream.Read(reply)
		return reply[:n]
	}))
	r := resolvers{server: server, isOwn: func(netip.Addr) bool { return false }, isGuest: netip.Addr.IsLoopback}
	for name, want := range map[string]netip.AddrPort{"bank.test.": router, "printer.lan.": forwarder} {
		asked := make(chan netip.AddrPort, 100)
		direct := front.Direct{Resolver: &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			asked <- r.outside(ctx, forwarder)
			return nil, net.ErrClosed
		}}}
		_, _ = direct.Dial(t.Context(), dest.Addr{Name: name, Port: 80})
		if got := testkit.Receive(t, asked); got != want {
			t.Errorf("%s is asked at %v, want %v", name, got, want)
		}
	}
}
