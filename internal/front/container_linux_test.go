package front_test

import (
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/lab/netns"
)

// ranOnOwnMachine runs a test again with a network and processes of its own, and reports true. There it reports false.
func ranOnOwnMachine(t *testing.T) bool {
	const inside = "LARCHWAY_TEST_OWN_MACHINE"
	if os.Getenv(inside) != "" {
		return false
	}
	unshare := []string{"--net", "--pid", "--fork", "--kill-child", "--mount-proc"}
	if exec.Command("unshare", append(unshare, "sh", "-c", "ip link add type veth && nft list ruleset")...).Run() != nil {
		t.Skip("needs root, unshare, ip and nft")
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), "unshare", append(unshare, os.Args[0], "-test.run="+pattern)...)
	child.Env = append(os.Environ(), inside+"=1")
	if out, err := child.CombinedOutput(); err != nil {
		said := strings.TrimSuffix(strings.TrimSpace(string(out)), "\nFAIL")
		t.Error(regexp.MustCompile(`(?m)^\s*--- FAIL.*\n`).ReplaceAllString(said, ""))
	}
	return true
}

// A placement is where a program is, and how its connection reaches the client.
type placement struct {
	name, to     string
	contained    bool
	noProcess    bool   // is in its namespace, so that it is as hidden as a virtual machine's
	nat          string // an nftables chain
	device       string // to which its socket is bound
	dualStack    bool
	unprivileged bool // the client is
}

const (
	masquerade = `type nat hook postrouting priority 100; ip saddr 172.17.0.1 meta l4proto tcp snat to 192.168.7.2`
	newSource  = `type nat hook input priority 100; meta l4proto tcp snat ip to 172.17.0.9:7000-7100; meta l4proto tcp snat ip6 to [fd17::9]:7000-7100`
)

var placements = []placement{
	{name: "container", to: "172.17.0.1", contained: true, unprivileged: true},
	{name: "container_in_IPv6", to: "fd17::1", contained: true, unprivileged: true},
	{name: "container_with_both_families", to: "172.17.0.1", contained: true, dualStack: true},
	{name: "container_behind_NAT", to: "172.17.0.1", contained: true, nat: newSource},
	{name: "container_behind_NAT_in_IPv6", to: "fd17::1", contained: true, nat: newSource},
	{name: "masqueraded", to: "172.17.0.1", nat: masquerade, unprivileged: true},
	{name: "masqueraded_with_a_new_port", to: "172.17.0.1", nat: masquerade + ":7000-7100"},
	{name: "bound_to_a_device", to: "172.17.0.1", device: "box", unprivileged: true},
}

// pair builds the machine, and is then as paired.
func (at placement) pair(t *testing.T) (*net.TCPConn, *front.Conn, *front.Pair) {
	var machine, home *netns.Namespace
	box := testkit.Must(netns.New())
	testkit.Check(t, machine.IP("link set lo up\nlink add box up type veth peer name eth0 netns %s\naddr add 172.17.0.1/16 dev box\n"+
		"addr add fd17::1/64 dev box nodad\naddr add 192.168.7.2/24 dev box", box.Path()))
	testkit.Check(t, box.IP("link set eth0 up\naddr add 172.17.0.2/16 dev eth0\naddr add fd17::2/64 dev eth0 nodad"))
	if at.nat != "" {
		if out, err := exec.Command("nft", "table inet nat { chain nat { "+at.nat+"; }; }").CombinedOutput(); err != nil {
			t.Fatalf("nft: %v: %s", err, out)
		}
	}
	if !at.noProcess {
		testkit.Check(t, box.Start(exec.Command("sleep", "600"))) // it ends with the machine
	}
	if at.contained {
		home = box
	}
	c, app, p := pairedBy(t, func(handle front.Handler) (c *net.TCPConn) {
		l := testkit.Must(net.ListenTCP("tcp", nil))
		go front.Serve(t.Context(), l, handle)
		testkit.Check(t, home.Do(func() error { c = at.dial(t, l.Addr().(*net.TCPAddr).Port); return nil }))
		return c
	})
	if at.unprivileged {
		testkit.Check(t, syscall.Setgid(65534))
		testkit.Check(t, syscall.Setuid(65534))
	}
	return c, app, p
}

