package names

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// miss has a guest try an address that is never a stand-in.
func miss(r *Resolver, guest int) {
	r.AdmitsGuest("tcp", host(guest), netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(guest), 0}), 443))
}

func TestAScanFindsNoSiteThatWasLookedUpEarlier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, hosts := range []int{1, 1 << 16} {
			r, _ := visited(maxNames)
			time.Sleep(openFor)
			miss(r, 0)
			miss(r, hosts-1)
			if found := scan(r, hosts); found > 0 {
				t.Errorf("from %d addresses, %d sites were found", hosts, found)
			}
		}
	})
}

// The guest guesses within all rations for an hour, while others look up a new name every few seconds.
func TestAnHourOfGuessingFindsFewSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := visited(maxNames)
		time.Sleep(openFor)
		found, addr := 0, usualRange.Addr()
		for i := range 2880 {
			time.Sleep(guessEvery / rations)
			if i%4 == 0 {
				r.standIns.assign(fmt.Sprint(i, ".new.test"))
			}
			addr = addr.Next()
			if r.AdmitsGuest("tcp", host(i), netip.AddrPortFrom(addr, 443)) {
				found++
			}
		}
		t.Log(found)
		if found > 5 {
			t.Errorf("%d sites were found", found)
		}
	})
}

func TestASuspectedGuestKeepsItsOwnSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, own := visited(1)
		others := netip.AddrPortFrom(r.standIns.assign("others.test"), 443)
		r.AdmitsGuest("udp", host(0), own)
		r.AdmitsGuest("tcp", host(1), others)
		time.Sleep(time.Hour)
		miss(r, 0)
		if !r.AdmitsGuest("udp", host(0), own) {
			t.Error("it lost a site that it had used")
		}
		if r.AdmitsGuest("tcp", host(0), others) {
			t.Error("it reached another guest's site")
		}
		r.standIns.assign("others.test")
		time.Sleep(time.Minute)
		if !r.AdmitsGuest("tcp", host(0), others) {
			t.Error("it was refused a site that it has looked up")
		}
	})
}

func TestAGuestMayFirstUseAStandInLongAfterItsLookUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, site := visited(1)
		time.Sleep(time.Hour)
		miss(r, 0)
		if !r.AdmitsGuest("tcp", host(1), site) {
			t.Error("it was refused for one other guest's miss")
		}
		miss(r, 2)
		time.Sleep(suspectedFor)
		if !r.AdmitsGuest("tcp", host(0), site) {
			t.Error("the suspicion lasts")
		}
	})
}

// behindNAT shows all guests by one address, and tells them apart by their ports.
type behindNAT struct {
	machine
	asked int
}

func (m *behindNAT) Sender(_ string, src, _ netip.AddrPort) netip.Addr {
	m.asked++
	return host(int(src.Port())).Addr()
}

func TestGuestsBehindANATAreToldApartOnceAFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, site := visited(1)
		nat := new(behindNAT)
		r.Bypass = nat
		first, second := netip.AddrPortFrom(host(0).Addr(), 1), netip.AddrPortFrom(host(0).Addr(), 2)
		for range 1000 {
			r.AdmitsGuest("udp", first, site)
		}
		if nat.asked != 1 {
			t.Errorf("the kernel was asked %d times", nat.asked)
		}
		time.Sleep(openFor)
		r.AdmitsGuest("udp", second, netip.AddrPortFrom(usualRange.Addr(), 443))
		if r.AdmitsGuest("udp", second, site) || !r.AdmitsGuest("udp", first, site) {
			t.Error("the wrong guest was refused")
		}
	})
}
