package names

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
)

// visited returns a resolver that has given out so many stand-ins, in an order that is the same in each run, and the last of them.
func visited(count int) (r *Resolver, last netip.AddrPort) {
	r = &Resolver{Bypass: &machine{}}
	r.standIns.place.stored.Seed[0] = 1
	for i := range count {
		last = netip.AddrPortFrom(r.standIns.assign(fmt.Sprint(i, ".test")), 443)
	}
	return r, last
}

func host(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{172, 17, byte(n >> 8), byte(n)}), 40000)
}

// scan tries every usual address in a minute, from so many hosts in turn, and returns how many led to a site.
func scan(r *Resolver, hosts int) (found int) {
	for i, addr := 0, usualRange.Addr(); usualRange.Contains(addr); i, addr = i+1, addr.Next() {
		if i%1100 == 0 {
			time.Sleep(time.Second)
		}
		if r.AdmitsGuest("tcp", host(i%hosts), netip.AddrPortFrom(addr, 443)) {
			found++
		}
	}
	return found
}

func TestAGuestCannotFindTheSitesThatOthersVisit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := visited(1)
		if found := scan(r, 1); found > 0 {
			t.Error("the one site was found")
		}
		for hosts, most := range map[int]int{1: 10, 1 << 16: 60} {
			r, _ = visited(maxNames)
			if found := scan(r, hosts); found > most {
				t.Errorf("from %d addresses, %d of %d sites were found", hosts, found, maxNames)
			}
		}
	})
}

// routerWith returns a machine with guests, for which every site is at 192.0.2.1.
func routerWith(t *testing.T, byDefault rules.Action, ruleText string) *Resolver {
	r, sites := ruled(t, byDefault, ruleText), &internet{hosts: "*"}
	r.LANs, r.Exit, r.System = nowhere{}, sites, sites.LookUp
	r.standIns.place.stored.Seed[0] = 1
	return r
}

// foundAfterBrowsing has a router's own forwarder look up as many sites as it can remember, and returns how many a scan finds.
func foundAfterBrowsing(t *testing.T, r *Resolver) int {
	for i := range maxNames {
		name := fmt.Sprint(i, ".test")
		if got := meaning(t, r, name); got != name && got != "192.0.2.1" {
			t.Fatalf("%s is at %s", name, got)
		}
	}
	r.Bypass = &machine{}
	return scan(r, 1<<16)
}

func TestAGuestsFirstGuessesFindNoSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, r := range map[string]*Resolver{
			"with no rule":           routerWith(t, rules.Tunnel, ""),
			"that a rule tunnels":    routerWith(t, rules.Tunnel, "tunnel test"),
			"that are direct":        routerWith(t, rules.Tunnel, "direct test\ndirect 192.0.2.0/24"),
			"that are not on a list": routerWith(t, rules.Direct, "tunnel example"),
		} {
			if found := foundAfterBrowsing(t, r); found > 0 {
				t.Errorf("%d sites %s were found", found, name)
			}
		}
	})
}

func TestAGuestsFirstGuessesFindNoSiteFromAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := routerWith(t, rules.Tunnel, "")
		r.Exit, r.Connected = outage{t}, func() bool { return false }
		if found := foundAfterBrowsing(t, r); found > 0 {
			t.Errorf("%d sites were found", found)
		}
		r.Connected = func() bool { return true }
		if meaning(t, r, "0.test"); !usualRange.Contains(r.standIns.assignSpare("0.test")) {
			t.Error("an exit that is only slow leaves a guest with Windows no address")
		}
	})
}

func TestAGuestsFirstGuessesFindNoSiteThatHasARule(t *testing.T) {
	testkit.KnownIssue(t, `^a few sites were found`, "with --tun, a guest that guesses stand-in addresses reaches a few of the sites whose names the rules treat otherwise than their addresses, or that the exit was slow to look up")
	synctest.Test(t, func(t *testing.T) {
		const ceiling = 60
		if found := foundAfterBrowsing(t, routerWith(t, rules.Direct, "tunnel test")); found > ceiling {
			t.Errorf("the ration does not hold: %d sites", found)
		} else if found > 0 {
			t.Errorf("a few sites were found: %d", found)
		}
	})
}

func TestANameKeepsItsStandInIfItsAddressWouldFareOtherwise(t *testing.T) {
	for _, c := range []struct {
		byDefault    rules.Action
		rules, other string
	}{
		{rules.Tunnel, "tunnel site.test\ndirect 192.0.2.0/24", ""},
		{rules.Tunnel, "tunnel site.test\nblock 192.0.2.0/24", ""},
		{rules.Tunnel, "direct site.test", ""},
		{rules.Direct, "tunnel site.test", ""},
		{rules.Direct, "tunnel 192.0.2.0/24", ""},
		{rules.Direct, "tunnel 2001:db8::/32", "2001:db8::1"},
		{rules.Direct, "tunnel 198.51.100.0/24", "198.51.100.1"},
		{rules.Direct, "", "10.0.0.1"},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, addrs := routerWith(t, c.byDefault, c.rules), []netip.Addr{netip.MustParseAddr("192.0.2.1")}
			if c.other != "" {
				addrs = append(addrs, netip.MustParseAddr(c.other))
			}
			r.System = func(context.Context, string) ([]netip.Addr, error) { return addrs, nil }
			if got := meaning(t, r, "site.test"); got != "site.test" {
				t.Errorf("%+v: it is at %s", c, got)
			}
		})
	}
}

func TestADirectNameKeepsItsStandInOnANetworkWithoutIPv4(t *testing.T) {
	r := routerWith(t, rules.Direct, "")
	r.Bypass = new(cutOffMachine)
	if got := r.directOnes(t.Context(), []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("64:ff9b::192.0.2.1")}); got != nil {
		t.Errorf("it is at %v", got)
	}
}

