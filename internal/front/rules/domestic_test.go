package rules

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
)

func drafted(pasted string) (text []byte, leftOut []string, err error) {
	var d Draft
	if err := d.Read(strings.NewReader(pasted), nil); err != nil {
		return nil, nil, err
	}
	text, err = d.Text()
	return text, d.LeftOut, err
}

func TestADomesticListIsTakenAsPeoplePasteIt(t *testing.T) {
	text, leftOut, err := drafted("\ufeff# banks\r\nBank.RU  # the big one\r\n\r\nПрезидент.РФ\r\n.рф\r\n*.shop.ir\r\nbank.ru.\r\nfull:www.a.cn\r\n" +
		"server=/qq.com/114.114.114.114\r\nIP-CIDR,5.8.1.7/16,DIRECT\r\n2A00:1148::/29\r\n77.88.8.8\r\n::ffff:5.9.0.0/112\r\n" +
		"192.168.0.0/16\r\nfe80::/10\r\nlocalhost\r\nkeyword:bank\r\nregexp:.*")
	const want = "2a00:1148::/29\n5.8.0.0/16\n5.9.0.0/16\n77.88.8.8/32\nbank.ru\nfull:www.a.cn\nqq.com\nshop.ir\nxn--d1abbgf6aiiy.xn--p1ai\nxn--p1ai\n"
	if string(text) != want || err != nil || !slices.Equal(leftOut, []string{"192.168.0.0/16", "fe80::/10", "localhost", "bank", ".*"}) {
		t.Fatalf("got %q, without %q, %v", text, leftOut, err)
	}
	if d := testkit.Must(ParseDomestic(text)); d.Names != 6 || d.Ranges != 4 || !slices.Equal(d.TopLevel, []string{"рф"}) {
		t.Errorf("%d names, %d ranges, and whole %q", d.Names, d.Ranges, d.TopLevel)
	}
}

func TestADomesticListCannotSendEverythingDirect(t *testing.T) {
	each := func(format string, from, to int) (lines string) {
		for i := from; i <= to; i++ {
			lines += fmt.Sprintf(format+"\n", i)
		}
		return lines
	}
	countries := strings.Fields(`ad ae af ag al am ao ar at au az ba bb bf bg bh bi bj bm bn bo br bs bt bw by bz ca cd ch cg kz ci cl cm cn cr cu cv cy cz
		de dj dk dm do dz ec ee eg es et uz fi fr tj gd ge gh gr gt hk hr hu id ie`)
	for list, why := range map[string]string{
		"0.0.0.0/0": "wider", "0.0.0.0/1": "wider", "::/0": "wider", "2000::/3": "wider", "4.0.0.0/7": "wider", "172.0.0.0/8": "private",
		"com": "whole world", "io": "whole world", "xyz": "whole world", "sites": "heading", "*": "not a domain", ".": "not a domain",
		each("%d.0.0.0/8", 11, 50): "15.6% of all IPv4", each("24%02d::/16", 0, 4): "IPv6", strings.Join(countries, "\n"): "66 whole top-level",
	} {
		_, _, published := drafted("bank.ru\n" + list)
		_, received := ParseDomestic([]byte(list)) // as if the operator's command had let it pass
		if published == nil || received == nil || !strings.Contains(published.Error(), why) || !strings.Contains(received.Error(), why) {
			t.Errorf("%.30q: the command says %v, and a client %v; want %q", list, published, received, why)
		}
	}
	for _, list := range []string{"::ffff:0:0/96", "64:ff9b::/96", "10.0.0.0/8", "127.0.0.1", "regexp:.", "keyword:o", "COM", "com.", "*.com", "localhost", ""} {
		if _, err := ParseDomestic([]byte(list + "\n")); err == nil {
			t.Errorf("a client took %q", list)
		}
	}
	if _, _, err := drafted(each("5.%d.0.0/16", 0, 255) + each("%d.0.0.0/8", 5, 5) + each("%d.0.0.0/8", 11, 41)); err != nil {
		t.Errorf("ranges within another were counted twice: %v", err)
	}
}

