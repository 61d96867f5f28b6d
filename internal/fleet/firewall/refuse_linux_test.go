package firewall

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

// A scanned machine has an exit's three ports, all filtered, and a neighbour with the addresses that end in 2 to 4.
type scanned struct {
	*testing.T
	machine, outside *netns.Namespace
	own              netip.AddrPort
	refuser          Refuser
	rules            Rules
}

const exitPort, closedPort = 17000, 17001

func (s *scanned) addr(last int) netip.Addr {
	ip := s.own.Addr()
	for range last - 1 {
		ip = ip.Next()
	}
	return ip
}

// The address that ends in 2 is admitted, that in 3 is known, and that in 4 is a stranger's.
func newScanned(t *testing.T, own string, bound netip.Addr, memory time.Duration) *scanned {
	t.Parallel()
	machine, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	s := &scanned{T: t, machine: machine, outside: testkit.Must(netns.New()), refuser: Refuser{memory: memory}}
	s.own = netip.AddrPortFrom(netip.MustParseAddr(own), exitPort)
	t.Cleanup(func() {
		s.refuser.Close()
		netns.Close(s.machine, s.outside)
	})
	testkit.Check(t, s.machine.IP("link add eth0 type veth peer name eth0 netns %s\nlink set lo up\nlink set eth0 up\naddr add %s/24 dev eth0 nodad\n", s.outside.Path(), own))
	for last := 2; last <= 4; last++ {
		testkit.Check(t, s.outside.IP("link set eth0 up\naddr add %s/24 dev eth0 nodad\n", s.addr(last)))
	}
	admitted := Rule{only(s.addr(2))}
	s.rules = Rules{Trunks: admitted, Mesh: admitted, Control: admitted, Known: slices.Concat(admitted, Rule{only(s.addr(3))}, fleetOf(3000, 3000))}
	testkit.Check(t, s.machine.Do(func() error {
		mesh := testkit.Must(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(bound, exitPort))))
		control := testkit.Must(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(bound, exitPort+2))))
		trunks := testkit.Must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(bound, exitPort))))
		t.Cleanup(func() { _, _, _ = mesh.Close(), control.Close(), trunks.Close() })
		for _, socket := range []syscall.Conn{mesh, control, trunks} {
			testkit.Check(t, testkit.Must(socket.SyscallConn()).Control(func(fd uintptr) { testkit.Check(t, admitted.Attach(fd)) }))
		}
		return s.refuser.Follow(s.rules, netip.AddrPortFrom(bound, exitPort))
	}))
	return s
}

// expect probes a port. Silence is taken for certain sooner than an answer is given up on.
func (s *scanned) expect(want string, from int, network string, port uint16) {
	s.Helper()
	patience, source := 20*time.Second, netip.AddrPortFrom(s.addr(from), 0)
	if want == "silent" {
		patience = 200 * time.Millisecond
	}
	dialer := net.Dialer{Timeout: patience, LocalAddr: net.TCPAddrFromAddrPort(source)}
	if network == "udp" {
		dialer.LocalAddr = net.UDPAddrFromAddrPort(source)
	}
	err := s.outside.Do(func() error {
		conn, err := dialer.Dial(network, netip.AddrPortFrom(s.own.Addr(), port).String())
		if err != nil {
			return err
		}
		defer conn.Close()
		if network == "udp" {
			_, _ = conn.Write([]byte{0})
			_ = conn.SetDeadline(time.Now().Add(patience))
			_, err = conn.Read(make([]byte, 1))
		}
		return err
	})
	got := "open"
	if errors.Is(err, syscall.ECONNREFUSED) {
		got = "closed"
	} else if err != nil {
		got = "silent"
	}
	if got != want {
		s.Errorf("%s port %d is %s to %s, not %s: %v", network, port, got, source.Addr(), want, err)
	}
}

func TestStrangersFindAnExitsPortsClosed(t *testing.T) {
	for name, c := range map[string]struct{ own, bound string }{
		"IPv4": {"192.0.2.1", "192.0.2.1"}, "IPv6": {"2001:db8::1", "2001:db8::1"}, "IPv6 at a wildcard": {"2001:db8::1", "0.0.0.0"},
	} {
		t.Run(name, func(t *testing.T) {
			bound := netip.MustParseAddr(c.bound)
			s := newScanned(t, c.own, bound, 0)
			for _, port := range []uint16{exitPort, exitPort + 2} {
				s.expect("open", 2, "tcp", port)
				s.expect("closed", 4, "tcp", port)
				s.expect("silent", 3, "tcp", port)
			}
			s.expect("closed", 4, "udp", exitPort)
			s.expect("silent", 2, "udp", exitPort)

			s.rules.Control, s.rules.Known = nil, Rule{only(s.addr(2))}
			testkit.Check(t, s.refuser.Follow(s.rules, netip.AddrPortFrom(bound, exitPort)))
			s.expect("closed", 3, "tcp", exitPort)
			s.expect("silent", 4, "tcp", exitPort+2) // which is left to its filter
			s.refuser.Close()
			testkit.Check(t, s.refuser.Follow(s.rules, netip.AddrPortFrom(bound, exitPort)))
			s.expect("silent", 4, "tcp", exitPort)
		})
	}
}

// A firewall that drops the rest, and admits the exit's ports and a common one, lets no probe reach a rare closed port.
func TestAnExitsPortsRefuseOnlyWhileClosedOnesDo(t *testing.T) {
	const memory, commonPort = 2 * time.Second, 8080
	s := newScanned(t, "192.0.2.1", netip.MustParseAddr("192.0.2.1"), memory)
	time.Sleep(memory + time.Second/10)
	s.expect("closed", 4, "tcp", commonPort)
	s.expect("silent", 4, "tcp", exitPort)
	s.expect("silent", 4, "udp", exitPort)

	s.expect("closed", 4, "tcp", closedPort)
	s.expect("closed", 4, "tcp", exitPort)
}
