package daemon

import (
	"net"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/routes"
)

func TestAResolverThatIsSilentOrRefusesYieldsToTheNext(t *testing.T) {
	var servers []*net.UDPConn
	scopes := routes.Scopes{}
	for range 2 {
		server := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer server.Close()
		servers, scopes[""] = append(servers, server), append(scopes[""], server.LocalAddr().(*net.UDPAddr).AddrPort())
	}
	r := resolvers{readScopes: func() routes.Scopes { return scopes }}
	const silence = dnsmessage.RCode(15)
	for i, step := range []struct {
		asked int
		reply dnsmessage.RCode
	}{{0, dnsmessage.RCodeNameError}, {0, silence}, {1, dnsmessage.RCodeSuccess}, {1, dnsmessage.RCodeRefused}, {0, dnsmessage.RCodeServerFailure}, {1, silence}} {
		c := testkit.Must(r.dial(t.Context(), "udp", "127.0.0.53:53"))
		if _, isUDP := c.(net.PacketConn); !isUDP || c.RemoteAddr().String() != scopes[""][step.asked].String() {
			t.Fatalf("query %d went to %v", i, c.RemoteAddr())
		}
		if step.reply == silence {
			_ = c.SetDeadline(time.Now().Add(20 * time.Millisecond))
		} else {
			reply := dnsmessage.Message{Header: dnsmessage.Header{Response: true, RCode: step.reply}}
			testkit.Must(servers[step.asked].WriteTo(testkit.Must(reply.Pack()), c.LocalAddr()))
		}
		_, _ = c.Read(make([]byte, 512))
		c.Close()
	}
}
