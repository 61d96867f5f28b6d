package names

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/rules"
)

func ruled(t *testing.T, byDefault rules.Action, ruleText string) *Resolver {
	r := &Resolver{Rules: &rules.Set{Default: byDefault}}
	testkit.Check(t, r.Rules.Read(strings.NewReader(ruleText)))
	return r
}

func vetted(t *testing.T, r *Resolver, reply []byte) (m dnsmessage.Message) {
	testkit.Check(t, m.Unpack(r.Vet(reply)))
	return m
}

func TestAnAddressThatWasNotAskedForMeetsTheRules(t *testing.T) {
	target := dnsmessage.MustNewName("sip.secret.test.")
	var m dnsmessage.Message
	testkit.Check(t, m.Unpack(new(questionOf(query(t, "_sip._tcp.calls.test", dnsmessage.TypeSRV))).reply(dnsmessage.RCodeSuccess, &dnsmessage.SRVResource{Target: target})))
	m.Additionals = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: target}, Body: &dnsmessage.AResource{A: [4]byte{192, 0, 2, 1}}}}
	for ruleText, added := range map[string]int{"tunnel secret.test": 0, "block secret.test": 0, "direct 192.0.2.0/24": 0, "direct other.test": 1} {
		if got := vetted(t, ruled(t, rules.Tunnel, ruleText), testkit.Must(m.Pack())); len(got.Answers) != 1 || len(got.Additionals) != added {
			t.Errorf("%s: %v and %v", ruleText, got.Answers, got.Additionals)
		}
	}
}

func TestAPrivateAddressIsGivenOnlyIfTheExitDoesNotServeItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reply := new(questionOf(query(t, "wiki.test", dnsmessage.TypeA))).reply(dnsmessage.RCodeSuccess, &dnsmessage.AResource{A: [4]byte{10, 20, 0, 5}})
		for exit, hidden := range map[Exit]bool{&internet{hosts: "wiki.test"}: true, outage{t}: true, &internet{}: false, slowExit{&internet{}, 2 * time.Second}: false} {
			if addr := addressesIn(vetted(t, &Resolver{Exit: exit}, reply).Answers[0].Body)[0]; IsStandIn(addr) != hidden {
				t.Errorf("with the exit %+v, it is at %v", exit, addr)
			}
		}
	})
}

func TestAResolverOutsideDoesNotDenyADirectName(t *testing.T) {
	r := ruled(t, rules.Tunnel, "direct office.lan\ndirect corp.test")
	if r.Answer(query(t, "nas.office.lan", dnsmessage.TypeTXT), openResolver, false).PassTo.IsValid() {
		t.Error("a local name was sent out")
	}
	for name, want := range map[string]dnsmessage.RCode{"nas.corp.test": dnsmessage.RCodeSuccess, "other.test": dnsmessage.RCodeNameError} {
		if got := vetted(t, r, failing(dnsmessage.RCodeNameError)(query(t, name, dnsmessage.TypeTXT))).RCode; got != want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestAnOpenResolverIsAskedForOtherRecordsThoughAddressesGoDirect(t *testing.T) {
	if ruled(t, rules.Direct, "").Answer(query(t, "site.test", dnsmessage.TypeMX), openResolver, false).PassTo != openResolver {
		t.Error("it was not asked")
	}
}

func TestAStandInsNameIsNotSearchedAgain(t *testing.T) {
	o, system := searching(t, rules.Direct, "direct bank.test", nil), &internet{hosts: "*"}
	o.System, o.settings.Dots = system.LookUp, 5
	direct := front.Direct{LookUp: o.LookUpDirect, Permit: func(context.Context, dest.Addr, netip.Addr) error { return front.ErrBlocked }}
	for _, name := range []string{"bank.test", "shop.test"} {
		_, _ = o.Translating(direct).Dial(t.Context(), dest.Addr{IP: o.standIns.assign(name), Port: 443})
	}
	if fmt.Sprint(system.asked) != "[bank.test. shop.test.]" {
		t.Errorf("the system was asked for %v", system.asked)
	}
}

// everywhere is a router that has every address on one of its networks.
type everywhere struct{}

func (everywhere) HasGuests() bool        { return true }
func (everywhere) IsNear(netip.Addr) bool { return true }

func TestOnARouterOnlyADirectLocalHostGetsItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := ruled(t, rules.Direct, "tunnel secret.test")
		r.LANs, r.System = everywhere{}, (&internet{hosts: "nas.test secret.test"}).LookUp
		for name, want := range map[string]string{"nas.test": "192.0.2.1", "secret.test": "secret.test", "only-mail.test": "only-mail.test"} {
			if got := meaning(t, r, name); got != want {
				t.Errorf("%s is at %s", name, got)
			}
		}
	})
}

func TestARouterWaitsForASlowLocalNameButNotForABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := ruled(t, rules.Direct, "")
		r.LANs, r.System = everywhere{}, slowExit{&internet{hosts: "*"}, 2 * time.Second}.LookUp
		if got := meaning(t, r, "nas.test"); got != "192.0.2.1" {
			t.Errorf("it is at %s", got)
		}
		for i := range 100 {
			if waits := r.Answer(query(t, fmt.Sprint("site", i, ".test"), dnsmessage.TypeA), router, false).Reply == nil; waits != (i < maxEarly) {
				t.Errorf("query %d waits: %v", i, waits)
			}
		}
	})
}

func TestALocalHostGetsItsAddressDuringABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := ruled(t, rules.Direct, "")
		r.LANs, r.System = everywhere{}, (&internet{hosts: "*"}).LookUp
		for i := range 12 {
			r.Answer(query(t, fmt.Sprint("site", i, ".test"), dnsmessage.TypeA), router, false)
		}
		if got := meaning(t, r, "nas.test"); got != "192.0.2.1" {
			t.Errorf("it is at %s", got)
		}
	})
}
