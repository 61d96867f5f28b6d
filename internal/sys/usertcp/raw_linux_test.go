package usertcp

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

func TestAConnectionHearsThatTheKernelRefusedASegment(t *testing.T) {
	machine, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(machine)
	// ICMP leaves such a route behind.
	testkit.Check(t, machine.IP("link set lo up\nlink add out up type veth peer name in\nlink set in up\n"+
		"addr add 192.0.2.1/24 dev out\nroute add 192.0.2.2 dev out mtu 1300\n"+
		"addr add 2001:db8::1/64 dev out nodad\nroute add 2001:db8::2 dev out mtu 1300"))
	for family, addr := range map[int]string{unix.AF_INET: "192.0.2.1", unix.AF_INET6: "2001:db8::1"} {
		local := netip.AddrPortFrom(netip.MustParseAddr(addr), 1)
		remote := netip.AddrPortFrom(local.Addr().Next(), 2)
		var link *tap
		testkit.Check(t, machine.Do(func() (err error) {
			fd := testkit.Must(unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
			defer unix.Close(fd)
			link, err = openTap(fd, local, remote)
			return err
		}))
		c := newConn(state{Local: local, Remote: remote, MSS: 1428, RTT: time.Second}, nil, link, nil, maxWindow)
		link.write(make([]byte, 1460))
		if !link.heard() {
			t.Fatalf("%s: no refusal came", addr)
		}
		testkit.Check(t, link.read(func(packet []byte) { testkit.Must(c.handle(packet, nil)) }))
		if c.m.fit() != narrowSegment {
			t.Errorf("%s: segments still have %d bytes", addr, c.m.fit())
		}
		c.Abort()
	}
}