// dial makes the calls itself, since package net gives no socket of IPv6 for an address of IPv4.
func (at placement) dial(t *testing.T, port int) *net.TCPConn {
	ip := net.ParseIP(at.to)
	family, to := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: [16]byte(ip), Port: port})
	if ip.To4() != nil && !at.dualStack {
		family, to = unix.AF_INET, &unix.SockaddrInet4{Addr: [4]byte(ip.To4()), Port: port}
	}
	fd := testkit.Must(unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	testkit.Check(t, unix.BindToDevice(fd, at.device))
	testkit.Check(t, unix.Connect(fd, to))
	c := testkit.Must(net.FileConn(file)).(*net.TCPConn)
	t.Cleanup(func() { c.Close() })
	testkit.Check(t, c.SetDeadline(time.Now().Add(ft.Timeout)))
	return c
}

func everywhere(t *testing.T, test func(*testing.T, *net.TCPConn, *front.Conn, *front.Pair)) {
	testkit.Slow(t)
	for _, at := range placements {
		t.Run(at.name, func(t *testing.T) {
			if !ranOnOwnMachine(t) {
				c, app, p := at.pair(t)
				test(t, c, app, p)
			}
		})
	}
}

func TestAGreetingCostsAClosedUploadNothingAnywhereOnTheMachine(t *testing.T) {
	everywhere(t, greetClosedUpload)
}

func TestAResetWaitsForAReaderAnywhereOnTheMachine(t *testing.T) {
	everywhere(t, func(t *testing.T, c *net.TCPConn, _ *front.Conn, p *front.Pair) { cutUnreadDownload(t, c, p) })
}

// leaveOrphan closes a socket that cannot send what it holds.
func leaveOrphan(t *testing.T) {
	l := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { l.Close() })
	other := ft.Dial(t, l.Addr().(*net.TCPAddr).AddrPort().Port())
	fillKernel(t, other)
	other.Close()
}

func TestAnOpenUploadGetsItsAnswerBesideAClosedOne(t *testing.T) {
	everywhere(t, func(t *testing.T, c *net.TCPConn, _ *front.Conn, p *front.Pair) {
		leaveOrphan(t)
		fillKernel(t, c)
		testkit.Check(t, c.CloseWrite())
		testkit.Check(t, c.SetDeadline(time.Now().Add(ft.Timeout)))
		ft.Send(t, p.Down(), "hello")
		ft.Expect(t, c, "hello")
	})
}

var unseen = placement{to: "172.17.0.1", contained: true, noProcess: true}

func TestAGreetingCostsAClosedUploadNothingThoughItsSocketCannotBeSeen(t *testing.T) {
	testkit.KnownLimit(t, `bytes came, and then`, "an answer after the close cuts the upload of a program whose socket the client cannot see")
	if !ranOnOwnMachine(t) {
		c, app, p := unseen.pair(t)
		greetClosedUpload(t, c, app, p)
	}
}

func TestAResetWaitsForAReaderWhoseSocketCannotBeSeen(t *testing.T) {
	testkit.KnownLimit(t, `the reset came behind unread bytes`, "Node.js can take a cut for a clean end if the client cannot see its socket")
	if !ranOnOwnMachine(t) {
		c, _, p := unseen.pair(t)
		cutUnreadDownload(t, c, p)
	}
}

func TestAChattyServerCostsAContainersClosedUploadNothing(t *testing.T) {
	testkit.Slow(t)
	if ranOnOwnMachine(t) {
		return
	}
	c, app, p := placements[0].pair(t)
	leaveOrphan(t)
	ft.Send(t, p.Down(), ".") // which widens the window, and so must come before it is filled
	ft.Expect(t, c, ".")
	sent := fillKernel(t, c)
	testkit.Check(t, c.SetDeadline(time.Now().Add(ft.Timeout)))
	for began := time.Now(); time.Since(began) < time.Second; {
		ft.Send(t, p.Down(), ".")
		ft.Expect(t, c, ".")
	}
	c.Close()
	ft.Send(t, p.Down(), ".")
	if n, err := io.Copy(io.Discard, app); n != int64(sent) || err != nil {
		t.Errorf("%d of %d bytes came, and then %v", n, sent, err)
	}
}
