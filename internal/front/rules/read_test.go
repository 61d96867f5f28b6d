package rules

import (
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
)

func expect(t *testing.T, s *Set, about string, want Action, hosts string) {
	t.Helper()
	for host := range strings.FieldsSeq(hosts) {
		if got := s.Match(testkit.Must(dest.New(host, 443))); got != want {
			t.Errorf("%q: %s has action %d, want %d", about, host, got, want)
		}
	}
}

func TestAnEntryMeansWhatItsFormatSays(t *testing.T) {
	for _, tc := range []struct{ list, covered, spared string }{
		{"192.0.2.1\t7", "192.0.2.1", ""},
		{"192.0.2.1 ; SBL1\n198.51.100.0/24 ; SBL2", "192.0.2.1 198.51.100.9", ""},
		{"192.0.2.1,CN", "192.0.2.1", ""},
		{"“a.test”\n« b.test »\nc。test\ncol·legi.test", "a.test b.test c.test xn--collegi-xma.test", ""},
		{"0.0.0.0 a。test", "a.test", ""},
		{"---\npayload:\n  - 'a.test'", "a.test", "www.a.test"},
		{"payload:\n  - 'a.test'\n  - '192.0.2.0/24'\n  - 2001:db8::1", "a.test 192.0.2.1 2001:db8::1", "www.a.test"},
		{"payload:\n  - '.a.test'", "www.a.test x.y.a.test", "a.test"},
		{"payload:\n  - '*.a.test'", "www.a.test", "a.test x.y.a.test"},
		{"payload:\n  - '+.a.test'", "a.test x.y.a.test", ""},
		{"0.0.0.0 *.a.test", "www.a.test x.y.a.test", ""},
		{"255.255.255.255 broadcasthost\nfe00::0 ip6-localnet\n10.0.0.2 nas\n192.0.2.1 a.test", "a.test", "10.0.0.2 192.0.2.1"},
		{"DOMAIN,a.test,REJECT\n! see b.test##top\nc.test ## a note", "a.test c.test", "www.a.test b.test"},
	} {
		var s Set
		if err := s.ReadList(Block, strings.NewReader(tc.list), nil); err != nil {
			t.Errorf("%q: %v", tc.list, err)
		}
		expect(t, &s, tc.list, Block, tc.covered)
		expect(t, &s, tc.list, Tunnel, tc.spared)
	}
}

