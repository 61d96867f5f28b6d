package socks

import (
	"net"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/testkit"
)

func TestAnotherUserCannotClaimAnAssociation(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to make another user's socket")
	}
	_, port := start(t, "")
	echo := ft.ServeUDP(t, ft.EchoUDP)
	_, relay := associate(t, port, nowhere)

	runtime.LockOSThread()
	testkit.Check(t, unix.Setfsuid(65534))
	other, err := net.DialUDP("udp", nil, relay)
	testkit.Check(t, unix.Setfsuid(0))
	runtime.UnlockOSThread()
	testkit.Check(t, err)
	defer other.Close()

	ft.Send(t, other, datagram(t, "192.0.2.1", echo, "other"))
	roundTrip(t, dialUDP(t, relay), datagram(t, "192.0.2.1", echo, "owner"))
}
