package names

import (
	"context"
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// Package net makes a channel at its first look-up, which must not belong to one test's virtual clock.
func init() { dnsstub.InHostsFile(context.Background(), "localhost") }

// An internet is a resolver, on either side of the tunnel, that has 192.0.2.1 for the hosts that match its patterns.
type internet struct {
	hosts string

	mu    sync.Mutex
	asked []string
}

func (*internet) ExitReachesIPv6() bool { return false }

func (n *internet) LookUp(_ context.Context, name string) ([]netip.Addr, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.asked = append(n.asked, name)
	for pattern := range strings.FieldsSeq(n.hosts) {
		if testkit.Must(path.Match(pattern, strings.TrimSuffix(name, "."))) {
			return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
		}
	}
	return nil, dnsstub.NotFound(name, false)
}

// outage is an exit that never answers.
type outage struct{ t *testing.T }

func (outage) ExitReachesIPv6() bool { return true }

func (o outage) LookUp(context.Context, string) ([]netip.Addr, error) {
	<-o.t.Context().Done()
	return nil, context.Canceled
}

// An office is a machine that tries a name alone, and then under isp.test. Its own resolver knows every name.
type office struct {
	*Resolver
	t        *testing.T
	settings dnsstub.Settings
	guest    bool
}

func searching(t *testing.T, byDefault rules.Action, ruleText string, exit Exit) *office {
	o := &office{t: t, settings: dnsstub.Settings{Search: []string{"isp.test"}, Dots: 1}}
	o.Resolver = &Resolver{
		Rules: &rules.Set{Default: byDefault}, Exit: exit, DNS: netip.MustParseAddrPort("192.0.2.53:53"),
		Settings: func() dnsstub.Settings { return o.settings }, System: (&internet{hosts: "*"}).LookUp,
	}
	testkit.Check(t, o.Rules.Read(strings.NewReader(ruleText)))
	return o
}

func (o *office) expect(exists bool, names ...string) {
	o.t.Helper()
	for _, name := range names {
		if reply := replyTo(o.t, o.Resolver, query(o.t, name, dnsmessage.TypeA), router, o.guest); exists == (questionOf(reply).head.RCode == dnsmessage.RCodeNameError) {
			o.t.Errorf("%s exists: %v", name, !exists)
		}
	}
}

// withAndWithoutAnExit checks what must hold in an outage too.
func withAndWithoutAnExit(t *testing.T, hosts string, test func(*testing.T, Exit)) {
	synctest.Test(t, func(t *testing.T) { test(t, &internet{hosts: hosts}) })
	synctest.Test(t, func(t *testing.T) { test(t, outage{t}) })
}

func TestAnUnansweredNameDoesNotGoDirectUnderASearchDomain(t *testing.T) {
	withAndWithoutAnExit(t, "", func(t *testing.T, exit Exit) {
		o := searching(t, rules.Tunnel, "direct isp.test\ndirect lan\ndirect ir\ndirect au", exit)
		o.expect(true, "secret.com", "git.corp")
		time.Sleep(time.Minute)
		o.expect(false, "secret.com.isp.test", "git.corp.isp.test", "git.corp.guest.ir", "secret.com.lan", "secret.com.guest.ir")
		o.expect(true, "printer.lan", "www.guest.ir", "www.isp.test", "secret.com.au", "secret.com.cdn.net")
		time.Sleep(searchLasts)
		o.expect(true, "git.corp.isp.test")
	})
}

func TestATunnelledNameDoesNotGoDirectWhenTheListIsSearchedFirst(t *testing.T) {
	withAndWithoutAnExit(t, "", func(t *testing.T, exit Exit) {
		o := searching(t, rules.Tunnel, "direct isp.test\ndirect dev.isp.test\ndirect bank.com", exit)
		o.expect(false, "secret.com.isp.test", "www.secret.co.za.isp.test", "me.github.io.isp.test", "secret.example.isp.test")
		o.expect(true, "www.isp.test", "smtp.mail.isp.test", "api.dev.isp.test", "bank.com.isp.test", "api.live.bank.com")

		o = searching(t, rules.Direct, "tunnel secret.com\ntunnel hk\nblock ads.com", exit)
		o.expect(false, "secret.com.isp.test", "news.hk.isp.test", "www.secret.com.guest", "secret.com.svc.cluster", "ads.com.guest")
		o.expect(true, "other.com.isp.test", "secret.com.au", "cdn.hk.shop.net", "other.com.guest.net")
	})
}

func TestAGuestsOwnSearchDomainRevealsNoName(t *testing.T) {
	for _, rule := range []string{"guest.ir", "isp.test"} {
		o := searching(t, rules.Tunnel, "direct "+rule, &internet{hosts: "secret.live app.cloud app.cloud." + rule})
		o.guest = true
		o.expect(false, "secret.live."+rule, "secret.com."+rule, "secret-id.lan."+rule)
		o.expect(true, "db.prod."+rule, "app.cloud."+rule)
		o.guest, o.settings.Dots = false, 5
		o.expect(false, "secret.live."+rule)
	}
	withAndWithoutAnExit(t, "secret.live *.isp.test", func(t *testing.T, exit Exit) {
		o := searching(t, rules.Tunnel, "direct isp.test", exit)
		o.guest = true
		o.expect(false, "secret.live.isp.test")
	})
	withAndWithoutAnExit(t, "*.guest.net", func(t *testing.T, exit Exit) {
		searching(t, rules.Direct, "tunnel secret.com\nblock ads.com", exit).expect(false, "www.secret.com.guest.net", "secret.com.a.guest.net", "ads.com.guest.net")
	})
}

// Each of these is, byte for byte, a query for a real host such as db.prod.guest.ir, and no look-up can tell them apart.
func TestASearchThatLooksLikeARealHostRevealsNoName(t *testing.T) {
	testkit.KnownLimit(t, `^secret\.live\.guest\.ir exists: true$`, "with --tun, a guest that tries a direct search domain first can reveal a name outside .com and .org, in an outage, under a wildcard or through a forwarder")
	synctest.Test(t, func(t *testing.T) {
		for exit, guest := range map[Exit]bool{outage{t}: true, &internet{hosts: "secret.live *.guest.ir"}: true, &internet{hosts: "secret.live"}: false} {
			o := searching(t, rules.Tunnel, "direct ir", exit)
			o.guest = guest
			o.expect(false, "secret.live.guest.ir", "secret.com.guest.ir", "secret.org.guest.ir")
		}
	})
}

func TestNoSpellingOfASiteGoesDirectWhateverCameBefore(t *testing.T) {
	withAndWithoutAnExit(t, "*.wild.ir", func(t *testing.T, exit Exit) {
		o := searching(t, rules.Tunnel, "direct isp.test\ndirect ir\ndirect au\ndirect corp\nblock blocked.net", exit)
		for _, domain := range []string{"guest.ir", "isp.test", "lan", "default.svc.cluster.local", "blocked.net", "guest.ir", "corp", "wild.ir"} {
			o.expect(false, "www.secret.com."+domain)
			time.Sleep(time.Minute)
		}
		o.expect(true, "www.secret.com.au", "www.secret.shop.ir", "www.secret.com")
	})
}

func TestARealHostThatBeginsWithASiteExistsWhateverCameBefore(t *testing.T) {
	o := searching(t, rules.Tunnel, "direct ir\ndirect np", &internet{hosts: "shop.com.cdn.ir shop.com.eu.org.cdn.ir"})
	o.expect(false, "shop.com.lan", "shop.com.guest.ir", "shop.com.cdn.ir.lan", "db.prod.corp.ir.lan")
	o.expect(true, "shop.com.cdn.ir", "shop.com.eu.org.cdn.ir", "shop.com.np", "db.prod.corp.ir")
	o = searching(t, rules.Direct, "tunnel search.com", &internet{hosts: "www.search.com.cdn.net"})
	o.expect(true, "www.search.com", "www.search.com.np", "www.search.com.kh", "www.search.com.cdn.net")
}

func TestHostsTwoLabelsUnderTheSearchDomainExist(t *testing.T) {
	exit := &internet{hosts: "git.dev"}
	o := searching(t, rules.Tunnel, "direct isp.test\ndirect bank.com", exit)
	o.expect(true, "db.prod.isp.test", "git.dev.isp.test", "db.internal.isp.test", "app.cloud.bank.com", "db.staging")
	if exit.asked != nil {
		t.Errorf("direct names waited for the exit, which was asked for %v", exit.asked)
	}
	short := questionOf(query(t, "db.staging.", dnsmessage.TypeA))
	o.Vet(short.reply(dnsmessage.RCodeServerFailure))
	o.expect(false, "db.staging.isp.test")
	o.Vet(short.reply(dnsmessage.RCodeNameError))
	o.expect(true, "db.staging.isp.test")
}

func TestADeniedNameLeadsToNoOtherHost(t *testing.T) {
	searching(t, rules.Tunnel, "direct isp.test", &internet{hosts: "*"}).expect(false, "db.com.isp.test", "db.com.isp.test.isp.test", "db.com.isp.test.other.test")
}

func TestASearchListRevivesNoName(t *testing.T) {
	o := searching(t, rules.Tunnel, "block ads.test\ntunnel secret.test", &internet{hosts: "*"})
	o.settings.Dots = 5
	o.expect(false, "ads.test.isp.test", "printer.lan.isp.test", "secret.test.isp.test", "ads.test", "ads.test.guest.test")
	o.expect(true, "wiki.isp.test", "www.lan.test", "ads.test.au")
}

func TestARealNameUnderTheSearchDomainExists(t *testing.T) {
	for _, dots := range []int{1, 5} {
		o := searching(t, rules.Tunnel, "direct cn\ndirect isp.test\ndirect nas.lan.isp.test\nblock ads.test", &internet{})
		o.settings.Dots = dots
		o.expect(dots == 1, "mail.cn.isp.test")
		o.expect(false, "ads.test.isp.test", "printer.lan", "printer.lan.isp.test", "nas.lan")
		o.expect(true, "nas.lan.isp.test")
	}
}

func TestAResolverIsToldWhichOfItsSpellingsExists(t *testing.T) {
	withAndWithoutAnExit(t, "wiki.b.test", func(t *testing.T, exit Exit) {
		o := searching(t, rules.Tunnel, "direct home.test\ndirect printer", exit)
		o.DNS, o.settings.Search = netip.AddrPort{}, []string{"a.test", "b.test", "home.test", "lan"}
		o.System = (&internet{hosts: "nas.home.test printer"}).LookUp
		o.expect(true, "wiki.b.test", "nas.home.test", "printer", "unknown.test")
		o.expect(false, "wiki.home.test")
		_, isOutage := exit.(outage) // then to go on might lead to another host
		o.expect(isOutage, "wiki.a.test", "db.staging", "wiki")
	})
}

// The system's resolver is asked only for whole names, so this holds whatever its own list is.
func TestASearchListMeetsTheRulesOnEverySystem(t *testing.T) {
	for _, c := range []struct {
		name, asked string
		found       bool
	}{
		{"db", "[db.home.test. db.]", false},
		{"db.staging", "[db.staging. db.staging.home.test.]", false},
		{"printer", "[printer.home.test.]", true},
		{"localhost", "[]", true},
	} {
		o, system := searching(t, rules.Direct, "tunnel corp.test\nblock ads.test", nil), &internet{hosts: "*.corp.test *.ads.test printer.home.test"}
		o.System, o.settings.Search = system.LookUp, []string{"corp.test", "ads.test", "home.test"}
		addrs, err := o.LookUpDirect(t.Context(), c.name)
		if fmt.Sprint(system.asked) != c.asked || c.found != slices.ContainsFunc(addrs, netip.Addr.Is4) || !c.found && !isNotFound(err) {
			t.Errorf("%s: asked for %v, and got %v, %v", c.name, system.asked, addrs, err)
		}
	}
}

// A resolver that wants only IPv6, as getent's does at first, gets no address for any name alone.
func TestAnEmptyAnswerLeadsToNoLookUpInTheClear(t *testing.T) {
	o, network := searching(t, rules.Tunnel, "direct isp.test", &internet{hosts: "secret.live"}), &internet{}
	o.DNS, o.System = netip.AddrPort{}, network.LookUp
	for _, kind := range []dnsmessage.Type{dnsmessage.TypeAAAA, dnsmessage.TypeHTTPS} {
		for _, name := range o.settings.Spellings("secret.live") {
			replyTo(t, o.Resolver, query(t, name, kind), router, false)
		}
	}
	if network.asked != nil {
		t.Errorf("the network's resolver was asked for %v", network.asked)
	}
}

// A slowExit takes its time over each name.
type slowExit struct {
	Exit
	takes time.Duration
}

func (e slowExit) LookUp(ctx context.Context, name string) ([]netip.Addr, error) {
	time.Sleep(e.takes)
	return e.Exit.LookUp(ctx, name)
}

func TestABurstOfLookUpsChangesNoAnswer(t *testing.T) {
	for _, c := range []struct {
		domain string
		count  int
		exist  bool
	}{{"live.guest.ir", 300, false}, {"live.guest.ir", 1000, false}, {"com.cdn.ir", 300, true}} {
		synctest.Test(t, func(t *testing.T) {
			o := searching(t, rules.Tunnel, "direct ir", slowExit{&internet{hosts: "*.live host*.com.cdn.ir"}, 210 * time.Millisecond})
			o.guest = true
			var asking sync.WaitGroup
			for i := range c.count {
				asking.Go(func() { o.expect(c.exist, fmt.Sprint("host", i, ".", c.domain)) })
			}
			asking.Wait()
			time.Sleep(checkLasts)
		})
	}
}

func TestAnOutageLeavesWhatTheExitHasSaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := searching(t, rules.Tunnel, "direct ir\ndirect isp.test", &internet{hosts: "shop.com.cdn.ir secret.live"})
		o.guest = true
		for round := range 3 {
			if round == 1 {
				o.Exit = outage{t}
			}
			o.expect(true, "shop.com.cdn.ir", "db.prod.isp.test")
			o.expect(false, "secret.live.guest.ir")
			time.Sleep(time.Minute)
		}
	})
}

