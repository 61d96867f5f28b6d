package names

import (
	"bytes"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

var router, openResolver = netip.MustParseAddrPort("192.168.1.1:53"), netip.MustParseAddrPort("9.9.9.9:53")

func query(t testing.TB, name string, kind dnsmessage.Type) []byte {
	b, err := dnsstub.Query(name, kind)
	testkit.Check(t, err)
	return b
}

// replyTo returns the resolver's own reply, now or later.
func replyTo(t *testing.T, r *Resolver, query []byte, dst netip.AddrPort, guest bool) []byte {
	verdict := r.Answer(query, dst, guest)
	if verdict.Later != nil {
		return verdict.Later(t.Context())
	}
	return verdict.Reply
}

// meaning returns the name of the stand-in that a query gets, its real address, or "none".
func meaning(t *testing.T, r *Resolver, name string) string {
	var m dnsmessage.Message
	testkit.Check(t, m.Unpack(replyTo(t, r, query(t, name, dnsmessage.TypeA), router, false)))
	if len(m.Answers) == 0 {
		return "none"
	}
	to, _ := r.Meaning(dest.Addr{IP: addressesIn(m.Answers[0].Body)[0]})
	return to.Host()
}

func TestOnlyANameThatMayBeACallsServerWaitsForItsRealAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exit := &internet{hosts: "*.test"}
		r := &Resolver{Rules: &rules.Set{}, Exit: exit}
		testkit.Check(t, r.Rules.Read(strings.NewReader("tunnel stun.ruled.test")))
		for _, name := range []string{"www.test", "saturn.test", "turnip.test", "stun.ruled.test"} {
			if verdict := r.Answer(query(t, name, dnsmessage.TypeA), router, false); verdict.Reply == nil {
				t.Errorf("%s waits for the exit", name)
			}
		}
		game := dest.Addr{IP: r.standIns.assign("game.test"), Port: 9000}
		testkit.Must(r.Translating(ft.NewRecorder()).Associate(t.Context(), nil)).Send(game, nil)
		time.Sleep(socketLasts)
		for _, name := range []string{"stun.test", "stun1.l.test", "eu-turn.calls.test", "game.test"} {
			if got := meaning(t, r, name); got != "192.0.2.1" {
				t.Errorf("%s is at %s", name, got)
			}
		}
		testkit.Check(t, r.Rules.Add(rules.Direct, "192.0.2.0/24"))
		if got := meaning(t, r, "stun.test"); got != "stun.test" {
			t.Errorf("a tunnelled name is at %s, which goes direct", got)
		}
		if got := meaning(t, &Resolver{Exit: exit, RealAddresses: true}, "www.test"); got != "192.0.2.1" {
			t.Errorf("with real addresses, a site is at %s", got)
		}
		if got := meaning(t, &Resolver{Exit: outage{t}}, "stun.test"); got != "stun.test" {
			t.Errorf("in an outage a server is at %s", got)
		}
	})
}

func TestAnOpenResolverIsAskedOnlyIfThatKeepsTheRules(t *testing.T) {
	r := &Resolver{Rules: &rules.Set{}}
	testkit.Check(t, r.Rules.Add(rules.Direct, "bank.test"))
	isPassed := func(r *Resolver, name string, dst netip.AddrPort) bool {
		return r.Answer(query(t, name, dnsmessage.TypeA), dst, false).PassTo == dst
	}
	if !isPassed(r, "other.test", openResolver) || isPassed(r, "www.bank.test", openResolver) {
		t.Error("only the name with a rule should be answered here")
	}
	if isPassed(&Resolver{Rules: &rules.Set{Default: rules.Direct}}, "other.test", openResolver) {
		t.Error("an open resolver was asked, though addresses go direct")
	}
	if isPassed(&Resolver{Exit: &internet{}}, "site.test", netip.MustParseAddrPort("[2620:fe::fe]:53")) {
		t.Error("a look-up waits for a resolver that the exit cannot reach")
	}
}

