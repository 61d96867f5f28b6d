package usertcp_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
	"larchway.example/larchway/internal/sys/usertcp"
)

func TestMain(m *testing.M) { bedtest.Main(m) }

// adopt takes c from the kernel of a host, with a helper that it starts there.
func adopt(t *testing.T, h *testbed.Host, c net.Conn) (own *usertcp.Conn) {
	if err := h.Namespace().Do(func() error { _, err := usertcp.Adopt(c.(*net.TCPConn), 1<<20, usertcp.Numbering{}); return err }); !errors.Is(err, usertcp.ErrNoHelper) {
		t.Fatalf("with no helper: %v", err)
	}
	testkit.Must(h.Spawn("helper", exec.Command(bedtest.Binary(t), "tcp-helper")))
	testkit.Eventually(t, "the connection is adopted", func() bool {
		return h.Namespace().Do(func() (err error) { own, err = usertcp.Adopt(c.(*net.TCPConn), 1<<20, usertcp.Numbering{}); return err }) == nil
	})
	own.Set(usertcp.Settings{Rate: 1e6, Segment: 1208})
	return own
}

// The kernel's end sends all the while, and then sends back what it gets.
func TestAnAdoptedConnectionGoesOnWithAKernel(t *testing.T) {
	for name, c := range map[string]struct {
		profile string
		ipv6    bool
		// backlog is written before the adoption. It is more than the peer takes until then, so the connection is never quiet.
		backlog int
	}{
		"lossy": {"open,rtt=10ms,loss=5%", false, 0}, "IPv6": {"open", true, 0},
		"lossy with a backlog": {"open,rtt=10ms,loss=5%", false, 400e3}, "IPv6 with a backlog": {"open", true, 400e3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := bedtest.Network(t, c.profile, testbed.NetworkConfig{Relays: 1})
			host, site := testkit.Must(n.AddSubscriber()), n.Sites[0]
			listen, public := site.Listen, site.Public
			if c.ipv6 {
				if host = site.Host; host.Namespace().IP("addr add 2001:db8::1/128 dev lo nodad") != nil {
					t.Skip("needs IPv6")
				}
				testkit.Eventually(t, "the kernel adds its route", func() bool { return host.Namespace().IP("route get 2001:db8::1") == nil })
				listen, public = netip.MustParseAddrPort("[2001:db8::1]:443"), netip.MustParseAddrPort("[2001:db8::1]:443")
			}
			ln := testkit.Must(site.Host.Listen("tcp", listen.String()))
			defer ln.Close()
			kernel := testkit.Must(host.Dial(t.Context(), "tcp", public.String()))
			defer kernel.Close()
			data := make([]byte, c.backlog+500e3) // so many segments that some are sure to be lost
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			accepted, adopted, ended := make(chan net.Conn, 1), make(chan struct{}), make(chan error, 1)
			go func() { accepted <- testkit.Must(ln.Accept()) }()
			var first int // bytes that it sends before the echo
			go func() {
				for ; ; first += 100 {
					select {
					case <-adopted:
						_, err := io.Copy(kernel, struct{ io.Reader }{kernel})
						ended <- errors.Join(err, kernel.Close())
						return
					case <-time.After(5 * time.Millisecond):
						_, _ = kernel.Write(make([]byte, 100))
					}
				}
			}()
			socket := testkit.Receive(t, accepted)
			testkit.Check(t, testkit.Must(socket.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
				testkit.Check(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 2*len(data)))
			}))
			testkit.Must(socket.Write(data[:c.backlog]))
			own := adopt(t, site.Host, socket)
			close(adopted)
			go func() { _, _ = own.Write(data[c.backlog:]) }()

			var got []byte
			count, early, errDone := 0, 0, errors.New("done")
			err := own.Receive(0, func(offset int64, piece []byte) error {
				if int(offset) > count {
					early++
				}
				got = append(got, make([]byte, max(int(offset)+len(piece)-len(got), 0))...)
				if count += copy(got[offset:], piece); count == len(got) && bytes.HasSuffix(got, data) {
					return errDone
				}
				return nil
			})
			if !errors.Is(err, errDone) {
				t.Fatalf("%d bytes came, and reached offset %d: %v; its own side has %+v", count, len(got), err, own.Info())
			}
			if end := testkit.Receive(t, ended); end != nil || count != first+len(data) {
				t.Errorf("%d bytes came of %d; the kernel's end saw %v", count, first+len(data), end)
			}
			if early == 0 && !c.ipv6 {
				t.Error("nothing was handed over behind a hole")
			}
		})
	}
}

