package hop

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestALineThatGoesAwayAtTheStartEndsNoHop(t *testing.T) {
	taken := testkit.Must(net.Listen("tcp4", "127.0.0.1:0"))
	defer taken.Close()
	ports := []netip.AddrPort{netip.MustParseAddrPort(taken.Addr().String())}

	gone := &Hop{config: Config{Ports: ports, UsersOn: "gone0"}}
	if err := gone.openFirstPorts(t.Context()); err != nil || !strings.Contains(gone.Warning(), "cannot reach") {
		t.Errorf("with its line gone, the hop gave %v, and warns %q", err, gone.Warning())
	}
	present := &Hop{config: Config{Ports: ports, UsersOn: "lo"}}
	if err := present.openFirstPorts(t.Context()); err == nil {
		t.Error("a port that is taken was no error")
	}
}