func TestHintsAndSecondQuestionsDoNotSlipPast(t *testing.T) {
	s := &Resolver{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Add(rules.Direct, "192.0.2.0/24"))
	q, record := questionOf(query(t, "site.test.", dnsmessage.TypeHTTPS)), new(dnsmessage.HTTPSResource)
	record.Target = dnsmessage.MustNewName(".")
	record.SetParam(dnsmessage.SVCParamIPv4Hint, []byte{203, 0, 113, 1, 192, 0, 2, 1})
	var vetted dnsmessage.Message
	if testkit.Check(t, vetted.Unpack(s.Vet(q.reply(dnsmessage.RCodeSuccess, record)))); len(vetted.Answers) != 0 {
		t.Errorf("a hint in a direct range was passed on: %v", vetted.Answers)
	}
	two := testkit.Must((&dnsmessage.Message{Questions: append(q.asked, q.asked...)}).Pack())
	if s.Answer(two, openResolver, false).PassTo.IsValid() {
		t.Error("two questions were passed on")
	}
}

func TestANameWithARuleIsNobodysAlias(t *testing.T) {
	s := &Resolver{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Add(rules.Tunnel, "secret.test"))
	for name, records := range map[string]int{"secret.test.": 1, "other.test.": 2} {
		q := questionOf(query(t, name, dnsmessage.TypeTXT))
		var vetted dnsmessage.Message
		testkit.Check(t, vetted.Unpack(s.Vet(q.reply(dnsmessage.RCodeSuccess,
			&dnsmessage.CNAMEResource{CNAME: dnsmessage.MustNewName("cdn.test.")}, &dnsmessage.TXTResource{TXT: []string{"text"}}))))
		if len(vetted.Answers) != records || vetted.Answers[records-1].Header.Type != dnsmessage.TypeTXT {
			t.Errorf("%s: %v", name, vetted.Answers)
		}
	}
}

func TestAnAliasPutsNoNameWithARuleInACache(t *testing.T) {
	s := &Resolver{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Add(rules.Block, "ads.test"))
	var m dnsmessage.Message
	testkit.Check(t, m.Unpack(query(t, "news.test.", dnsmessage.TypeA)))
	alias, target := m.Questions[0].Name, dnsmessage.MustNewName("x.ADS.test.")
	m.Answers = []dnsmessage.Resource{
		{Header: dnsmessage.ResourceHeader{Name: alias}, Body: &dnsmessage.CNAMEResource{CNAME: target}},
		{Header: dnsmessage.ResourceHeader{Name: target}, Body: &dnsmessage.AResource{A: [4]byte{192, 0, 2, 1}}},
	}
	testkit.Check(t, m.Unpack(s.Vet(testkit.Must(m.Pack()))))
	if len(m.Answers) != 1 || m.Answers[0].Header.Name != alias || m.Answers[0].Header.Type != dnsmessage.TypeA {
		t.Error(m.Answers)
	}
}

func TestAnAnswerThatIsOnlyAnAliasNamesNoTargetWithARule(t *testing.T) {
	s := &Resolver{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Add(rules.Direct, "cdn.test"))
	for target, records := range map[string]int{"edge.CDN.test.": 0, "edge.other.test.": 1} {
		for _, kind := range []dnsmessage.Type{dnsmessage.TypeAAAA, dnsmessage.TypeHTTPS, dnsmessage.TypeCNAME} {
			q := questionOf(query(t, "secret.test.", kind))
			var vetted dnsmessage.Message
			testkit.Check(t, vetted.Unpack(s.Vet(q.reply(dnsmessage.RCodeSuccess, &dnsmessage.CNAMEResource{CNAME: dnsmessage.MustNewName(target)}))))
			if len(vetted.Answers) != records {
				t.Errorf("%v, with an alias of %s: %v", kind, target, vetted.Answers)
			}
		}
	}
}

func TestADirectRangeLeavesALocalHostItsAddress(t *testing.T) {
	s := &Resolver{Rules: &rules.Set{}}
	testkit.Check(t, s.Rules.Read(strings.NewReader("direct 0.0.0.0/0\ndirect ::/0\nblock 10.0.0.0/8")))
	for addr, hidden := range map[string]bool{"192.168.1.5": false, "127.0.0.1": false, "100.64.0.1": false, "fd00::1": false, "10.0.0.1": true, "192.0.2.1": true} {
		if s.misleads(netip.MustParseAddr(addr)) != hidden {
			t.Errorf("%s is hidden: %v", addr, !hidden)
		}
	}
}

