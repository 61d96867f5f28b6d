package daemon

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/routes"
)

func TestAResolverThatDoesNotAnswerYieldsToTheNext(t *testing.T) {
	var servers []netip.AddrPort
	for range 2 {
		silent := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer silent.Close()
		servers = append(servers, silent.LocalAddr().(*net.UDPAddr).AddrPort())
	}
	r := resolvers{readScopes: func() routes.Scopes { return routes.Scopes{"": servers} }}
	for i, step := range []struct {
		want  int
		fails bool
	}{{0, false}, {0, true}, {1, false}, {1, true}, {0, false}} {
		c := testkit.Must(r.dial(t.Context(), "udp", "127.0.0.53:53"))
		if _, isUDP := c.(net.PacketConn); !isUDP || c.RemoteAddr().String() != servers[step.want].String() {
			t.Fatalf("query %d went to %v", i, c.RemoteAddr())
		}
		if step.fails {
			_ = c.SetDeadline(time.Now().Add(20 * time.Millisecond))
			_, _ = c.Read(make([]byte, 1))
		}
		c.Close()
	}
}
