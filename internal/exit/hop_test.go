package exit

import (
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestAHopHearsOnlyFromItsRelayAndNeverOfItsAddress(t *testing.T) {
	route := innerRoute{called: dest.Addr{Name: fleet.InnerHost, Port: 8443}, at: testkit.Must(dest.Parse("192.0.2.4:443"))}
	from, payload, err := dest.Decode(route.disguise(route.at, []byte("reply")))
	if err != nil || from != route.called || string(payload) != "reply" {
		t.Errorf("the hop got %q from %v: %v", payload, from, err)
	}
	for _, stranger := range []string{"192.0.2.4:444", "192.0.2.5:443"} {
		if route.disguise(testkit.Must(dest.Parse(stranger)), []byte("probe")) != nil {
			t.Errorf("the hop heard from %s", stranger)
		}
	}
}