func TestAnEntryThatCouldBeMisreadNamesItsLine(t *testing.T) {
	for _, line := range []string{
		"a.test#@#.banner", "a.test#?#div", "a.test#$#abort", "a.test#@$?#x", "a.test#%#x",
		"domain:a.test,domain:b.test", "DOMAIN,a.test,b.test", "full:*.a.test", "*ads.test", "192.0.2.1 spam",
		"●a.test", "✅a.test", "·a.test", "-a.test", "a.test،", "a.test、b.test", "•a.test", "my–a.test", "my−a.test", "۱۹۲.۰.۲.۱", "a.test;b.test", "a.test; b.test", "a.test ; b.test",
	} {
		if err := new(Set).ReadList(Block, strings.NewReader("\n"+line), nil); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestOneHostOutranksItsDomainInEitherOrder(t *testing.T) {
	for _, host := range []string{"full:a.test", "DOMAIN,a.test", "0.0.0.0 a.test"} {
		for _, lists := range [][]string{{host, "a.test"}, {"a.test", host}} {
			var s Set
			for _, list := range lists {
				testkit.Check(t, s.ReadList(map[bool]Action{true: Block, false: Direct}[list == host], strings.NewReader(list), nil))
			}
			expect(t, &s, host, Block, "a.test")
			expect(t, &s, host, Direct, "www.a.test")
		}
	}
}

func TestAUserCanOverruleAList(t *testing.T) {
	for _, tc := range []struct {
		list, pattern string
		want          Action
	}{{"full:a.test", "a.test", Block}, {"full:a.test", "full:a.test", Direct}, {"0.0.0.0 a.test", "a.test", Direct}} {
		var s Set
		testkit.Check(t, s.ReadList(Block, strings.NewReader(tc.list), nil))
		testkit.Check(t, s.Add(Direct, tc.pattern))
		expect(t, &s, tc.list+" and "+tc.pattern, tc.want, "a.test")
	}
}

func TestAUserCanOverruleAClashRuleSet(t *testing.T) {
	for entry, host := range map[string]string{"a.test": "a.test", ".a.test": "www.a.test", "*.a.test": "www.a.test", "+.a.test": "www.a.test"} {
		for _, pattern := range []string{entry, "a.test", "*.A.test"} {
			var s Set
			testkit.Check(t, s.ReadList(Direct, strings.NewReader("payload:\n  - '"+entry+"'"), nil))
			testkit.Check(t, s.Add(Tunnel, pattern))
			expect(t, &s, entry+" and "+pattern, Tunnel, host)
		}
	}
}

func TestADirectRuleLeavesAClashRuleSetsNarrowerEntries(t *testing.T) {
	for pattern, want := range map[string]Action{"a.test": Tunnel, "*.a.test": Direct} {
		var s Set
		testkit.Check(t, s.ReadList(Tunnel, strings.NewReader("payload:\n  - '*.a.test'"), nil))
		testkit.Check(t, s.Add(Direct, pattern))
		expect(t, &s, pattern, want, "www.a.test")
	}
}

func TestNoEntryOfALineIsDropped(t *testing.T) {
	for _, line := range []string{
		"||ads.news.", "||ads", "192.0.2.1, 198.51.100.0/24", "::1 2001:db8::/32", "192.0.2.1,a.test", `192.0.2.1,"192.0.2.9"`, "2001:db8:4::/64;2001:db8:3::/64",
		"News;https://a.test/", "News ; https://a.test/", "News.ru;https://a.test/", ".test;.example", ".test ; .example", "ir;cn", "a.test;News;b.test", `a.test;"b.test"`,
	} {
		if err := new(Set).ReadList(Tunnel, strings.NewReader("\n"+line), nil); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: %v", line, err)
		}
	}
	const notes = "a.test;;\nb.test;News\nc.test ; https://why.example/\nir ; Iran\n192.0.2.1,CN,0.5,2026-01-02T03:04:05.6Z\n192.0.2.2;https://why.example/"
	var s Set
	testkit.Check(t, s.ReadList(Block, strings.NewReader(notes), nil))
	expect(t, &s, notes, Block, "a.test b.test c.test d.ir 192.0.2.1 192.0.2.2")
}

func TestAListOfReservedIPv6RangesNamesNoIPv4Address(t *testing.T) {
	for _, action := range []Action{Direct, Block} {
		var s Set
		testkit.Check(t, s.ReadList(action, strings.NewReader("::ffff:0:0/96\n::/8\n::ffff:10.0.0.0/104"), nil))
		expect(t, &s, "the mapped range", Tunnel, "192.0.2.1")
		expect(t, &s, "a part of it", action, "10.0.0.1")
	}
}

func TestNoSpellingEscapesARule(t *testing.T) {
	s := Set{Default: Direct}
	testkit.Check(t, s.Read(strings.NewReader("block 192.0.2.1\nblock пример.test\ntunnel 192.0.2.2\ndirect 64:ff9b::/96")))
	expect(t, &s, "blocked", Block, "192.0.2.1. 64:ff9b::192.0.2.1 www.Пример.test xn--e1afmkfd.test..")
	expect(t, &s, "tunnelled", Tunnel, "192.0.2.2. 64:ff9b::192.0.2.2")
	expect(t, &s, "the rest", Direct, "192.0.2.3. 64:ff9b::192.0.2.3")
}

func TestAnExceptionToAListIsNotTakenForAnEntry(t *testing.T) {
	for line, isTaken := range map[string]bool{
		"server=/a.test/#": false, "local=/a.test/b.test/# why": false, "DOMAIN-SUFFIX,a.test,Proxy": false, "- 'IP-CIDR,192.0.2.0/24,REJECT,no-resolve'": false,
		"address=/a.test/#": true, "server=/a.test/ # why": true, "DOMAIN,a.test,DIRECT": true, "DOMAIN-KEYWORD,proxy": true,
	} {
		if err := new(Set).ReadList(Direct, strings.NewReader(line), nil); (err == nil) != isTaken {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestARegularExpressionMatchesHoweverClashWritesIt(t *testing.T) {
	for _, line := range []string{
		`- "DOMAIN-REGEX,^a{1,2}\\.test$"`, `DOMAIN-REGEX,^a{1,2}\.test$,🚀 节点`, `DOMAIN-REGEX,^[a,]\.test$,PROXY,no-resolve`, `DOMAIN-REGEX,^A\.test$`,
	} {
		s := Set{Default: Direct}
		testkit.Check(t, s.ReadList(Tunnel, strings.NewReader(line), nil))
		expect(t, &s, line, Tunnel, "a.test")
		expect(t, &s, line, Direct, "b.test")
	}
}

func TestAClashRuleWithAnotherPolicyIsAnException(t *testing.T) {
	for _, c := range []struct {
		action        Action
		first, second string
		loads         bool
	}{
		{Direct, "🚀 节点选择", "DIRECT", false}, {Direct, "Domestic", "[HK] Auto,no-resolve", false}, {Direct, "Proxies", "Proxies", false}, {Block, "DIRECT", "REJECT", false},
		{Direct, "Domestic", "Domestic,no-resolve", true}, {Direct, "direct", "no-resolve", true}, {Direct, "DIRECT ; a note", "DIRECT", true},
		{Direct, "PROXY,notification-text=hi", "no-resolve", false}, {Direct, "PROXY // why", "no-resolve", false}, {Direct, "DIRECT // one", "DIRECT,no-resolve // two", true},
		{Block, "REJECT", "REJECT-DROP", true}, {Block, "DIRECT", "DIRECT", true}, {Tunnel, "Video", "Proxies", true},
	} {
		text := "- DOMAIN-SUFFIX,a.test," + c.first + "\n- IP-CIDR,192.0.2.0/24," + c.second
		if err := new(Set).ReadList(c.action, strings.NewReader(text), nil); (err == nil) != c.loads {
			t.Errorf("%v: %v", c, err)
		}
	}
}

func TestARangeInTwoColumnsIsNotTakenForOneAddress(t *testing.T) {
	for line, loads := range map[string]bool{"192.0.2.0 24": false, "2001:db8::,32": false, "192.0.2.0 3": true, "192.0.2.7 24": true} {
		if err := new(Set).ReadList(Tunnel, strings.NewReader(line), nil); (err == nil) != loads {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestAClashRuleForSourcesIsNoRuleForDestinations(t *testing.T) {
	for _, line := range []string{"IP-CIDR,0.0.0.0/0,DIRECT,src", "- 'IP-CIDR6,2001:db8::/32, no-resolve, src' // guests", "IP-CIDR,10.0.0.0/8,src"} {
		if err := new(Set).ReadList(Direct, strings.NewReader("\n"+line), nil); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: %v", line, err)
		}
	}
}

func TestAColumnsHeadingSendsNoTopLevelDomainDirect(t *testing.T) {
	for text, loads := range map[string]bool{
		"site\na.test": false, "# exported\n\"Website\"\na.test": false, "Host;\na.test": false, "network\n192.0.2.0/24": false,
		"Banks\nSite\na.test": false, "\"\"\nSite\na.test": false, "a.test\nsite": true, "ir\nsite": true, ".site": true, "sites\na.test": true,
	} {
		if err := new(Set).ReadList(Direct, strings.NewReader(text), nil); (err == nil) != loads {
			t.Errorf("%q: %v", text, err)
		}
	}
}