func TestOnlyAGuestThatGuessesIsKeptFromItsSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, site := visited(1)
		for i := range 1000 { // a program keeps trying the addresses that it had before a reboot
			r.AdmitsGuest("udp", host(1), netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(i % 20), 0}), 443))
		}
		if !r.AdmitsGuest("tcp", host(1), site) {
			t.Error("a guest with old addresses was refused")
		}
		if scan(r, 1); r.AdmitsGuest("tcp", host(0), site) || !r.AdmitsGuest("tcp", host(1), site) {
			t.Error("the wrong guest was refused")
		}
		if time.Sleep(guessEvery); !r.AdmitsGuest("tcp", host(0), site) {
			t.Error("it is still refused after it has stopped")
		}
	})
}

func TestWithNoWindowsToServeStandInsAreTooManyToTry(t *testing.T) {
	r := new(Resolver)
	r.ServeNoWindows()
	if addr := r.standIns.assign("site.test"); !spareRange.Contains(addr) || r.standIns.assign("site.test") != addr {
		t.Errorf("it is at %v", addr)
	}
}

func TestManyGuestsWithOldAddressesShutNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, site := visited(1)
		for round := range 20 {
			for i := range 240 { // twelve guests, each of which retries twenty
				r.AdmitsGuest("tcp", host(i%12), netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(i), 0}), 443))
			}
			if !r.AdmitsGuest("tcp", host(0), site) || !r.AdmitsGuest("tcp", host(99), site) {
				t.Fatalf("a guest was refused after %d rounds", round+1)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

// runIn returns a resolver that knows only what a state folder holds, as after a reboot.
func runIn(t *testing.T, dir string) *Resolver {
	r := &Resolver{Bypass: &machine{}}
	r.KeepPlace(dir)
	r.standIns.place.stored.Seed[0] = 1
	t.Cleanup(r.Close)
	return r
}

// browse looks up so many new names, and returns the addresses of 100 favourites that it keeps in use meanwhile.
func browse(r *Resolver, count int) (favourites []netip.Addr) {
	for i := range count {
		if i%1000 == 0 {
			favourites = nil
			for j := range 100 {
				favourites = append(favourites, r.standIns.assign(fmt.Sprint(j, ".favourite.test")))
			}
		}
		r.standIns.assign(fmt.Sprint(i, ".test"))
	}
	return favourites
}

func TestAddressesThatAGuestWasGivenAreNoGuesses(t *testing.T) {
	testkit.Slow(t)
	for _, c := range []struct{ before, reboots, after int }{{1, 1, 1}, {1, 5, 1}, {2 * maxNames, 1, 1}, {1, 0, maxNames}} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			r := runIn(t, dir)
			old, site := browse(r, c.before), netip.Addr{}
			for range c.reboots {
				r.Close()
				r = runIn(t, dir)
				r.standIns.assign("first.test")
			}
			for i := range c.after {
				site = r.standIns.assign(fmt.Sprint(i, ".new.test"))
			}
			for _, addr := range old {
				if r.AdmitsGuest("tcp", host(0), netip.AddrPortFrom(addr, 443)) {
					t.Fatalf("%+v: %v leads to a site", c, addr)
				}
			}
			if !r.AdmitsGuest("tcp", host(0), netip.AddrPortFrom(site, 443)) {
				t.Errorf("%+v: the guest was refused", c)
			}
		})
	}
}

func TestAnAddressThatWasLongInUseLeadsNowhereAfterAReboot(t *testing.T) {
	testkit.Slow(t)
	dir := t.TempDir()
	r := runIn(t, dir)
	old := browse(r, 1)
	r.standIns.place.next = (blocks - 1) * perBlock // as after 65,000 names
	r.standIns.assign("last.test")
	r.Close()
	r = runIn(t, dir)
	for i := range 2 * perBlock {
		if addr := r.standIns.assign(fmt.Sprint(i, ".new.test")); slices.Contains(old, addr) {
			t.Fatalf("%v leads to another site", addr)
		}
	}
}

func TestFormerAddressesHelpNoGuestToGuess(t *testing.T) {
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		// patience returns how long a guest takes to try every address, if it never overdraws its ration.
		patience := func(names int) time.Duration {
			r, _ := visited(names)
			own, began := netip.AddrPortFrom(r.standIns.assign("own.test"), 443), time.Now()
			for _, n := range slices.Sorted(slices.Values(r.standIns.place.shuffled())) {
				for !r.AdmitsGuest("tcp", host(0), own) {
					time.Sleep(guessEvery)
				}
				r.AdmitsGuest("tcp", host(0), netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(n >> 8), byte(n)}), 443))
			}
			return time.Since(began)
		}
		if without, with := patience(maxNames-1), patience(maxNames+maxFormer); with < without || without < 6*24*time.Hour {
			t.Errorf("it takes %v with former addresses, and %v without", with, without)
		} else {
			t.Log(with, without)
		}
	})
}

func TestAGuestWithManyOldAddressesStillReachesNewOnes(t *testing.T) {
	testkit.KnownIssue(t, `^it was refused for a while`, "with --tun, a guest that tries over 32 stand-ins of which the client has no record is refused others for a while")
	synctest.Test(t, func(t *testing.T) {
		r, site := visited(1)
		for i := range 40 {
			r.AdmitsGuest("tcp", host(0), netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(i), 0}), 443))
		}
		if !r.AdmitsGuest("tcp", host(0), site) {
			t.Error("it was refused for a while")
		}
		time.Sleep(2 * guessEvery)
		if !r.AdmitsGuest("tcp", host(0), site) {
			t.Error("the refusal lasts")
		}
	})
}
