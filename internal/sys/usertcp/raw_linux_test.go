package usertcp

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

// behindANarrowPath returns a machine whose router passes no more than 1,300 bytes to the addresses after its own.
func behindANarrowPath(t *testing.T) *netns.Namespace {
	machine, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	router := testkit.Must(netns.New())
	t.Cleanup(func() { netns.Close(machine, router) })
	testkit.Check(t, router.Sysctl("net/ipv4/ip_forward=1", "net/ipv6/conf/all/forwarding=1"))
	testkit.Check(t, machine.IP("link set lo up\nlink add out up type veth peer name in netns %s\n"+
		"addr add 192.0.2.1/24 dev out\nroute add 192.0.2.2 via 192.0.2.9\n"+
		"addr add 2001:db8::1/64 dev out nodad\nroute add 2001:db8::2 via 2001:db8::9", router.Path()))
	testkit.Check(t, router.IP("link set in up\naddr add 192.0.2.9/24 dev in\naddr add 2001:db8::9/64 dev in nodad\n"+
		"link add far up mtu 1300 type veth peer name end\nlink set end up\nroute add 192.0.2.2 dev far\nroute add 2001:db8::2 dev far"))
	return machine
}

func TestAConnectionHearsWhatICMPSaysOfItsPath(t *testing.T) {
	testkit.Slow(t)
	machine := behindANarrowPath(t)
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
		testkit.Eventually(t, addr+" refuses a segment", func() bool {
			link.write(make([]byte, 1460))
			return link.heard()
		})
		testkit.Check(t, link.read(func(packet []byte) { testkit.Must(c.handle(packet, nil)) }))
		if c.m.fit() != narrowSegment {
			t.Errorf("%s: segments still have %d bytes", addr, c.m.fit())
		}
		c.Abort()
	}
}

func TestAFullSocketsFilterPassesItsTapsAlone(t *testing.T) {
	var keys []uint32
	for i := range uint32(maxTaps) {
		keys = append(keys, 1+2*i)
	}
	program := append([]bpf.Instruction{bpf.LoadAbsolute{Size: 4}}, passOnly(keys)...)
	vm := testkit.Must(bpf.NewVM(program))
	for key := range uint32(2*maxTaps + 5) {
		if passed := testkit.Must(vm.Run(binary.BigEndian.AppendUint32(nil, key))) > 0; passed != slices.Contains(keys, key) {
			t.Errorf("key %d passed: %t", key, passed)
		}
	}
	fd := testkit.Must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(fd)
	testkit.Check(t, attach(fd, program...))
}