func TestTheUsersRulesOutrankTheDomesticList(t *testing.T) {
	var s Set
	testkit.Check(t, s.Read(strings.NewReader("tunnel su\nblock ads.bank.ru\ntunnel 5.0.0.0/8\nblock 6.6.6.6\ndirect mine.ru\ndirect 192.168.7.0/24")))
	s.SetDomestic(testkit.Must(ParseDomestic([]byte("ru\nbank.su\nfull:x.ads.bank.ru\nfull:only.com\n5.8.0.0/16\n6.0.0.0/8\n"))))
	for host, want := range map[string]Action{
		"bank.ru": Direct, "WWW.Bank.RU.": Direct, "bank.su": Tunnel, "x.ads.bank.ru": Block, "only.com": Direct, "www.only.com": Tunnel,
		"5.8.0.1": Tunnel, "6.0.0.1": Direct, "6.6.6.6": Block, "7.0.0.1": Tunnel,
	} {
		if got := s.Match(testkit.Must(dest.New(host, 443))); got != want {
			t.Errorf("%s gets %d, want %d", host, got, want)
		}
	}

	router := Router{Rules: &s}
	for _, c := range []struct {
		name, leadsTo string
		want          Action
	}{
		{"bank.ru", "7.0.0.1", Direct}, {"bank.ru", "64:ff9b::700:1", Direct}, {"bank.ru", "5.8.0.1", Tunnel}, {"bank.ru", "6.6.6.6", Block},
		{"bank.ru", "127.0.0.1", Tunnel}, {"bank.ru", "10.10.34.35", Tunnel}, {"bank.ru", "fe80::1%eth0", Tunnel}, {"bank.ru", "192.168.7.1", Tunnel},
		{"mine.ru", "127.0.0.1", Direct},
	} {
		got, err := Direct, router.Permit(t.Context(), dest.Addr{Name: c.name}, netip.MustParseAddr(c.leadsTo))
		if errors.As(err, new(front.Detour)) {
			got = Tunnel
		} else if err != nil {
			got = Block
		}
		if got != c.want {
			t.Errorf("%s at %s gets %d, want %d", c.name, c.leadsTo, got, c.want)
		}
	}
	if s.SetDomestic(nil); s.Match(dest.Addr{Name: "bank.ru"}) != Tunnel {
		t.Error("a list that is off still counts")
	}
}

func TestOnlyACountrysTopLevelDomainGoesDirectAsAWhole(t *testing.T) {
	text, leftOut, err := drafted("server=/top/192.0.2.53\nShop\nbank.shop\ntk\nонлайн\ncn\n中国\nmoscow")
	if string(text) != "bank.shop\ncn\nmoscow\nxn--fiqs8s\n" || len(leftOut) != 4 || err != nil {
		t.Errorf("got %q, without %q, %v", text, leftOut, err)
	}
	var s Set
	s.SetDomestic(testkit.Must(ParseDomestic([]byte("bank.shop\ncn\nshop\ntop\n")))) // as release 0.5 would publish it
	for name, want := range map[string]Action{"bank.shop": Direct, "bank.cn": Direct, "vpn.shop": Tunnel, "news.top": Tunnel} {
		if got := s.Match(dest.Addr{Name: name}); got != want {
			t.Errorf("%s gets %d, want %d", name, got, want)
		}
	}
}

func TestANewListMovesNoOpenCall(t *testing.T) {
	used := make(chan Action, 1)
	r := &Router{Rules: new(Set), Tunnel: way{Tunnel, used}, Direct: way{Direct, used}}
	expect := func(socket front.Association, host string, want Action) {
		t.Helper()
		socket.Send(testkit.Must(dest.New(host, 4000)), nil)
		if got := <-used; got != want {
			t.Errorf("%s went by %d, want %d", host, got, want)
		}
	}
	r.Rules.SetDomestic(testkit.Must(ParseDomestic([]byte("6.0.0.0/8\n"))))
	call := testkit.Must(r.Associate(t.Context(), nil))
	for range 2 {
		expect(call, "5.0.0.1", Tunnel)
		expect(call, "call.ru", Tunnel)
		expect(call, "6.0.0.1", Direct)
		r.Rules.SetDomestic(testkit.Must(ParseDomestic([]byte("5.0.0.0/8\nru\n"))))
	}
	expect(call, "6.0.0.2", Tunnel)
	expect(testkit.Must(r.Associate(t.Context(), nil)), "5.0.0.1", Direct)
}
