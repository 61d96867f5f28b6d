package daemon

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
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
	"larchway.example/larchway/internal/front/rules"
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

func TestASearchListMeetsTheRulesOnEverySystem(t *testing.T) {
	set := &rules.Set{Default: rules.Direct}
	testkit.Check(t, set.Add(rules.Tunnel, "corp.test"))
	server := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ft.ServeUDP(t, ft.EchoUDP))
	query := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("db.corp.test."), Type: dnsmessage.TypeA}}}
	for _, system := range []string{"linux", "darwin", "windows"} {
		t.Run(system, func(t *testing.T) {
			if system != "linux" {
				testkit.KnownIssue(t, "off Linux, with --tunnel-only, a short name can go direct under a search domain that is tunnelled or blocked")
			}
			r := directResolver(system, set)
			if r == nil {
				t.Fatal("the system's resolver is used, whose queries no rule sees")
			}
			c := testkit.Must(r.Dial(t.Context(), "udp", server.String()))
			defer c.Close()
			if _, err := c.Write(testkit.Must(query.Pack())); err == nil {
				t.Error("a tunnelled spelling was asked for")
			}
		})
	}
}

// deviceInMemory returns a running server, and a function by which a guest asks a resolver through it.
func deviceInMemory(t *testing.T) (*device.Server, func(resolver netip.AddrPort, query []byte) []byte) {
	dev, apps, err := netstack.CreateNetTUN([]netip.Addr{netip.MustParseAddr("10.0.0.2")}, nil, 1500)
	testkit.Check(t, err)
	server := &device.Server{MTU: 1500, Network: &ft.Network{}}
	var served sync.WaitGroup
	served.Go(func() { _ = server.Serve(t.Context(), keptOpen{dev}) })
	t.Cleanup(served.Wait)
	return server, func(resolver netip.AddrPort, query []byte) []byte {
		c, reply := testkit.Must(apps.DialUDPAddrPort(netip.AddrPort{}, resolver)), make([]byte, 512)
		defer c.Close()
		defer context.AfterFunc(t.Context(), func() { c.Close() })()
		_, _ = c.Write(query)
		n, _ := c.Read(reply)
		return reply[:n]
	}
}

func TestAForwarderInAGuestIsAskedOnlyWhatItKnowsItself(t *testing.T) {
	router := netip.MustParseAddrPort("192.168.1.1:53")
	server, ask := deviceInMemory(t)
	forwarder := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ft.ServeUDP(t, func(query []byte) []byte {
		var m dnsmessage.Message
		if m.Unpack(query) == nil && m.Questions[0].Name.String() == "printer.lan." {
			m.Response, m.RecursionAvailable = true, true
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}, Body: &dnsmessage.AResource{A: [4]byte{192, 168, 1, 9}}}}
			return testkit.Must(m.Pack())
		}
		return ask(router, query)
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

func TestAForwardersDeadUpstreamYieldsToItsNext(t *testing.T) {
	testkit.KnownIssue(t, "with --tun, direct names can fail while one upstream of the machine's forwarder is down")
	first, second := netip.MustParseAddrPort("192.168.1.1:53"), netip.MustParseAddrPort("192.168.1.2:53")
	server, ask := deviceInMemory(t)
	forwarder := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ft.ServeUDP(t, func(query []byte) []byte {
		reply := ask(first, query)
		if head, _ := new(dnsmessage.Parser).Start(reply); head.RCode == dnsmessage.RCodeRefused {
			return ask(second, query)
		}
		return reply
	}))
	r := resolvers{server: server, isOwn: netip.Addr.IsLoopback, isGuest: netip.Addr.IsLoopback, readScopes: func() routes.Scopes { return nil }}
	for i, want := range []netip.AddrPort{first, second, first} {
		if got := r.outside(t.Context(), forwarder); got != want {
			t.Fatalf("after %d failures %v is asked, want %v", i, got, want)
		}
		r.failed(want)
	}
}

func TestASlowGuestIsSentNoCopyOfAQuery(t *testing.T) {
	router := netip.MustParseAddrPort("192.168.1.1:53")
	server, ask := deviceInMemory(t)
	var queries sync.Map
	c := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer c.Close()
	go func() {
		for {
			query := make([]byte, 512)
			n, from, err := c.ReadFrom(query)
			if err != nil {
				return
			}
			if _, isCopy := queries.LoadOrStore(from.String()+string(query[:n]), true); isCopy {
				t.Error("a query came twice, which sends dnsmasq to its fallback")
			}
			reply := ask(router, query[:n])
			time.AfterFunc(repeatAfter*3/2, func() { _, _ = c.WriteTo(reply, from) })
		}
	}()
	r := resolvers{server: server, isOwn: func(netip.Addr) bool { return false }, isGuest: netip.Addr.IsLoopback}
	if got := r.behind(t.Context(), forwarded{c.LocalAddr().(*net.UDPAddr).AddrPort(), "bank.test."}); got != router {
		t.Errorf("found %v, want %v", got, router)
	}
}

func TestAQueryThatAGuestLosesIsRepeated(t *testing.T) {
	router := netip.MustParseAddrPort("192.168.1.1:53")
	server, ask := deviceInMemory(t)
	var queries atomic.Int32
	forwarder := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ft.ServeUDP(t, func(query []byte) []byte {
		if n := queries.Add(1); n == 1 || n == 3 { // the name's first, and the probe's
			return make([]byte, 1<<16) // too long to be sent
		}
		return ask(router, query)
	}))
	r := resolvers{server: server, isOwn: func(netip.Addr) bool { return false }, isGuest: netip.Addr.IsLoopback}
	if got := r.behind(t.Context(), forwarded{forwarder, "bank.test."}); got != router {
		t.Errorf("found %v, want %v", got, router)
	}
}
