package device

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/rules"
)

var realAddrs = map[string]string{"abroad.test": "203.0.113.1", "bank.test": "203.0.113.2", "poser.test": "240.0.0.1"} // any other is at 192.0.2.1

func resolve(message []byte) []byte {
	q, addr := questionOf(message), "192.0.2.1"
	if known, ok := realAddrs[q.name]; ok {
		addr = known
	}
	return q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AResource{A: netip.MustParseAddr(addr).As4()})
}

func resolveOverTCP(_ context.Context, c *front.Conn) {
	for {
		query, err := readMessage(c, maxQuery)
		if err != nil {
			return
		}
		_, _ = c.Write(frame(resolve(query[2:])))
	}
}

// meaning returns the name that a reply's stand-in has, its real address, or "none".
func (h host) meaning(t *testing.T, reply []byte) string {
	var m dnsmessage.Message
	testkit.Check(t, m.Unpack(reply))
	if len(m.Answers) == 0 {
		return "none"
	}
	to, _ := h.server.destination(netip.AddrPortFrom(addressesIn(m.Answers[0].Body)[0], 80))
	return to.Host()
}

func TestARealAddressIsGivenOnlyIfTheRulesTreatItAsItsName(t *testing.T) {
	const ruleText = "direct 192.0.2.0/24\ntunnel secret.test\ndirect bank.test\nblock ads.test\ntunnel office.lan"
	for _, byDefault := range []rules.Action{rules.Tunnel, rules.Direct} {
		for network, port := range map[string]uint16{"udp": ft.ServeUDP(t, resolve), "tcp": ft.Serve(t, resolveOverTCP)} {
			// The resolver is in the direct range too.
			h := start(t, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.53"), port), ruleText, func(s *Server) { s.Rules.Default = byDefault })
			c := h.dial(t, network, "192.168.1.1", dnsPort)
			for name, want := range map[string]string{
				"secret.test": "secret.test", "bank.test": "bank.test", "ads.test": "none", "office.lan": "office.lan", "other.lan": "none",
				"other.test": "other.test", "poser.test": "poser.test",
				"abroad.test": map[rules.Action]string{rules.Tunnel: "203.0.113.1", rules.Direct: "abroad.test"}[byDefault],
			} {
				q, reply := query(t, name+".", dnsmessage.TypeA), make([]byte, 512)
				if network == "tcp" {
					testkit.Must(c.Write(frame(q)))
					reply = testkit.Must(readMessage(c, maxQuery))[2:]
				} else {
					testkit.Must(c.Write(q))
					reply = reply[:testkit.Must(c.Read(reply))]
				}
				if got := h.meaning(t, reply); got != want {
					t.Errorf("default %d, over %s: %s leads to %s, want %s", byDefault, network, name, got, want)
				}
			}
			if asked := h.direct.Asked(port); asked.Port != 0 {
				t.Errorf("%v was asked outside the tunnel", asked)
			}
		}
	}
}

func TestHintsAndSecondQuestionsDoNotSlipPast(t *testing.T) {
	s := &Server{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Add(rules.Direct, "192.0.2.0/24"))
	q, record := questionOf(query(t, "site.test.", dnsmessage.TypeHTTPS)), new(dnsmessage.HTTPSResource)
	record.Target = dnsmessage.MustNewName(".")
	record.SetParam(dnsmessage.SVCParamIPv4Hint, []byte{203, 0, 113, 1, 192, 0, 2, 1})
	var vetted dnsmessage.Message
	if testkit.Check(t, vetted.Unpack(s.vet(q.reply(dnsmessage.RCodeSuccess, record)))); len(vetted.Answers) != 0 {
		t.Errorf("a hint in a direct range was passed on: %v", vetted.Answers)
	}
	two := testkit.Must((&dnsmessage.Message{Questions: append(q.asked, q.asked...)}).Pack())
	if _, resolver := s.answer(two, openResolver); resolver.IsValid() {
		t.Error("two questions were passed on")
	}
}

func TestANameWithARuleIsNobodysAlias(t *testing.T) {
	s := &Server{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Add(rules.Tunnel, "secret.test"))
	for name, records := range map[string]int{"secret.test.": 1, "other.test.": 2} {
		q := questionOf(query(t, name, dnsmessage.TypeTXT))
		var vetted dnsmessage.Message
		testkit.Check(t, vetted.Unpack(s.vet(q.reply(dnsmessage.RCodeSuccess,
			&dnsmessage.CNAMEResource{CNAME: dnsmessage.MustNewName("cdn.test.")}, &dnsmessage.TXTResource{TXT: []string{"text"}}))))
		if len(vetted.Answers) != records || vetted.Answers[records-1].Header.Type != dnsmessage.TypeTXT {
			t.Errorf("%s: %v", name, vetted.Answers)
		}
	}
}

func TestAnAliasPutsNoNameWithARuleInACache(t *testing.T) {
	s := &Server{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Add(rules.Block, "ads.test"))
	var m dnsmessage.Message
	testkit.Check(t, m.Unpack(query(t, "news.test.", dnsmessage.TypeA)))
	alias, target := m.Questions[0].Name, dnsmessage.MustNewName("x.ADS.test.")
	m.Answers = []dnsmessage.Resource{
		{Header: dnsmessage.ResourceHeader{Name: alias}, Body: &dnsmessage.CNAMEResource{CNAME: target}},
		{Header: dnsmessage.ResourceHeader{Name: target}, Body: &dnsmessage.AResource{A: [4]byte{192, 0, 2, 1}}},
	}
	testkit.Check(t, m.Unpack(s.vet(testkit.Must(m.Pack()))))
	if len(m.Answers) != 1 || m.Answers[0].Header.Name != alias || m.Answers[0].Header.Type != dnsmessage.TypeA {
		t.Error(m.Answers)
	}
}

func TestAnAnswerThatIsOnlyAnAliasNamesNoTargetWithARule(t *testing.T) {
	s := &Server{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Add(rules.Direct, "cdn.test"))
	for target, records := range map[string]int{"edge.CDN.test.": 0, "edge.other.test.": 1} {
		for _, kind := range []dnsmessage.Type{dnsmessage.TypeAAAA, dnsmessage.TypeHTTPS, dnsmessage.TypeCNAME} {
			q := questionOf(query(t, "secret.test.", kind))
			var vetted dnsmessage.Message
			testkit.Check(t, vetted.Unpack(s.vet(q.reply(dnsmessage.RCodeSuccess, &dnsmessage.CNAMEResource{CNAME: dnsmessage.MustNewName(target)}))))
			if len(vetted.Answers) != records {
				t.Errorf("%v, with an alias of %s: %v", kind, target, vetted.Answers)
			}
		}
	}
}

// endings is a network that tells how each of its streams was let go.
type endings struct {
	front.Network
	how chan string
}

func (n endings) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	far, err := n.Network.Dial(ctx, to)
	return ending{far, n.how}, err
}

