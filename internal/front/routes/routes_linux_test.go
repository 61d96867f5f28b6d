package routes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/testkit"
)

// isolate runs the calling test again in a new network namespace, and returns
// true there, once it has a local network and a default route. So these tests
// never touch the routes of the machine that they run on.
func isolate(t *testing.T) bool {
	const variable = "LARCHWAY_TEST_PARENT_NETNS"
	own, err := os.Readlink("/proc/self/ns/net")
	if _, noIP := exec.LookPath("ip"); err != nil || noIP != nil || syscall.Access("/dev/net/tun", syscall.O_RDWR) != nil {
		t.Skip("needs root, /dev/net/tun and ip")
	}
	if parent := os.Getenv(variable); parent != "" && parent != own {
		for _, args := range []string{
			"link set lo up", "link add lan type veth peer name wire", "link set lan up", "link set wire up",
			"addr add 192.168.7.2/24 dev lan", "addr add fd07::2/64 dev lan nodad",
			"route add default via 192.168.7.1", "route add default via fd07::1",
		} {
			ip(t, args)
		}
		return true
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
	child.Env = append(os.Environ(), variable+"="+own)
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := child.CombinedOutput()
	if child.Process == nil {
		t.Skip("cannot make a network namespace:", err)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

func ip(t *testing.T, args string) string {
	t.Helper()
	out, err := exec.Command("ip", strings.Fields(args)...).CombinedOutput()
	if err != nil {
		t.Fatalf("ip %s: %v: %s", args, err, out)
	}
	return string(out)
}

func TestRoutesAreSetAndRestored(t *testing.T) {
	if !isolate(t) {
		return
	}
	testkit.Check(t, os.WriteFile("/proc/sys/net/ipv4/conf/lan/rp_filter", []byte("1"), 0))
	snapshot := func() string {
		filter, _ := os.ReadFile("/proc/sys/net/ipv4/conf/all/rp_filter")
		return ip(t, "-4 rule") + ip(t, "-6 rule") + ip(t, "-4 route show table all") + ip(t, "-6 route show default table all") + string(filter)
	}
	before := snapshot()
	fd, restore, err := Capture(device.MTU)
	testkit.Check(t, err)
	if _, _, err := Capture(device.MTU); err == nil || !strings.Contains(err.Error(), "only one client") {
		t.Errorf("a second capture: %v", err)
	}
	for query, want := range map[string]string{
		"192.0.2.1": Device, "2001:db8::1": Device,
		"192.168.7.9": "lan", "fd07::9": "lan",
		"192.168.7.1 ipproto udp dport 53": Device, "fd07::1 ipproto tcp dport 53": Device,
		"192.168.7.1 ipproto udp dport 53 mark 0x4c57": "lan",
		"192.0.2.1 mark 0x4c57":                        "lan",
		"2001:db8::1 mark 0x4c57":                      "lan",
		"192.168.7.2 from 192.0.2.1 iif lan":           "lo", // a relay's answer passes the source filter
	} {
		if got := ip(t, "route get "+query); !strings.Contains(got, "dev "+want) {
			t.Errorf("%s should use %s: %s", query, want, got)
		}
	}
	testkit.Check(t, errors.Join(syscall.Close(fd), restore()))
	if after := snapshot(); after != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
}

func TestStartAfterACrash(t *testing.T) {
	if !isolate(t) {
		return
	}
	before := ip(t, "rule")
	fd, _, err := Capture(device.MTU)
	testkit.Check(t, errors.Join(err, syscall.Close(fd)))
	if got := ip(t, "route get 192.0.2.1"); !strings.Contains(got, "dev lan") {
		t.Errorf("the crash left the host offline: %s", got)
	}
	testkit.Check(t, os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0))
	fd, restore, err := Capture(device.MTU)
	testkit.Check(t, err)
	if c, err := net.Dial("udp", "[2001:db8::1]:9"); err == nil {
		t.Errorf("with no IPv6 on the device, it leaves from %v", c.LocalAddr())
	}
	testkit.Check(t, errors.Join(syscall.Close(fd), restore()))
	if after := ip(t, "rule"); after != before {
		t.Errorf("rules were left:\n%s", after)
	}
}

func TestKernelSocketsThroughTheDevice(t *testing.T) {
	if !isolate(t) {
		return
	}
	fd, _, err := Capture(device.MTU)
	testkit.Check(t, err)
	dev, err := device.Open(fd)
	testkit.Check(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	served := make(chan error, 1)
	go func() { served <- (&device.Server{Network: &ft.Network{}, MTU: device.MTU}).Serve(ctx, dev) }()
	dial := func(network, host string, port uint16) net.Conn {
		c, err := net.DialTimeout(network, net.JoinHostPort(host, fmt.Sprint(port)), ft.Timeout)
		testkit.Check(t, err)
		testkit.Check(t, c.SetDeadline(time.Now().Add(ft.Timeout)))
		return c
	}

	want := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	for _, host := range []string{"192.0.2.1", "2001:db8::1"} {
		u := dial("udp", host, ft.ServeUDP(t, ft.EchoUDP))
		ft.Send(t, u, string(want[:4001]))
		ft.Expect(t, u, string(want[:4001]))
		// Around the size at which the application's window fills.
		for _, size := range []int{0, 1, 100 << 10, 300 << 10, len(want)} {
			c := dial("tcp", host, ft.Serve(t, func(ctx context.Context, c *front.Conn) {
				_, _ = io.ReadFull(c, make([]byte, 1))
				_, _ = c.Write(want[:size])
				c.Drain(ctx)
			}))
			ft.Send(t, c, "?")
			time.Sleep(100 * time.Millisecond)
			if got, err := io.ReadAll(c); !bytes.Equal(got, want[:size]) || !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("%s: a stream cut after %d bytes gave %d, then %v", host, size, len(got), err)
			}
		}
	}

	open := dial("tcp", "192.0.2.1", ft.Serve(t, ft.Echo))
	ft.Send(t, open, "open")
	ft.Expect(t, open, "open")
	stop()
	testkit.Check(t, testkit.Receive(t, served))
	if _, err := io.ReadAll(open); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("at shutdown an open connection got %v", err)
	}
}
