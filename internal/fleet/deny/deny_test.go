package deny

import (
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
)

func TestARuleCoversWhatItNamesAndNoMore(t *testing.T) {
	for text, c := range map[string]struct{ denied, spared string }{
		"203.0.113.7":          {"[::ffff:203.0.113.7]:1", "203.0.113.8:1"},
		"203.0.113.9/24:22":    {"203.0.113.200:22", "203.0.113.200:23"},
		"2001:db8::/32":        {"[2001:db8:1::1]:80", "32.1.13.184:80"},
		"[2001:db8::1]:22":     {"[2001:db8::1]:22", "[2001:db8::1]:80"},
		"Example.com.":         {"WWW.example.COM.:443", "notexample.com:443"},
		"bücher.example:443":   {"xn--bcher-kva.example:443", "xn--bcher-kva.example:80"},
		"r3---sn.example.com":  {"r3---sn.example.com:443", "r4---sn.example.com:443"},
		"my_host-.example.com": {"my_host-.example.com:443", "example.com:443"},
		"*:6881-6999":          {"example.org:6999", "192.0.2.1:7000"},
	} {
		rule := testkit.Must(Parse(text))
		list := NewList([]Rule{testkit.Must(Parse(rule.String()))})
		if !list.Denies(testkit.Must(dest.Parse(c.denied))) || list.Denies(testkit.Must(dest.Parse(c.spared))) {
			t.Errorf("%s should deny %s and spare %s", rule, c.denied, c.spared)
		}
	}
}

func TestASlipIsNoRule(t *testing.T) {
	for _, text := range []string{"", "*", "25", ":25", "*:0", "*:9-1", "*:70000", "a.com:", "1.2.3", "1.2.3.4/33", "https://a.com", "a.com/x", "a..com", "*.a.com", "a b", "a.com,b.com", "me@a.com", "--remove"} {
		if rule, err := Parse(text); err == nil {
			t.Errorf("%q was read as %s", text, rule)
		}
	}
}