func TestANameThatTheExitsAnswersDenyLeadsToNoOtherHost(t *testing.T) {
	for _, ruleText := range []string{"direct ir\ndirect isp.test", "direct ir"} {
		withAndWithoutAnExit(t, "git.dev *.isp.test", func(t *testing.T, exit Exit) {
			o := searching(t, rules.Tunnel, ruleText, exit)
			o.guest = true
			o.expect(false, "shop.com.cdn.ir", "shop.com.cdn.ir.isp.test")
			if strings.Contains(ruleText, "isp.test") {
				o.expect(false, "git.dev.isp.test", "git.dev.isp.test.isp.test")
			}
		})
	}
}

// Release 0.3 found each of these. In these conditions nothing tells them from a search that would reveal a name.
func TestADirectHostThatLooksLikeASearchNeedsNoExit(t *testing.T) {
	testkit.KnownLimit(t, `^(shop\.com\.cdn\.ir|git\.dev\.isp\.test|api\.app\.bank\.ir) exists: false$`, "with --tun, a direct host that reads as a site with a search domain after it is not found unless the exit has found it")
	withAndWithoutAnExit(t, "git.dev api.app *.cdn.ir", func(t *testing.T, exit Exit) {
		o := searching(t, rules.Tunnel, "direct ir\ndirect isp.test", exit)
		o.expect(true, "shop.com.cdn.ir")
		o.guest = true
		o.expect(true, "git.dev.isp.test", "api.app.bank.ir", "www.isp.test", "www.bank.ir")
	})
}

func TestASlowResolverAtTheExitIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := searching(t, rules.Tunnel, "direct ir", slowExit{&internet{hosts: "secret.live"}, 2 * time.Second})
		o.guest, o.Connected = true, func() bool { return true }
		o.expect(false, "secret.live.guest.ir")
		o.expect(true, "db.prod.guest.ir")
		time.Sleep(checkLasts)
	})
}

func TestAMissingHostOfASiteIsNotSoughtInTheClear(t *testing.T) {
	o := searching(t, rules.Tunnel, "direct isp.test", &internet{})
	for name, isShort := range map[string]bool{"ww.secret.live": false, "db.prod": true} {
		o.expect(true, name)
		o.Vet(failing(dnsmessage.RCodeNameError)(query(t, name, dnsmessage.TypeA)))
		o.expect(isShort, name+".isp.test")
	}
	o.DNS = netip.AddrPort{}
	o.expect(false, "turn.secret.live", "turn.secret.live.isp.test")
}

func TestNotEveryLabelUnderSomeCountriesIsASite(t *testing.T) {
	o := searching(t, rules.Tunnel, "direct isp.test", &internet{})
	o.expect(true, "db1.pg.isp.test", "v2.api.np.isp.test")
	o.expect(false, "secret.com.np.isp.test")
}

