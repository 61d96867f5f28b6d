package advice

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAdviceIsAboutAnAddress(t *testing.T) {
	at, movedFrom := netip.MustParseAddrPort("192.0.2.1:443"), netip.MustParseAddrPort("192.0.2.2:443")
	want := Rating{Kinds: Verdicts{Works, Blocked}, Weight: 9}
	a, err := Parse(Advice{{TagOf(at), want}}.Marshal())
	if err != nil || a.For(at) != want {
		t.Errorf("got %v, %v; want %v", a.For(at), err, want)
	}
	if got := a.For(movedFrom); got != (Rating{Weight: EvenWeight}) {
		t.Errorf("another address is rated %v", got)
	}
}

func TestNetworksAreCoarse(t *testing.T) {
	for addr, want := range map[string]string{
		"198.51.100.7": "198.51.0.0/16", "::ffff:198.51.3.4": "198.51.0.0/16", "2001:db8:1:2::3": "2001:db8::/32",
	} {
		if got := NetworkOf(netip.MustParseAddr(addr)).String(); got != want {
			t.Errorf("%s is in %s, want %s", addr, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Advice{{7, Rating{Kinds: Verdicts{Freezes, Works}, Weight: 1}}}.Marshal())
	f.Fuzz(func(t *testing.T, p []byte) {
		a, err := Parse(p)
		if err != nil {
			return
		}
		again, err := Parse(a.Marshal())
		if err != nil || !slices.Equal(a, again) || slices.ContainsFunc(a, func(e Entry) bool { return e.Weight == 0 }) {
			t.Errorf("%v became %v, %v", a, again, err)
		}
	})
}
