package daemon

import (
	"errors"
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front/rules"
)

func TestAStandInIsNeverDialledDirectly(t *testing.T) {
	w := &wholeDevice{router: &rules.Router{Rules: &rules.Set{Default: rules.Direct}}}
	for addr, want := range map[string]error{"243.1.2.3": errStandIn, "127.0.0.1": nil} {
		if err := w.permit(t.Context(), dest.Addr{Name: "site.test"}, netip.MustParseAddr(addr)); !errors.Is(err, want) {
			t.Errorf("%s: %v", addr, err)
		}
	}
}
