package daemon

import (
	"errors"
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/rules"
)

func TestAForwardNeverDialsItself(t *testing.T) {
	port := ft.Serve(t, ft.Echo)
	own := forwardPorts{netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)}
	for _, host := range []string{"127.0.0.1", "0.0.0.0", "localhost"} {
		to := testkit.Must(dest.New(host, port))
		if _, err := own.guard(front.Direct{}).Dial(t.Context(), to); err == nil {
			t.Errorf("%s was dialled", host)
		}
		if err := own.check([]Forward{{To: to}}, &rules.Set{Default: rules.Direct}); !errors.Is(err, errLoop) {
			t.Errorf("a direct forward to %s: %v", host, err)
		}
		testkit.Check(t, own.check([]Forward{{To: to}}, new(rules.Set)))
	}
}
