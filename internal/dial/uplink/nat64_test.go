package uplink

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/lease"
)

func TestThePrefixIsAskedOfTheResolverThatTheCallerChooses(t *testing.T) {
	pc := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer pc.Close()
	go testkit.ServeDNS(pc, func(dnsmessage.Question) netip.Addr { return netip.MustParseAddr("2001:db8:64::c000:aa") })
	f := Finder{
		Control: func(string, string, syscall.RawConn) error { return net.ErrClosed }, // so the system's is never asked
		DialResolver: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("udp", pc.LocalAddr().String())
		},
	}
	if prefix, err := f.LookUpPrefix(t.Context(), func(syscall.RawConn) {}); err != nil || prefix.String() != "2001:db8:64::/96" {
		t.Errorf("got %v, %v", prefix, err)
	}
}

// A censor counts the look-up from when it leaves, and only its socket shows that it waits for a neighbour's address.
func TestALookUpHandsOverItsSocketOnceItHasAsked(t *testing.T) {
	server := testkit.Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(lease.For(t).Own())))
	defer server.Close()
	f := Finder{DialResolver: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	asked := make(chan bool, 1)
	var first sync.Once
	_, _ = f.LookUpPrefix(ctx, func(socket syscall.RawConn) {
		first.Do(func() {
			_ = server.SetReadDeadline(time.Now().Add(time.Minute))
			_, err := server.Read(make([]byte, 512))
			asked <- socket != nil && err == nil
			cancel()
		})
	})
	if len(asked) == 0 || !<-asked {
		t.Error("it was not reported, or before its question was written")
	}
}
