package egress

import (
	"net"
	"net/netip"
	"testing"
)

func TestConnectionsLeaveFromTheExitsAddress(t *testing.T) {
	cfg, l := loopback, listenTCP(t)
	cfg.Source = netip.MustParseAddr("127.0.0.2")
	connect(t, New(cfg), tcpAddr(l), 1)
	if from := accept(t, l).RemoteAddr().(*net.TCPAddr).AddrPort(); from.Addr() != cfg.Source {
		t.Errorf("the connection came from %v", from)
	}
}
