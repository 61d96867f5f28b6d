package front

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
)

func TestAPeerThatAwaitsClearanceHoldsUpNoOtherAndLosesNothing(t *testing.T) {
	slow, quick, cleared := listenUDP(t), listenUDP(t), make(chan struct{})
	direct := Direct{Clear: func(_ context.Context, to netip.AddrPort) error {
		if to.Port() == portOf(slow) {
			<-cleared
		}
		return nil
	}}
	expect := func(pc net.PacketConn, want byte) {
		got := make([]byte, 1)
		if _, _, err := pc.ReadFrom(got); err != nil || got[0] != want {
			t.Errorf("got %v, %v; want %d", got, err, want)
		}
	}
	a := testkit.Must(direct.Associate(t.Context(), func(dest.Addr, []byte) {}))
	for i, to := range []net.PacketConn{slow, slow, quick} {
		a.Send(testkit.Must(dest.FromNetAddr(to.LocalAddr())), []byte{byte(i)})
	}
	a.Close()
	expect(quick, 2)
	close(cleared)
	expect(slow, 0)
	expect(slow, 1)
}

func TestANameTakesTheDetourOnlyIfNoAddressOfItsOpens(t *testing.T) {
	resolver, _ := loopbackResolver(t)
	server := testkit.Must(net.Listen("tcp", "127.0.0.2:0"))
	defer server.Close()
	direct := Direct{LookUp: resolver, Clear: func(_ context.Context, to netip.AddrPort) error {
		if to.String() == server.Addr().String() {
			return nil
		}
		return Detour{noRoom{}}
	}}
	port := server.Addr().(*net.TCPAddr).AddrPort().Port()
	_ = testkit.Must(direct.Dial(t.Context(), dest.Addr{Name: "two.test", Port: port})).Abort()
	if _, err := direct.Dial(t.Context(), dest.Addr{Name: "one.test", Port: port}); !errors.Is(err, ErrCrowded) {
		t.Error("the other network was not dialled:", err)
	}
}