type ending struct {
	front.Stream
	how chan string
}

func (e ending) Close() error { e.how <- "closed"; return e.Stream.Close() }
func (e ending) Abort() error { e.how <- "aborted"; return e.Stream.Abort() }

func TestAWholeLookUpOverTCPIsNotAborted(t *testing.T) {
	how := make(chan string, 2)
	port := ft.Serve(t, func(ctx context.Context, c *front.Conn) {
		resolveOverTCP(ctx, c)
		_ = c.CloseWrite()
		c.Drain(ctx)
	})
	h := start(t, netip.AddrPortFrom(chosenResolver.Addr(), port), "", func(s *Server) { s.Tunnel = endings{s.Tunnel, how} })
	c := h.dial(t, "tcp", "192.168.1.1", dnsPort)
	testkit.Must(c.Write(frame(query(t, "site.test.", dnsmessage.TypeA))))
	testkit.Must(readMessage(c, maxQuery))
	testkit.Check(t, c.Close())
	if got := testkit.Receive(t, how); got != "closed" {
		t.Errorf("its stream was %s", got)
	}
}

type fakeHost struct{ searchesFirst bool }

func (h fakeHost) SearchesFirst(string) bool         { return h.searchesFirst }
func (fakeHost) IsSearchDomain(domain string) bool   { return domain == "isp.test" }
func (fakeHost) IsOfTheNetwork(addr netip.Addr) bool { return addr.String() == "2001:db8::1" }

