package names

import (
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

// afterBrowsing returns a router whose own forwarder has looked up as many sites as it can remember.
func afterBrowsing(t *testing.T, ruleText string) *Resolver {
	r := ruled(t, rules.Tunnel, ruleText)
	r.Bypass, r.LANs, r.Exit = &machine{}, nowhere{}, &internet{hosts: "*"}
	r.standIns.place.stored.Seed[0] = 1
	for i := range maxNames {
		meaning(t, r, fmt.Sprint(i, ".test"))
	}
	return r
}

func TestAGuestsFirstGuessesFindNoSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if found := scan(afterBrowsing(t, ""), 1<<16); found > 0 {
			t.Errorf("%d sites were found", found)
		}
	})
}

func TestAGuestsFirstGuessesFindNoSiteThatHasARule(t *testing.T) {
	testkit.KnownIssue(t, `^a few sites were found`, "with --tun, a guest that guesses stand-in addresses reaches a few of the sites that have a rule, or were looked up in an outage")
	synctest.Test(t, func(t *testing.T) {
		const ceiling = 60
		if found := scan(afterBrowsing(t, "tunnel test"), 1<<16); found > ceiling {
			t.Errorf("the ration does not hold: %d sites", found)
		} else if found > 0 {
			t.Errorf("a few sites were found: %d", found)
		}
	})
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
