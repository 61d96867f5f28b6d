package core

import (
	"errors"
	"net/netip"
	"testing"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	"larchway.example/larchway/internal/front/rules"
)

func TestAStandInIsNeverDialledDirectly(t *testing.T) {
	c := New(Config{Rules: &rules.Set{Default: rules.Direct}})
	for addr, want := range map[string]error{"243.1.2.3": errStandIn, "198.19.2.3": errStandIn, "127.0.0.1": nil} {
		if err := c.permit(t.Context(), dest.Addr{Name: "site.test"}, netip.MustParseAddr(addr)); !errors.Is(err, want) {
			t.Errorf("%s: %v", addr, err)
		}
	}
}

func TestAGuestsListedNameThatIsForgedToLoopbackIsTunnelled(t *testing.T) {
	c := New(Config{Rules: new(rules.Set)})
	c.config.Rules.SetDomestic(testkit.Must(rules.ParseDomestic([]byte("ru\n"))))
	c.names.Bypass = loneHost{}
	for _, forged := range []string{"127.0.0.1", "0.0.0.0", "243.1.2.3"} {
		err := c.permit(device.AsGuest(t.Context()), dest.Addr{Name: "blocked.ru"}, netip.MustParseAddr(forged))
		if !errors.As(err, new(front.Detour)) {
			t.Errorf("%s: %v", forged, err)
		}
	}
}

func TestATunnelThatLacksAStandbyOrSpeedHasNoOutage(t *testing.T) {
	for state, want := range map[report.State]bool{report.NoStandby: true, report.Limited: true, report.NoNetwork: false} {
		if carries(state) != want {
			t.Errorf("%s: %v", state, !want)
		}
	}
}