func TestManyConnectionsShareFewRawSocketsAndEachHearsItsOwnPeer(t *testing.T) {
	const connections = 510
	site := bedtest.Network(t, "open", testbed.NetworkConfig{Relays: 1}).Sites[0]
	ln := testkit.Must(site.Host.Listen("tcp", site.Listen.String()))
	defer ln.Close()
	for i := range connections {
		kernel := testkit.Must(site.Dial(t.Context(), "tcp", site.Listen.String()))
		defer kernel.Close()
		socket, heard := testkit.Must(ln.Accept()), make(chan struct{})
		go func() {
			for {
				select {
				case <-heard:
					return
				case <-time.After(time.Millisecond):
					_, _ = kernel.Write([]byte{byte(i)})
				}
			}
		}()
		var own *usertcp.Conn
		if i == 0 {
			own = adopt(t, site.Host, socket)
		}
		testkit.Eventually(t, "the connection is adopted", func() bool {
			return own != nil || site.Host.Namespace().Do(func() (err error) {
				own, err = usertcp.Adopt(socket.(*net.TCPConn), 1<<20, usertcp.Numbering{})
				return err
			}) == nil
		})
		defer own.Abort()
		pieces := make(chan []byte, 2) // the first may have come through the kernel
		go func() {
			_ = own.Receive(0, func(_ int64, piece []byte) error {
				select {
				case pieces <- bytes.Clone(piece):
				default:
				}
				return nil
			})
		}()
		for range cap(pieces) {
			if piece := testkit.Receive(t, pieces); bytes.Count(piece, []byte{byte(i)}) != len(piece) {
				t.Fatalf("connection %d got %v", i, piece)
			}
		}
		close(heard)
	}
	testkit.Check(t, site.Host.Namespace().Do(func() error {
		table, err := os.ReadFile("/proc/thread-self/net/raw")
		if n := bytes.Count(table, []byte(":0006 ")); n != 2 {
			t.Errorf("%d connections have %d raw sockets", connections, n)
		}
		return err
	}))
}

func TestAnOwnerWhoDissolvesItsConnectionHearsNoMore(t *testing.T) {
	site := bedtest.Network(t, "open", testbed.NetworkConfig{Relays: 1}).Sites[0]
	ln := testkit.Must(site.Host.Listen("tcp", site.Listen.String()))
	defer ln.Close()
	go func() {
		if c, err := ln.Accept(); err == nil {
			defer c.Close()
			for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
				_, _ = c.Write([]byte("more"))
			}
		}
	}()
	first := testkit.Must(site.Dial(t.Context(), "tcp", site.Listen.String()))
	copied := testkit.Must(first.(*net.TCPConn).File())
	defer copied.Close()
	own, ended := adopt(t, site.Host, first), make(chan error, 1)
	go func() { ended <- own.Receive(0, func(int64, []byte) error { return nil }) }()

	// This sends no reset, so the peer goes on sending, as the next connection's would.
	fd, nowhere := copied.Fd(), unix.RawSockaddr{Family: unix.AF_UNSPEC}
	testkit.Check(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR, 1))
	_, _, _ = unix.Syscall(unix.SYS_CONNECT, fd, uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
	if err := testkit.Receive(t, ended); err == nil || !strings.Contains(err.Error(), "helper") {
		t.Errorf("the helper went on until: %v", err)
	}
}

func TestAHelperThatDoesNotAnswerHoldsUpNoWriter(t *testing.T) {
	bedtest.NeedNamespaces(t)
	ns := testkit.Must(netns.New())
	defer netns.Close(ns)
	testkit.Check(t, ns.IP("link set lo up"))
	testkit.Check(t, ns.Do(func() error {
		paused, ln := testkit.Must(net.Listen("unixpacket", "@larchway-tcp-helper")), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer paused.Close()
		defer ln.Close()
		c := testkit.Must(net.Dial("tcp", ln.Addr().String()))
		defer c.Close()
		start := time.Now()
		if _, err := usertcp.Adopt(c.(*net.TCPConn), 1<<20, usertcp.Numbering{}); !errors.Is(err, usertcp.ErrBusy) || time.Since(start) > 3*time.Second {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
		return nil
	}))
}