func TestASearchListRevivesNoName(t *testing.T) {
	s := &Server{Rules: &rules.Set{}, Host: fakeHost{searchesFirst: true}}
	testkit.Check(t, s.Rules.Read(strings.NewReader("block ads.test\ntunnel secret.test")))
	for _, c := range []struct {
		name   string
		denied bool
	}{
		{"ads.test.isp.test", true}, {"printer.lan.isp.test", true}, {"secret.test.isp.test", true},
		{"wiki.isp.test", false}, {"www.lan.test", false}, {"ads.test.guest.test", false},
		{"ads.test", true}, {"ads.test.guest.test", true}, {"ads.test.au", false},
	} {
		if s.denies(c.name) != c.denied {
			t.Errorf("%s is denied: %v", c.name, !c.denied)
		}
	}
}

func TestARealNameUnderTheSearchDomainExists(t *testing.T) {
	for _, searchesFirst := range []bool{false, true} {
		s := &Server{Rules: &rules.Set{}, Host: fakeHost{searchesFirst}}
		testkit.Check(t, s.Rules.Read(strings.NewReader("direct cn\ndirect isp.test\ndirect nas.lan.isp.test\nblock ads.test")))
		for _, c := range []struct {
			name   string
			denied bool
		}{
			{"mail.cn.isp.test", searchesFirst}, {"printer.lan.isp.test", searchesFirst}, {"ads.test.isp.test", true},
			{"printer.lan", true}, {"printer.lan.isp.test", true}, {"nas.lan", true}, {"nas.lan.isp.test", false},
		} {
			if s.denies(c.name) != c.denied {
				t.Errorf("the list is searched first: %v; %s is denied: %v", searchesFirst, c.name, !c.denied)
			}
		}
	}
}

func TestADirectRangeLeavesALocalHostItsAddress(t *testing.T) {
	s := &Server{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Read(strings.NewReader("direct 0.0.0.0/0\ndirect ::/0\nblock 10.0.0.0/8")))
	for addr, hidden := range map[string]bool{"192.168.1.5": false, "127.0.0.1": false, "100.64.0.1": false, "fd00::1": false, "10.0.0.1": true, "192.0.2.1": true} {
		if s.misleads(netip.MustParseAddr(addr)) != hidden {
			t.Errorf("%s is hidden: %v", addr, !hidden)
		}
	}
}

func TestTheNetworksResolverIsNotAskedOverTLS(t *testing.T) {
	s := &Server{Host: fakeHost{}}
	for dst, want := range map[string]bool{"[2001:db8::1]:853": false, "10.1.1.1:853": false, "9.9.9.9:853": true, "192.0.2.1:853": true, "[2001:db8::1]:443": true} {
		if _, ok := s.destination(netip.MustParseAddrPort(dst)); ok != want {
			t.Errorf("%s is reached: %v", dst, ok)
		}
	}
}

// recorder is a network that notes where things were sent, and can answer as anybody.
type recorder struct {
	sent    chan dest.Addr
	receive chan front.Receiver
}

func record(s *Server) recorder {
	r := recorder{make(chan dest.Addr, 10), make(chan front.Receiver, 10)}
	s.Network, s.Tunnel = r, r
	return r
}

func (r recorder) Dial(_ context.Context, to dest.Addr) (front.Stream, error) {
	r.sent <- to
	return nil, net.ErrClosed
}

func (r recorder) Associate(_ context.Context, receive front.Receiver) (front.Association, error) {
	r.receive <- receive
	return r, nil
}

func (r recorder) Send(to dest.Addr, _ []byte) { r.sent <- to }
func (r recorder) Close() error                { return nil }

var chosenResolver = netip.MustParseAddrPort("192.0.2.53:53")

func TestOnlyTheResolverAnswersALookUp(t *testing.T) {
	var r recorder
	h := start(t, chosenResolver, "", func(s *Server) { r = record(s) })
	u, q := h.dial(t, "udp", "192.168.1.1", dnsPort), query(t, "bank.test.", dnsmessage.TypeA)
	testkit.Must(u.Write(q))
	receive := testkit.Receive(t, r.receive)
	receive(testkit.Must(dest.Parse("192.0.2.66:53")), []byte("a stranger's"))
	receive(testkit.Must(dest.Parse("192.0.2.53:54")), []byte("another port's"))
	receive(dest.FromAddrPort(chosenResolver), resolve(q))
	ft.Expect(t, u, string(resolve(q)))
}

