package middlebox

import (
	"net/netip"
	"testing"
	"time"
)

func TestEachProviderHasRulesOfItsOwn(t *testing.T) {
	policy, err := Parse("open,freeze=50%,providers=3,provider.2.block=25%,provider.3.block-udp=true")
	if err != nil {
		t.Fatal(err)
	}
	var relays []netip.AddrPort
	for i := range byte(20) {
		relays = append(relays, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, i}), 443))
	}
	e, now := New(Config{Policy: policy, Seed: 1, Relays: relays}), time.Unix(0, 0)
	lists := map[[20]bool]bool{}
	for provider, want := range []struct{ frozen, blocked int }{{10, 0}, {10, 5}, {0, 20}} {
		client := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(provider), 0, 1}), 5000)
		var freezes [20]bool
		causes := map[Cause]int{}
		for i, relay := range relays {
			var v Verdict
			for range 30 {
				v = e.Handle(now, Packet{Flow: FlowKey{Proto: UDP, Client: client, Relay: relay}, Dir: Up, Size: 1028, Payload: 1000})
			}
			causes[v.Cause]++
			freezes[i] = e.Treatment(client.Addr(), relay).Freezes
		}
		if causes[CauseFrozen] != want.frozen || causes[CauseBlocked] != want.blocked {
			t.Errorf("provider %d: %v, want %+v", provider+1, causes, want)
		}
		lists[freezes] = true
	}
	if len(lists) != 3 {
		t.Error("two providers freeze the same relays")
	}
	if _, err := Parse("open,providers=2,provider.3.block=1%"); err == nil {
		t.Error("a rule for a provider that does not exist was accepted")
	}
}

func TestEachProviderTreatsASpareAddressAsItDoesTheFirst(t *testing.T) {
	policy, err := Parse("open,freeze=50%,providers=3,provider.2.block=25%")
	if err != nil {
		t.Fatal(err)
	}
	c := Config{Policy: policy, Seed: 1, Spares: map[netip.AddrPort]netip.AddrPort{}}
	for i := range byte(20) {
		first := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, i}), 443)
		c.Relays = append(c.Relays, first)
		c.Spares[netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, i}), 443)] = first
	}
	e := New(c)
	for provider := range byte(3) {
		subscriber := netip.AddrFrom4([4]byte{10, provider, 0, 1})
		for spare, first := range c.Spares {
			if got, want := e.Treatment(subscriber, spare), e.Treatment(subscriber, first); got != want {
				t.Errorf("provider %d: %v gets %+v, and %v gets %+v", provider+1, spare, got, first, want)
			}
		}
	}
}
