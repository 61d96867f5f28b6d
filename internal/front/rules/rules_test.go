package rules

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

const example = "\ufeff# a comment\r\n" + `
tunnel news.bank.test
direct *.bank.test   # and the domain itself
block  ads.test
DIRECT рф
block  192.0.2.7
direct 192.0.2.0/24
direct 2001:db8::/48
`

func load(t *testing.T) *Set {
	s := &Set{}
	testkit.Check(t, s.Read(strings.NewReader(example)))
	return s
}

func TestMostSpecificRuleWins(t *testing.T) {
	s := load(t)
	for host, want := range map[string]Action{
		"bank.test": Direct, "WWW.Bank.Test.": Direct, "a.news.bank.test": Tunnel, "notbank.test": Tunnel,
		"bank.test.other.test": Tunnel, "x.ads.test": Block, "site.xn--p1ai": Direct,
		"192.0.2.1": Direct, "::ffff:192.0.2.7": Block, "198.51.100.1": Tunnel, "2001:db8::1": Direct, "2001:db8:1::1": Tunnel,
	} {
		to, err := dest.New(host, 443)
		testkit.Check(t, err)
		if got := s.Match(to); got != want {
			t.Errorf("%s: action %d, want %d", host, got, want)
		}
	}
}

func TestADomainMayBeTypedInAnyForm(t *testing.T) {
	for pattern, name := range map[string]string{
		"cafe\u0301.test": "xn--caf-dma.test", "CAFÉ.test.": "xn--caf-dma.test", "例え。ｔｅｓｔ": "xn--r8jz45g.test",
		"straße.test": "xn--strae-oqa.test", "a\u200b.test": "a.test", "_sip.r3---x.test": "_sip.r3---x.test",
	} {
		var s Set
		if err := s.Add(Block, pattern); err != nil || s.Match(dest.Addr{Name: name}) != Block {
			t.Errorf("%q does not block %s: %v", pattern, name, err)
		}
	}
}