func TestWhatIsNoLookUpKeepsItsDestination(t *testing.T) {
	var r recorder
	h := start(t, chosenResolver, "", func(s *Server) { r = record(s) })
	for network, hello := range map[string]string{"tcp": "SSH-2.0-test\r\n", "udp": "\x01\x00\x00\x00" + strings.Repeat("\xff", 144)} {
		ft.Send(t, h.dial(t, network, "203.0.113.1", dnsPort), hello)
		if to := testkit.Receive(t, r.sent); to.String() != "203.0.113.1:53" {
			t.Errorf("%s went to %v", network, to)
		}
	}
	miscounted := query(t, "secret.test.", dnsmessage.TypeA)
	miscounted[5]++
	if h.server.serveUDP(t.Context(), netip.MustParseAddrPort("10.0.0.2:1"), router, miscounted) {
		t.Error("a query with a wrong count was not refused")
	}
}

func TestAForwardersUpstreamIsFoundByAProbeAlone(t *testing.T) {
	h := start(t, netip.AddrPort{}, "")
	upstream, stranger := h.dial(t, "udp", "192.168.1.1", dnsPort), h.dial(t, "udp", "203.0.113.1", dnsPort)
	other := query(t, "other.test.", dnsmessage.TypeA)
	forwarder := ft.ServeUDP(t, func(query []byte) []byte {
		reply := make([]byte, 512)
		for _, exchange := range []struct {
			net.Conn
			query []byte
		}{{stranger, other}, {upstream, query}, {stranger, other}} {
			_, _ = exchange.Write(exchange.query)
			_, _ = exchange.Read(reply)
		}
		return reply
	})
	for port, want := range map[uint16]netip.AddrPort{forwarder: router, ft.ServeUDP(t, resolve): {}} {
		if got, _ := h.server.Upstream(t.Context(), new(net.Dialer), netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", port)), ""); got != want {
			t.Errorf("found %v, want %v", got, want)
		}
	}
}

func TestAForwarderMayHaveAnUpstreamForEachDomain(t *testing.T) {
	h := start(t, netip.AddrPort{}, "")
	local, public := h.dial(t, "udp", "192.168.1.1", dnsPort), h.dial(t, "udp", "9.9.9.9", dnsPort)
	forwarder := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), ft.ServeUDP(t, func(query []byte) []byte {
		upstream, reply := public, make([]byte, 512)
		if strings.HasSuffix(questionOf(query).name, ".lan") {
			upstream = local
		}
		_, _ = upstream.Write(query)
		_, _ = upstream.Read(reply)
		return reply
	}))
	for name, want := range map[string]netip.AddrPort{"printer.lan": router, strings.Repeat("a.", 125) + "lan": router, "site.test": openResolver} {
		if got, _ := h.server.Upstream(t.Context(), new(net.Dialer), forwarder, name); got != want {
			t.Errorf("%s is asked at %v, want %v", name, got, want)
		}
	}
}

func TestTheProxyTakesAStandInForItsName(t *testing.T) {
	s := new(Server)
	r, standIn := record(s), dest.Addr{IP: s.names.assign("site.test"), Port: 80}
	_, _ = s.ByName().Dial(t.Context(), standIn)
	var source dest.Addr
	testkit.Must(s.ByName().Associate(t.Context(), func(from dest.Addr, _ []byte) { source = from })).Send(standIn, nil)
	dialled, sent := <-r.sent, <-r.sent
	if (<-r.receive)(sent, nil); dialled.Name != "site.test" || sent != dialled || source != standIn {
		t.Errorf("dialled %v, sent to %v, and heard from %v", dialled, sent, source)
	}
	if _, err := s.ByName().Dial(t.Context(), dest.Addr{IP: standIn.IP.Next(), Port: 80}); err == nil || len(r.sent) > 0 {
		t.Error("an unknown stand-in was dialled")
	}
}
