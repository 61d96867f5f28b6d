package routes

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"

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