func TestASearchTakesNoSitePastARegularExpression(t *testing.T) {
	o := searching(t, rules.Direct, "", &internet{})
	testkit.Check(t, o.Rules.ReadList(rules.Tunnel, strings.NewReader(`regexp:^secret\.live$`), nil))
	o.expect(false, "secret.live.guest.test")
	o.expect(true, "other.live.guest.test")
}

// A forwarder that answers for .lan itself passes on only the search.
func TestASearchForALocalNameIsDeniedThoughItsFirstTryWasNotSeen(t *testing.T) {
	exit := &internet{hosts: "*"}
	o := searching(t, rules.Tunnel, "", exit)
	o.DNS = netip.AddrPort{}
	if o.expect(false, "printer.lan.isp.test"); exit.asked != nil {
		t.Errorf("the exit was told of %v", exit.asked)
	}
}

func TestARealHostThatBeginsWithALocalNameExists(t *testing.T) {
	testkit.KnownLimit(t, `^nas\.lan\.isp\.test exists: false$`, "with --tun, a host such as nas.lan.corp.example is not found if corp.example is a search domain")
	searching(t, rules.Tunnel, "", &internet{hosts: "nas.lan.isp.test nas.isp.test"}).expect(true, "nas.lan.isp.test", "nas.isp.test")
}
