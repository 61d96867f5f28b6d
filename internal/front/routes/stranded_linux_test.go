package routes

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables/expr"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestLiftingTheSwitchResetsWhatACrashLeftWaitingInAGuest(t *testing.T) {
	if !isolate(t) {
		return
	}
	guest := attach(t, "box", 1)
	_, client := serve(t)
	c := dialFrom(t, guest, "tcp", fmt.Sprint("192.0.2.1:", ft.Serve(t, ft.Echo)))
	testkit.Check(t, c.(*net.TCPConn).SetKeepAlive(false))
	ft.Send(t, c, "hello")
	ft.Expect(t, c, "hello")
	testkit.Check(t, client.Close())
	awaitNoDevice(t)
	testkit.Check(t, Unblock())
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Error("the guest's read:", err)
	}
	if Blocked() {
		t.Error("the switch is on")
	}
}

func TestTurningTheSwitchOnAndOffLeavesTheMachinesOwnConnection(t *testing.T) {
	if !isolate(t) {
		return
	}
	site := provider(t)
	onlyUDP := []expr.Any{&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, &expr.Cmp{Register: 1, Data: []byte{syscall.IPPROTO_UDP}}}
	masquerade(t, onlyUDP) // so that the kernel tracks connections, as it does beside a container
	var listener net.Listener
	testkit.Check(t, site.Do(func() (err error) { listener, err = net.Listen("tcp", outside[0]+":0"); return err }))
	defer listener.Close()
	c := testkit.Must(net.DialTimeout("tcp", listener.Addr().String(), ft.Timeout))
	defer c.Close()
	far := testkit.Must(listener.Accept())
	defer far.Close()
	testkit.Check(t, far.SetDeadline(time.Now().Add(ft.Timeout)))
	ft.Send(t, c, "hello")
	ft.Expect(t, far, "hello")

	testkit.Check(t, Block())
	testkit.Check(t, Unblock())
	ft.Send(t, c, "again")
	ft.Expect(t, far, "again")
}
