package names

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// A machine has its forwarders at 127.0.0.1, its guests' at 127.0.0.2, and real servers at 127.0.0.3.
type machine struct{ upstreams, providers []netip.AddrPort }

func (*machine) Exempt(string, string, syscall.RawConn) error { return nil }
func (*machine) IsOwn(addr netip.Addr) bool                   { return addr.String() == own }
func (*machine) IsGuest(addr netip.Addr) bool                 { return addr.String() == guest }
func (*machine) IsOfTheNetwork(addr netip.Addr) bool          { return addr.String() == "2001:db8::1" }
func (m *machine) Upstreams(string) []netip.AddrPort          { return m.upstreams }
func (m *machine) Providers() []netip.AddrPort                { return m.providers }
func (*machine) Meant(seen netip.AddrPort) netip.AddrPort     { return seen }

func (*machine) Sender(_ string, src, _ netip.AddrPort) netip.Addr { return src.Addr() }

const own, guest, outside = "127.0.0.1", "127.0.0.2", "127.0.0.3"

// serve answers each query by itself, and not at all if answer returns nil.
func serve(t *testing.T, host string, answer func(query []byte) []byte) netip.AddrPort {
	c, err := net.ListenPacket("udp", host+":0")
	if err != nil {
		t.Skip(err) // macOS has only one loopback address
	}
	t.Cleanup(func() { c.Close() })
	go func() {
		for {
			query := make([]byte, 512)
			n, from, err := c.ReadFrom(query)
			if err != nil {
				return
			}
			if !IsDNS(query[:n]) { // meant for this port's last owner
				continue
			}
			go func() {
				if reply := answer(query[:n]); reply != nil {
					_, _ = c.WriteTo(reply, from)
				}
			}()
		}
	}()
	return c.LocalAddr().(*net.UDPAddr).AddrPort()
}

// at answers with 192.0.2.LAST.
func at(last byte) func([]byte) []byte {
	return func(query []byte) []byte {
		q := questionOf(query)
		if !q.forIPv4() {
			return q.reply(dnsmessage.RCodeSuccess)
		}
		return q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AResource{A: [4]byte{192, 0, 2, last}})
	}
}

func failing(code dnsmessage.RCode) func([]byte) []byte {
	return func(query []byte) []byte { return new(questionOf(query)).reply(code) }
}

func silent([]byte) []byte { return nil }

// A captured is a resolver whose machine's own queries all come to it.
type captured struct {
	Resolver
	t       *testing.T
	servers atomic.Value // of []netip.AddrPort
	timeout time.Duration
}

func capture(t *testing.T, timeout time.Duration) *captured {
	c := &captured{t: t, timeout: timeout}
	c.Rules, c.Bypass = &rules.Set{Default: rules.Direct}, &machine{}
	c.Settings = func() dnsstub.Settings {
		servers, _ := c.servers.Load().([]netip.AddrPort)
		return dnsstub.Settings{Servers: servers, Search: []string{"corp.test"}, Dots: 1, Timeout: timeout}
	}
	return c
}

func (c *captured) use(servers ...netip.AddrPort) { c.servers.Store(servers) }

// forward is a forwarder's query to its upstream, which the device takes.
func (c *captured) forward(upstream netip.AddrPort, query []byte) []byte {
	return replyTo(c.t, &c.Resolver, query, upstream, true)
}

func (c *captured) expect(name, want string) {
	c.t.Helper()
	if addrs, err := c.LookUpDirect(c.t.Context(), name); fmt.Sprint(addrs) != want {
		c.t.Errorf("%s is at %v, %v; want %s", name, addrs, err, want)
	}
}

func TestAForwardersUpstreamIsFoundByAProbeAlone(t *testing.T) {
	c := capture(t, testkit.Patience)
	local, public := serve(t, outside, at(1)), serve(t, outside, at(2))
	stranger := serve(t, outside, func([]byte) []byte { t.Error("a stranger was asked"); return nil })
	c.use(serve(t, own, func(q []byte) []byte {
		c.forward(stranger, query(t, "bank.test", dnsmessage.TypeA))
		switch name := questionOf(q).name; {
		case strings.HasSuffix(name, "home.test"):
			return at(3)(q)
		case strings.HasSuffix(name, ".lan"):
			return c.forward(local, q)
		}
		return c.forward(public, q)
	}))
	for name, want := range map[string]string{"printer.lan": "[192.0.2.1]", strings.Repeat("a.", 120) + "lan": "[192.0.2.1]", "bank.test": "[192.0.2.2]", "nas.home.test": "[192.0.2.3]"} {
		c.expect(name, want)
	}
	conn := testkit.Must(c.DialServer(t.Context(), "udp", c.settings().Servers[0].String()))
	if conn.Close(); conn.RemoteAddr().String() != public.String() {
		t.Errorf("the client's own query goes to %v", conn.RemoteAddr())
	}
}

