package main

import (
	"net/netip"
	"os"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
)

func parseRuleFlags(t *testing.T, args string) (f ruleFlags, rest []string) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	f.add(flags)
	testkit.Check(t, flags.Parse(strings.Fields(args)))
	return f, flags.Args()
}

func TestTheChosenResolverIsAlwaysTunnelled(t *testing.T) {
	f, _ := parseRuleFlags(t, "--direct 192.0.2.0/24")
	resolver := netip.MustParseAddr("192.0.2.53")
	equal(t, "its action", testkit.Must(f.read(resolver)).Match(dest.Addr{IP: resolver}), rules.Tunnel)
}

func TestARuleFlagsSecondValueIsNotTakenForPartOfTheLink(t *testing.T) {
	link := strings.TrimSpace(string(testkit.Must(os.ReadFile("testdata/v2/invite"))))
	for args, ok := range map[string]bool{
		link + " --tunnel a.test b.test": false, "--tunnel-file a.txt b.txt " + link: false,
		link[:40] + " " + link[40:] + " --tunnel a.test": true, "see " + link: true,
	} {
		if f, rest := parseRuleFlags(t, args); (f.checkStray(rest) == nil) != ok {
			t.Errorf("%s: %v", args, f.checkStray(rest))
		}
	}
}