func TestBadRuleNamesItsLine(t *testing.T) {
	for _, line := range []string{"allow a.test", "direct", "direct a b", "direct 192.0.2.0/33", "direct 192.0.2", "block https://a.test", "block a..test", "block *"} {
		if err := new(Set).Read(strings.NewReader("\n" + line)); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestACommentEndsAtACarriageReturn(t *testing.T) {
	var s Set
	if err := s.Read(strings.NewReader("# old Mac\rblock a.test")); err != nil || !s.Has(Block) {
		t.Errorf("the rule after it was not read: %v", err)
	}
}

func TestRouterUsesOnlyTheChosenNetwork(t *testing.T) {
	for host, want := range map[string]Action{"other.test": Tunnel, "bank.test": Direct, "ads.test": Block} {
		tunnel, direct := &ft.Network{}, &ft.Network{}
		r := &Router{Rules: load(t), Tunnel: tunnel, Direct: direct}
		tcp, udp := dest.Addr{Name: host, Port: ft.Serve(t, ft.Echo)}, dest.Addr{Name: host, Port: ft.ServeUDP(t, ft.EchoUDP)}

		stream, err := r.Dial(t.Context(), tcp)
		if errors.Is(err, front.ErrBlocked) != (want == Block) {
			t.Errorf("%s: Dial: %v", host, err)
		}
		if err == nil {
			stream.Close()
		}
		a, err := r.Associate(t.Context(), func(dest.Addr, []byte) {})
		testkit.Check(t, err)
		a.Send(udp, []byte("x"))
		testkit.Check(t, a.Close())

		for _, to := range []dest.Addr{tcp, udp} {
			if (tunnel.Asked(to.Port) == to) != (want == Tunnel) || (direct.Asked(to.Port) == to) != (want == Direct) {
				t.Errorf("%v took the wrong way", to)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(example, "a.bank.test")
	f.Fuzz(func(t *testing.T, text, host string) {
		_ = new(Set).ReadList(Block, strings.NewReader(text), nil)
		var s Set
		to, err := dest.New(host, 1)
		if s.Read(strings.NewReader(text)) == nil && err == nil && s.Match(to) == Direct && !strings.Contains(strings.ToLower(text), "direct") {
			t.Fatal("left the tunnel with no direct rule")
		}
	})
}

func TestPublishedListsLoadAsTheyAre(t *testing.T) {
	for format, text := range map[string]string{
		"plain":   "bank.test\n.gov.test\n192.0.2.0/24\n2001:db8::/32\n",
		"hosts":   "127.0.0.1 localhost\n::1 ip6-localhost\n0.0.0.0 0.0.0.0\n0.0.0.0\tbank.test tax.gov.test\n",
		"Adblock": "[Adblock Plus 2.0]\n! Title: banks\n||bank.test^\n||gov.test^\n",
		"V2Ray":   "full:bank.test\ndomain:gov.test @local\n",
		"Clash":   "payload:\n  - DOMAIN,bank.test\n  - '+.gov.test'\n  - IP-CIDR,192.0.2.0/24,no-resolve\n",
	} {
		s := &Set{Default: Direct}
		if err := s.ReadList(Tunnel, strings.NewReader(text), nil); err != nil {
			t.Fatalf("%s: %v", format, err)
		}
		hostOnly := map[bool]Action{true: Direct, false: Tunnel}[format != "plain" && format != "Adblock"]
		for name, want := range map[string]Action{"bank.test": Tunnel, "www.bank.test": hostOnly, "tax.gov.test": Tunnel, "other.test": Direct, "localhost": Direct} {
			if got := s.Match(dest.Addr{Name: name}); got != want {
				t.Errorf("%s: %s has action %d, want %d", format, name, got, want)
			}
		}
	}
}

func TestAnEntryThatCannotBeObeyedNamesItsLine(t *testing.T) {
	for _, line := range []string{"regexp:(a", "keyword:", "PROCESS-NAME,bank", "GEOIP,IR", "server=/#/192.0.2.1", "a.test @cn b.test", "@@||a.test^", "a.test##.banner", "||a.test^$script", "a.test b.test", "192.0.2.1 192.0.2.9", "block a.test"} {
		if err := new(Set).ReadList(Block, strings.NewReader("\n"+line), nil); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestFileSavedOnWindows(t *testing.T) {
	const text = "block ads.test\r\n"
	for _, saved := range []string{"\ufeff" + text, "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00"} {
		var s Set
		if err := s.Read(strings.NewReader(saved)); err != nil || s.Match(dest.Addr{Name: "ads.test"}) != Block {
			t.Errorf("%q does not block: %v", saved, err)
		}
	}
}

// BenchmarkALargeList reads as many names as the largest published lists have.
func BenchmarkALargeList(b *testing.B) {
	const entries = 1_500_000
	var text strings.Builder
	for rng := rand.New(rand.NewPCG(1, 0)); text.Len() < entries*32; {
		fmt.Fprintf(&text, "0.0.0.0 n%09x.%08x.net\n", rng.Uint64N(1<<36), rng.Uint32())
	}
	for b.Loop() {
		if err := new(Set).ReadList(Block, strings.NewReader(text.String()), nil); err != nil {
			b.Fatal(err)
		}
	}
}

func TestABlockOfAFamilyHidesNoBlockOfARange(t *testing.T) {
	s := &Set{Default: Direct}
	testkit.Check(t, s.Read(strings.NewReader("block ::/0\nblock 2001:db8:3::/64\nblock 198.51.100.0/24")))
	for addr, want := range map[string]string{"2001:db8:3::1": "2001:db8:3::1", "64:ff9b::c633:6401": "64:ff9b::c633:6401", "2001:db8::1": "192.0.2.1"} {
		if got := s.Strictest([]netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr(addr)}); len(got) != 1 || got[0].String() != want {
			t.Errorf("with %s, the host is judged by %v", addr, got)
		}
	}
}