func TestTheClientsOwnLookUpsDoNotWaitForAForwarderThatNeedsTheTunnel(t *testing.T) {
	silent := func([]byte) []byte { return nil }
	stub, encrypting, provider := serve(t, own, silent), serve(t, own, silent), serve(t, outside, silent)
	r := &Resolver{
		Bypass:   &machine{upstreams: []netip.AddrPort{encrypting}, providers: []netip.AddrPort{provider}},
		Settings: func() dnsstub.Settings { return dnsstub.Settings{Servers: []netip.AddrPort{stub}} },
	}
	if servers := r.Servers(); !slices.Equal(servers, []netip.AddrPort{provider, encrypting}) {
		t.Errorf("a fetch asks %v", servers)
	}
	conn := testkit.Must(r.DialServer(t.Context(), "udp", stub.String()))
	if conn.Close(); conn.RemoteAddr().String() != provider.String() {
		t.Errorf("the query for a NAT64 prefix goes to %v", conn.RemoteAddr())
	}
}

// likeDnsmasq turns to the next upstream when one fails, or when it is sent a copy of a query.
func (c *captured) likeDnsmasq(upstreams ...netip.AddrPort) (turns *atomic.Int32) {
	var seen sync.Map
	turns = new(atomic.Int32)
	c.use(serve(c.t, own, func(query []byte) []byte {
		if _, isCopy := seen.LoadOrStore(string(query), true); !isCopy {
			if reply := c.forward(upstreams[0], query); reply == nil || questionOf(reply).head.RCode == dnsmessage.RCodeNameError {
				return reply
			}
		}
		turns.Add(1)
		return c.forward(upstreams[1], query)
	}))
	return turns
}

func TestAForwardersDeadUpstreamYieldsToItsNext(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, dead := range []func([]byte) []byte{silent, failing(dnsmessage.RCodeRefused), failing(dnsmessage.RCodeServerFailure)} {
		c, isBack := capture(t, 2*time.Second), new(atomic.Bool)
		first := serve(t, outside, func(query []byte) []byte {
			if isBack.Load() {
				return at(1)(query)
			}
			return dead(query)
		})
		c.likeDnsmasq(first, serve(t, outside, at(2)))
		c.expect("bank.test", "[192.0.2.2]")
		began := time.Now()
		if c.expect("shop.test", "[192.0.2.2]"); time.Since(began) >= c.timeout {
			t.Error("the next name waited for the dead upstream too")
		}
		isBack.Store(true)
		testkit.Eventually(t, "the first upstream's return", func() bool {
			addrs, _ := c.LookUpDirect(t.Context(), "bank.test")
			return fmt.Sprint(addrs) == "[192.0.2.1]"
		})
	}
}

func TestASlowOrLostAnswerSendsNoNameToTheFallback(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, queries := capture(t, testkit.Patience), new(atomic.Int32)
	turns := c.likeDnsmasq(serve(t, outside, func(query []byte) []byte {
		if queries.Add(1) <= 2 {
			return nil
		}
		time.Sleep(2 * probeWait)
		return at(1)(query)
	}), serve(t, outside, at(2)))
	for range 2 {
		c.expect("intranet.test", "[192.0.2.1]")
	}
	if turns.Load() > 0 {
		t.Error("the forwarder was made to turn to its fallback")
	}
}

func TestAResolverThatIsSilentOrRefusesYieldsToTheNext(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, dead := range []func([]byte) []byte{silent, failing(dnsmessage.RCodeRefused)} {
		c, laterQueries := capture(t, time.Second), new(atomic.Int32)
		servers := []netip.AddrPort{serve(t, outside, func(query []byte) []byte {
			if questionOf(query).name == "later.test" {
				laterQueries.Add(1)
			}
			return dead(query)
		}), serve(t, outside, at(2))}
		c.Bypass = &machine{upstreams: servers}
		c.use(netip.AddrPortFrom(netip.MustParseAddr(own), 0)) // systemd-resolved, which is never asked itself
		c.expect("bank.test", "[192.0.2.2]")
		if c.expect("later.test", "[192.0.2.2]"); laterQueries.Load() > 0 {
			t.Error("the one that had failed was asked first again")
		}
		c.use(servers...)
		c.expect("bank.test", "[192.0.2.2]")
		c.use(serve(t, outside, failing(dnsmessage.RCodeNameError)), servers[1])
		c.expect("bank.test", "[]")
	}
}

