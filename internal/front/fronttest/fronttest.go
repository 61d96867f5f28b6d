// Package fronttest stands in for the tunnel, and for the servers behind it, in
// tests of the fronts.
package fronttest

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
)

// Timeout bounds every wait, so that a hang fails the test.
const Timeout = testkit.Patience

// Network sends everything to the same port on loopback, and remembers what it
// was asked for. Replies seem to come from the address last sent to on that port.
type Network struct {
	// HTTPS, if set, is the loopback port that stands in for 443.
	HTTPS uint16

	mu    sync.Mutex
	asked map[uint16]dest.Addr
}

// Asked returns the destination last used with a port.
func (n *Network) Asked(port uint16) dest.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.asked[port]
}

func (n *Network) redirect(to dest.Addr) dest.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.asked == nil {
		n.asked = make(map[uint16]dest.Addr)
	}
	port := to.Port
	if port == 443 && n.HTTPS != 0 {
		port = n.HTTPS
	}
	n.asked[port] = to
	return dest.Addr{IP: netip.MustParseAddr("127.0.0.1"), Port: port}
}

// Dial implements front.Network.
func (n *Network) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	return front.Direct{}.Dial(ctx, n.redirect(to))
}

// Associate implements front.Network.
func (n *Network) Associate(ctx context.Context, receive front.Receiver) (front.Association, error) {
	a, err := front.Direct{}.Associate(ctx, func(from dest.Addr, p []byte) { receive(n.Asked(from.Port), p) })
	return association{a, n}, err
}

type association struct {
	front.Association
	network *Network
}

func (a association) Send(to dest.Addr, p []byte) { a.Association.Send(a.network.redirect(to), p) }

// Serve runs a handler on loopback until the test ends, and returns its port.
func Serve(t testing.TB, handle front.Handler) uint16 {
	t.Helper()
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.Check(t, err)
	var served sync.WaitGroup
	served.Go(func() { front.Serve(t.Context(), l, handle) })
	t.Cleanup(served.Wait)
	return uint16(l.Addr().(*net.TCPAddr).Port)
}

// Echo is a handler that returns every byte and then closes cleanly.
func Echo(_ context.Context, c *front.Conn) {
	if _, err := io.Copy(c, c); err == nil {
		c.Close()
	}
}

// ServeUDP answers each datagram on loopback until the test ends, and returns its port.
func ServeUDP(t testing.TB, answer func([]byte) []byte) uint16 {
	t.Helper()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.Check(t, err)
	t.Cleanup(func() { conn.Close() })
	go func() {
		buf := make([]byte, 1<<16)
		for {
			n, from, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			_, _ = conn.WriteToUDPAddrPort(answer(buf[:n]), from)
		}
	}()
	return uint16(conn.LocalAddr().(*net.UDPAddr).Port)
}

// EchoUDP is an answer for ServeUDP.
func EchoUDP(p []byte) []byte { return p }

// Dial connects to a port on loopback.
func Dial(t testing.TB, port uint16) *net.TCPConn {
	t.Helper()
	c, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)})
	testkit.Check(t, err)
	t.Cleanup(func() { c.Close() })
	testkit.Check(t, c.SetDeadline(time.Now().Add(Timeout)))
	return c
}

// Send writes text.
func Send(t testing.TB, w io.Writer, text string) {
	t.Helper()
	_, err := io.WriteString(w, text)
	testkit.Check(t, err)
}

// Expect reads exactly want.
func Expect(t testing.TB, r io.Reader, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if n, err := io.ReadFull(r, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got[:n], err, want)
	}
}
