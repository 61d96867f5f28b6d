package names

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
)

func expectLocalHostInALongBurst(t *testing.T, name string, known bool) {
	synctest.Test(t, func(t *testing.T) {
		r := ruled(t, rules.Direct, "direct home.arpa")
		r.LANs, r.System = everywhere{}, (&internet{hosts: "*"}).LookUp
		if known {
			meaning(t, r, name)
		}
		for i := range 100 {
			r.Answer(query(t, fmt.Sprint("site", i, ".test"), dnsmessage.TypeA), router, false)
		}
		if got := meaning(t, r, name); got != "192.0.2.1" {
			t.Errorf("it is at %s", got)
		}
		time.Sleep(longWait + time.Second)
		if got := meaning(t, r, name); got != "192.0.2.1" {
			t.Errorf("after the burst, it is still at %s", got)
		}
	})
}

func TestAKnownLocalHostGetsItsAddressInAnyBurst(t *testing.T) {
	expectLocalHostInALongBurst(t, "nas.test", true)
}

func TestANewLocalHostGetsItsAddressInAnyBurst(t *testing.T) {
	testkit.KnownIssue(t, `^it is at nas\.test$`, "while a router looks up 24 direct names, a guest that is the first to look up a local host is refused a connection to it")
	expectLocalHostInALongBurst(t, "nas.test", false)
}

type nowhere struct{ everywhere }

func (nowhere) IsNear(netip.Addr) bool { return false }

func TestAPrivateHostHasItsAddressIfThatGoesDirectToo(t *testing.T) {
	for byDefault, want := range map[rules.Action]string{rules.Direct: "192.168.100.1", rules.Tunnel: "modem.test"} {
		synctest.Test(t, func(t *testing.T) {
			r := ruled(t, byDefault, "direct modem.test")
			r.LANs, r.System = nowhere{}, func(context.Context, string) ([]netip.Addr, error) {
				return []netip.Addr{netip.MustParseAddr("192.168.100.1")}, nil
			}
			if got := meaning(t, r, "modem.test"); got != want {
				t.Errorf("it is at %s, want %s", got, want)
			}
		})
	}
}

type allOwn struct{ machine }

func (*allOwn) IsOwn(netip.Addr) bool { return true }

func TestTheMachinesOwnNameHasItsAddressButNotLoopback(t *testing.T) {
	r := ruled(t, rules.Tunnel, "direct git.test")
	r.LANs, r.Bypass = nowhere{}, new(allOwn)
	if got := r.nearOnes("git.test", []netip.Addr{netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("192.168.1.1"), netip.MustParseAddr("2001:db8::1")}); fmt.Sprint(got) != "[192.168.1.1]" {
		t.Errorf("it is at %v", got)
	}
}

func TestTheDomesticListLeadsNobodyToAHostOnTheLAN(t *testing.T) {
	for name, want := range map[string]string{"strangers.ru": "strangers.ru", "mine.ru": "192.168.1.5"} {
		synctest.Test(t, func(t *testing.T) {
			r := ruled(t, rules.Tunnel, "direct mine.ru\ndirect 192.168.0.0/16")
			r.Rules.SetDomestic(testkit.Must(rules.ParseDomestic([]byte("ru\n"))))
			r.LANs, r.System = everywhere{}, func(context.Context, string) ([]netip.Addr, error) {
				return []netip.Addr{netip.MustParseAddr("192.168.1.5")}, nil
			}
			if got := meaning(t, r, name); got != want {
				t.Errorf("%s is at %s, want %s", name, got, want)
			}
		})
	}
}

func TestAStrayPrivateRecordHidesNoPublicOne(t *testing.T) {
	r := ruled(t, rules.Direct, "")
	r.LANs = nowhere{}
	for _, public := range []string{"192.0.2.1", "2001:db8::1"} {
		if got := r.nearOnes("shop.test", []netip.Addr{netip.MustParseAddr(public), netip.MustParseAddr("10.20.30.40")}); got != nil {
			t.Errorf("it is at %v, and not at %s", got, public)
		}
	}
}

func TestAHostWithALocalNameGetsItsAddressInAnyBurst(t *testing.T) {
	expectLocalHostInALongBurst(t, "nas.corp", false)
	expectLocalHostInALongBurst(t, "nas.home.arpa", false)
}

func TestNoNameLeadsAGuestToAPrivateHost(t *testing.T) {
	r := &Resolver{LANs: nowhere{}}
	for addr, kept := range map[string]bool{"10.0.0.1": true, "100.64.0.1": true, "169.254.7.1": true, "fd00::1": true, "192.0.2.1": false} {
		if r.KeepsFromGuests(netip.MustParseAddr(addr)) != kept {
			t.Errorf("%s is kept from guests: %v", addr, !kept)
		}
	}
}