func TestAForwarderInAGuestIsAskedOnlyWhatItKnowsItself(t *testing.T) {
	c := capture(t, testkit.Patience)
	upstream := serve(t, outside, func(query []byte) []byte {
		if questionOf(query).name == "missing.corp.test" {
			return failing(dnsmessage.RCodeNameError)(query)
		}
		return at(1)(query)
	})
	c.use(serve(t, guest, func(query []byte) []byte {
		if questionOf(query).name == "printer.corp.test" {
			return at(9)(query)
		}
		return c.forward(upstream, query)
	}))
	for name, want := range map[string]string{"bank.test": "[192.0.2.1]", "printer": "[192.0.2.9]", "wiki": "[192.0.2.1]", "missing.corp.test.": "[]"} {
		c.expect(name, want)
	}
}

func TestAGuestThatIsSlowOrLosesAQueryIsSentANewOne(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, upstream := capture(t, testkit.Patience), serve(t, outside, at(1))
	var mu sync.Mutex
	var queries, kinds []string
	c.use(serve(t, guest, func(query []byte) []byte {
		q := questionOf(query)
		kind := fmt.Sprint(q.name == "bank.test", q.forIPv4())
		mu.Lock()
		isCopy, isFirst := slices.Contains(queries, string(query)) && q.name != "bank.test", !slices.Contains(kinds, kind)
		queries, kinds = append(queries, string(query)), append(kinds, kind)
		mu.Unlock()
		if isCopy {
			t.Error("a probe came twice, which sends dnsmasq to its fallback")
		}
		if isFirst { // the name's, and the probe's
			return nil
		}
		defer time.Sleep(probeWait * 3 / 2)
		return c.forward(upstream, query)
	}))
	c.expect("bank.test", "[192.0.2.1]")
}

func TestAForwarderThatIsFullForAMomentCostsNoDirectName(t *testing.T) {
	c, upstream, hasRoom := capture(t, testkit.Patience), serve(t, outside, at(1)), new(atomic.Bool)
	c.use(serve(t, own, func(q []byte) []byte {
		if !hasRoom.Swap(true) {
			return failing(dnsmessage.RCodeRefused)(q)
		}
		return c.forward(upstream, q)
	}))
	c.expect("bank.test", "[192.0.2.1]")
}

// A waryMachine opens no socket to a stand-in, and fails the test instead.
type waryMachine struct {
	machine
	t *testing.T
}

func (m *waryMachine) Exempt(_, address string, _ syscall.RawConn) error {
	if IsStandIn(netip.MustParseAddrPort(address).Addr()) {
		m.t.Errorf("%s is dialled outside the tunnel", address)
		return syscall.EPERM
	}
	return nil
}

func TestAnUpstreamThatIsAStandInIsNotAskedOutside(t *testing.T) {
	c := capture(t, testkit.Patience)
	c.Bypass = &waryMachine{t: t}
	upstream := netip.AddrPortFrom(c.standIns.assign("dns.test"), dnsstub.Port)
	c.use(serve(t, own, func(q []byte) []byte { return c.forward(upstream, q) }))
	c.expect("bank.test", "[]")
}

func TestARecursiveResolverIsToldOfARootServer(t *testing.T) {
	testkit.KnownIssue(t, `^the answer is RCodeNotImplemented, with \[\]$`, "with --tun, a resolver that starts from the root servers finds no name")
	var m dnsmessage.Message
	priming := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("."), Type: dnsmessage.TypeNS, Class: dnsmessage.ClassINET}}}
	testkit.Check(t, m.Unpack(replyTo(t, new(Resolver), testkit.Must(priming.Pack()), router, false)))
	if m.RCode != dnsmessage.RCodeSuccess || len(m.Answers) != 1 || m.Answers[0].Header.Type != dnsmessage.TypeNS {
		t.Errorf("the answer is %v, with %v", m.RCode, m.Answers)
	}
}

func TestADirectNameIsFoundThoughTheUpstreamIsKnownByName(t *testing.T) {
	testkit.KnownIssue(t, `^bank\.test is at \[\], .*stand-in`, "with --tun, direct names are not found if the machine's resolver knows its upstream only by name")
	c, upstream := capture(t, testkit.Patience), serve(t, own, at(1))
	c.Bypass = &waryMachine{t: t}
	byName := netip.AddrPortFrom(c.standIns.assign("localhost"), upstream.Port())
	c.use(serve(t, own, func(q []byte) []byte { return c.forward(byName, q) }))
	c.expect("bank.test", "[192.0.2.1]")
}
