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
	r := resolvers{server: server, isOwn: func(netip.Addr) bool { return false }, isGuest: netip.Addr.IsLoopback, meant: routes.Meant}
	for name, want := range map[string]netip.AddrPort{"bank.test.": router, "printer.lan.": forwarder} {
		asked := make(chan netip.AddrPort, 100)
		direct := front.Direct{Resolver: &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			asked <- r.outside(ctx, forwarded{forwarder, front.LookedUp(ctx)}, nil)
			return nil, net.ErrClosed
		}}}
		_, _ = direct.Dial(t.Context(), dest.Addr{Name: name, Port: 80})
		if got := testkit.Receive(t, asked); got != want {
			t.Errorf("%s is asked at %v, want %v", name, got, want)
		}
	}
}

// An upstreamMock says how a name is answered, and when. An answer of RCodeSuccess has the address 192.0.2.N for upstream N.
type upstreamMock func(name string) (dnsmessage.RCode, time.Duration)

func sound(string) (dnsmessage.RCode, time.Duration) { return dnsmessage.RCodeSuccess, 0 }

// behindForwarder returns resolvers whose forwarder goes down a list of upstreams while they refuse. A nil one has its port closed.
func behindForwarder(t *testing.T, mocks ...upstreamMock) (*resolvers, netip.AddrPort) {
	server, ask := deviceInMemory(t)
	var seen []netip.AddrPort
	meant := map[netip.AddrPort]netip.AddrPort{}
	for i, mock := range mocks {
		c := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2)}))
		t.Cleanup(func() { c.Close() })
		seen = append(seen, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 1, byte(i + 1)}), 53))
		meant[seen[i]] = c.LocalAddr().(*net.UDPAddr).AddrPort()
		if mock == nil { // connected to itself, it holds the port and takes nothing from others
			c.Close()
			own := c.LocalAddr().(*net.UDPAddr)
			c = testkit.Must(net.DialUDP("udp", own, own))
			continue
		}
		go serveMock(c, mock, [4]byte{192, 0, 2, byte(i + 1)})
	}
	forwarder := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ft.ServeUDP(t, func(query []byte) (reply []byte) {
		for _, upstream := range seen {
			reply = ask(upstream, query)
			if head, _ := new(dnsmessage.Parser).Start(reply); head.RCode != dnsmessage.RCodeRefused {
				break
			}
		}
		return reply
	}))
	return &resolvers{
		server: server, readScopes: func() routes.Scopes { return nil },
		isOwn: func(addr netip.Addr) bool { return addr == forwarder.Addr() }, isGuest: func(netip.Addr) bool { return false },
		meant: func(seen netip.AddrPort) netip.AddrPort { return meant[seen] },
	}, forwarder
}

func serveMock(c *net.UDPConn, mock upstreamMock, addr [4]byte) {
	for buf := make([]byte, 1500); ; {
		var m dnsmessage.Message
		n, from, err := c.ReadFrom(buf)
		if err != nil || m.Unpack(buf[:n]) != nil {
			return
		}
		q := m.Questions[0]
		code, after := mock(q.Name.String())
		m.Response, m.RecursionAvailable, m.RCode, m.Additionals = true, true, code, nil
		if code == dnsmessage.RCodeSuccess && q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: addr}}}
		}
		time.AfterFunc(after, func() { _, _ = c.WriteTo(testkit.Must(m.Pack()), from) })
	}
}

// answeredBy returns which upstream gave an address for one query of a direct name, or zero.
func answeredBy(t *testing.T, r *resolvers, forwarder netip.AddrPort, name string) int {
	contexts := make(chan context.Context, 100)
	direct := front.Direct{Resolver: &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		contexts <- context.WithoutCancel(ctx)
		<-t.Context().Done()
		return nil, net.ErrClosed
	}}}
	go func() { _, _ = direct.Dial(t.Context(), dest.Addr{Name: name, Port: 80}) }()
	return askOnce(testkit.Receive(t, contexts), r, forwarder, name)
}

const queryWait = 4 * time.Second

func askOnce(ctx context.Context, r *resolvers, forwarder netip.AddrPort, name string) int {
	ctx, cancel := context.WithTimeout(ctx, queryWait)
	defer cancel()
	c := testkit.Must(r.dial(ctx, "udp", forwarder.String()))
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(queryWait))
	m := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(name), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}}}
	testkit.Must(c.Write(testkit.Must(m.Pack())))
	buf := make([]byte, 512)
	if n, _ := c.Read(buf); m.Unpack(buf[:n]) != nil || len(m.Answers) == 0 {
		return 0
	}
	return int(m.Answers[0].Body.(*dnsmessage.AResource).A[3])
}

func TestAForwardersDeadUpstreamYieldsToItsNext(t *testing.T) {
	always := func(code dnsmessage.RCode, after time.Duration) upstreamMock {
		return func(string) (dnsmessage.RCode, time.Duration) { return code, after }
	}
	silent, failing := always(dnsmessage.RCodeSuccess, time.Hour), always(dnsmessage.RCodeServerFailure, 0)
	for what, c := range map[string]struct {
		upstreams []upstreamMock
		want      int
	}{
		"sound":             {[]upstreamMock{sound, sound}, 1},
		"silent":            {[]upstreamMock{silent, sound}, 2},
		"closed":            {[]upstreamMock{nil, sound}, 2},
		"two that fail":     {[]upstreamMock{failing, always(dnsmessage.RCodeRefused, 0), sound}, 3},
		"all fail":          {[]upstreamMock{failing, nil}, 0},
		"no such name":      {[]upstreamMock{always(dnsmessage.RCodeNameError, 0), sound}, 0},
		"slow, then closed": {[]upstreamMock{always(dnsmessage.RCodeSuccess, queryWait*11/20), nil}, 1},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			r, forwarder := behindForwarder(t, c.upstreams...)
			if got := answeredBy(t, r, forwarder, "bank.test."); got != c.want {
				t.Errorf("answered by upstream %d, want %d", got, c.want)
			}
		})
	}
}

func TestOneFailureSendsNoOtherQueryToTheFallback(t *testing.T) {
	var queries atomic.Int32
	r, forwarder := behindForwarder(t, func(string) (dnsmessage.RCode, time.Duration) {
		if queries.Add(1) == 1 {
			return dnsmessage.RCodeServerFailure, 0
		}
		return dnsmessage.RCodeSuccess, 0
	}, sound)
	answeredBy(t, r, forwarder, "broken.test.")
	for _, name := range []string{"intranet.test.", "broken.test."} {
		if got := answeredBy(t, r, forwarder, name); got != 1 {
			t.Errorf("%s was answered by upstream %d", name, got)
		}
	}
}

func TestTheClientsOwnLookUpIsOneFlow(t *testing.T) {
	r, forwarder := behindForwarder(t, nil, sound)
	if got := askOnce(t.Context(), r, forwarder, "ipv4only.arpa."); got != 0 {
		t.Errorf("it went on to upstream %d", got)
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
	r := resolvers{server: server, isOwn: func(netip.Addr) bool { return false }, isGuest: netip.Addr.IsLoopback, meant: routes.Meant}
	if got := r.behind(t.Context(), forwarded{forwarder, "bank.test."}); got != router {
		t.Errorf("found %v, want %v", got, router)
	}
}
