package routes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	ft "larchway.example/larchway/internal/front/fronttest"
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
			"route add 203.0.113.0/24 via 192.168.7.1", "route add 2001:db8:7::/48 via fd07::1", // as DHCP can
		} {
			ip(t, args)
		}
		return true
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	child.Env = append(os.Environ(), variable+"="+own)
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := child.CombinedOutput()
	if child.Process == nil {
		t.Skip("cannot make a network namespace:", err)
	}
	if err != nil {
		testkit.Remark(t, "%s", out)
		t.Fatal(err)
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

var testLog = log.Default()

func interfaces(lans ...string) (layout, error) { return survey(lans, summarize) }

// capture starts as a client does. crash leaves what its death would.
func capture(t *testing.T, lans ...string) (fd int, crash func()) {
	fd, guard, err := Capture(device.MTU, testLog, lans...)
	testkit.Check(t, err)
	return fd, func() { testkit.Check(t, errors.Join(guard.Close(), syscall.Close(fd))) }
}

// snapshot describes all that the package may change. It first makes the source filter strict.
func snapshot(t *testing.T) string {
	testkit.Check(t, os.WriteFile("/proc/sys/net/ipv4/conf/lan/rp_filter", []byte("1"), 0))
	filter, _ := sourceFilter()
	return fmt.Sprint(ip(t, "-4 rule"), ip(t, "-6 rule"), ip(t, "-4 route show table all"), ip(t, "-6 route show default table all"), filter, Blocked())
}

func requireRestored(t *testing.T, before string) {
	t.Helper()
	testkit.Check(t, errors.Join(Unblock(), Unblock()))
	if after := snapshot(t); after != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
}

func TestRoutesAreSetAndRestored(t *testing.T) {
	if !isolate(t) {
		return
	}
	before := snapshot(t)
	_, crash := capture(t)
	if _, _, err := Capture(device.MTU, testLog); err == nil || !strings.Contains(err.Error(), "only one client") {
		t.Errorf("a second capture: %v", err)
	}
	if Unblock() == nil {
		t.Error("the kill switch was turned off under a running client")
	}
	for query, want := range map[string]string{
		"192.0.2.1": Device, "2001:db8::1": Device,
		"203.0.113.1": Device, "2001:db8:7::1": Device,
		"10.1.1.1": Device, "fd08::1": Device,
		"192.168.7.9": "lan", "fd07::9": "lan",
		"192.168.7.1 ipproto udp dport 53": Device, "fd07::1 ipproto tcp dport 53": Device,
		"192.168.7.1 ipproto udp dport 53 mark 0x4c57": "lan",
		"192.168.7.1 ipproto udp dport 53 mark 1":      Device,
		"192.0.2.1 mark 0x4c57":                        "lan",
		"2001:db8::1 mark 0x4c57":                      "lan",
		"192.168.7.2 from 192.0.2.1 iif lan":           "lo", // a relay's answer passes the source filter
	} {
		if got := ip(t, "route get "+query); !strings.Contains(got, "dev "+want) {
			t.Errorf("%s should use %s: %s", query, want, got)
		}
	}
	crash()
	requireRestored(t, before)
}

// Sockets of three kinds: an ordinary one, one like systemd-resolved's, and the client's.
var (
	plain  = net.Dialer{}
	exempt = net.Dialer{Control: Exempt}
	bound  = net.Dialer{Control: func(_, _ string, c syscall.RawConn) (err error) {
		return errors.Join(c.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), "lan") }), err)
	}}
)

// What must not leave in the clear, and what may.
var (
	private = []string{"192.0.2.1:443", "[2001:db8::1]:443", "203.0.113.1:443", "[2001:db8:7::1]:443", "192.168.7.1:53", "[fd07::1]:53"}
	local   = []string{"192.168.7.9:631", "[fd07::9]:631"}
)

// expect sends a datagram to each address, and checks whether it takes the real interface.
func expect(t *testing.T, when string, leaves bool, d net.Dialer, addrs ...string) {
	t.Helper()
	for _, addr := range addrs {
		c, err := d.Dial("udp", addr)
		left := false
		if err == nil {
			_, err = c.Write([]byte("x"))
			from := c.LocalAddr().(*net.UDPAddr)
			relayed := slices.ContainsFunc(turnedBack(), func(f *netlink.ConntrackFlow) bool {
				return int(f.Forward.SrcPort) == from.Port && f.Forward.DstIP.Equal(c.RemoteAddr().(*net.UDPAddr).IP)
			})
			left = err == nil && !relayed && (from.IP.String() == "192.168.7.2" || from.IP.String() == "fd07::2")
			c.Close()
		}
		if left != leaves {
			t.Errorf("%s, a datagram for %s left: %v (%v)", when, addr, left, err)
		}
	}
}

// fenceRule matches those that stand only until a client starts.
var fenceRule = regexp.MustCompile(`(?m)^90:\tfrom all to \S+ lookup main suppress_prefixlength 0\n`)

func TestKillSwitchOutlastsCrashesAndRestarts(t *testing.T) {
	if !isolate(t) {
		return
	}
	before := snapshot(t)
	check := func(when string) {
		t.Helper()
		expect(t, when, false, plain, private...)
		expect(t, when+", bound", false, bound, append(private, "192.168.7.1:853")...)
		expect(t, when+", exempt", true, exempt, private...)
		expect(t, when, true, plain, local...)
	}
	testkit.Check(t, Block())
	check("before the first start")
	for _, disableIPv6 := range []string{"0", "1"} {
		testkit.Check(t, os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte(disableIPv6), 0))
		rules := fenceRule.ReplaceAllString(ip(t, "rule")+ip(t, "-6 rule"), "")
		_, crash := capture(t)
		check("running")
		crash()
		check("after a crash")
		if now := ip(t, "rule") + ip(t, "-6 rule"); now != rules {
			t.Errorf("a restart changed the rules to:\n%s", now)
		}
	}
	requireRestored(t, before)
	expect(t, "unblocked", true, plain, private...)
	expect(t, "unblocked and bound", true, bound, private...)
}

func TestEitherLayerBlocksAlone(t *testing.T) {
	if !isolate(t) {
		return
	}
	for name, flush := range map[string]func() error{
		"firewall": lowerFirewall,
		"routes":   func() error { return eachFamily(family.unblock) },
	} {
		testkit.Check(t, errors.Join(Block(), flush()))
		expect(t, "without the "+name, false, plain, private...)
		if !Blocked() {
			t.Errorf("without the %s, the kill switch is said to be off", name)
		}
	}
}

func TestNoICMPQuotesAnAnswerToTheRouter(t *testing.T) {
	if !isolate(t) {
		return
	}
	testkit.Check(t, Block())
	for _, c := range []struct {
		network, router string
		unreachable     byte
		ipHeader        int
	}{{"ip4:1", "192.168.7.1", 3, 20}, {"ip6:58", "fd07::1", 1, 40}} {
		raw := testkit.Must(net.Dial(c.network, c.router))
		for port, leaves := range map[byte]bool{dnsPort: false, 123: true} {
			message := make([]byte, 100)
			message[0], message[8+c.ipHeader+1] = c.unreachable, port
			if _, err := raw.Write(message); (err == nil) != leaves {
				t.Errorf("%s, quoting port %d: %v", c.network, port, err)
			}
		}
		raw.Close()
	}
}

func TestKernelSocketsThroughTheDevice(t *testing.T) {
	if !isolate(t) {
		return
	}
	fd, _ := capture(t)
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