func TestTheNetworksResolverIsNotAskedOverTLS(t *testing.T) {
	s := &Resolver{Bypass: &machine{}}
	for dst, want := range map[string]bool{"[2001:db8::1]:853": false, "10.1.1.1:853": false, "9.9.9.9:853": true, "192.0.2.1:853": true, "[2001:db8::1]:443": true} {
		if ok := !s.HidesLookUps(netip.MustParseAddrPort(dst)); ok != want {
			t.Errorf("%s is reached: %v", dst, ok)
		}
	}
}

func TestTheProxyTakesAStandInForItsName(t *testing.T) {
	s := new(Resolver)
	r, standIn := ft.NewRecorder(), dest.Addr{IP: s.standIns.assign("site.test"), Port: 80}
	_, _ = s.Translating(r).Dial(t.Context(), standIn)
	var source dest.Addr
	testkit.Must(s.Translating(r).Associate(t.Context(), func(from dest.Addr, _ []byte) { source = from })).Send(standIn, nil)
	dialled, sent := <-r.Sent, <-r.Sent
	if (<-r.Receivers)(sent, nil); dialled.Name != "site.test" || sent != dialled || source != standIn {
		t.Errorf("dialled %v, sent to %v, and heard from %v", dialled, sent, source)
	}
	if _, err := s.Translating(r).Dial(t.Context(), dest.Addr{IP: standIn.IP.Next(), Port: 80}); err == nil || len(r.Sent) > 0 {
		t.Error("an unknown stand-in was dialled")
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(query(f, "origin.test.", dnsmessage.TypeA))
	f.Add(query(f, ".", dnsmessage.TypeNS))
	var s Resolver
	f.Fuzz(func(t *testing.T, b []byte) {
		s.Vet(b)
		if reply := replyTo(t, &s, b, router, true); reply != nil && (new(dnsmessage.Message).Unpack(reply) != nil || !bytes.Equal(reply[:2], b[:2])) {
			t.Fatalf("bad reply %x", reply)
		}
	})
}

func TestANameKeepsItsStandInWhileASocketUsesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Resolver{Exit: &internet{hosts: "game.test"}}
		socket := testkit.Must(r.Translating(ft.NewRecorder()).Associate(t.Context(), nil))
		for range 3 {
			socket.Send(dest.Addr{IP: r.standIns.assign("game.test"), Port: 9000}, nil)
			time.Sleep(time.Minute)
			if got := meaning(t, r, "game.test"); got != "game.test" {
				t.Errorf("it has moved to %s", got)
			}
		}
	})
}

func TestOnlyPublicNamesOfServicesGoToTheirResolver(t *testing.T) {
	r := &Resolver{Services: netip.MustParseAddrPort("192.0.2.53:53")}
	for _, c := range []struct {
		name   string
		kind   dnsmessage.Type
		passes bool
	}{
		{"_xmpp-client._tcp.chat.test", dnsmessage.TypeSRV, true}, {"chat.test", dnsmessage.TypeTXT, true}, {"chat.test", dnsmessage.TypeMX, true},
		{"chat.test", dnsmessage.TypeA, false}, {"_ipp._tcp.lan", dnsmessage.TypeSRV, false}, {"1.1.168.192.in-addr.arpa", dnsmessage.TypePTR, false},
	} {
		if to := r.Answer(query(t, c.name, c.kind), router, false).PassTo; (to == r.Services) != c.passes {
			t.Errorf("%v goes to %v", c, to)
		}
	}
}

func TestAnOpenSocketKeepsItsStandInThroughAFloodOfNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(Resolver)
		vpn := dest.Addr{IP: r.standIns.assign("vpn.test"), Port: 443}
		testkit.Must(r.Translating(ft.NewRecorder()).Associate(t.Context(), nil)).Send(vpn, nil)
		for i := range maxNames {
			r.standIns.assign(fmt.Sprint(i, ".test"))
		}
		if _, ok := r.Meaning(vpn); !ok {
			t.Error("its address leads nowhere")
		}
	})
}
