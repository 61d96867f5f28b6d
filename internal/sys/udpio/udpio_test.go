package udpio

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"
)

// collect serves c until the test ends and returns copies of what arrives.
func collect(t *testing.T, conns ...*Conn) <-chan Packet {
	got := make(chan Packet, 4096)
	for _, c := range conns {
		done := make(chan error)
		go func() {
			done <- c.Serve(func(batch []Packet) {
				for _, p := range batch {
					got <- Packet{From: p.From, Data: bytes.Clone(p.Data)}
				}
			})
		}()
		t.Cleanup(func() {
			c.Close()
			if err := <-done; err != nil {
				t.Errorf("Serve: %v", err)
			}
		})
	}
	return got
}

func next(t *testing.T, got <-chan Packet) Packet {
	t.Helper()
	select {
	case p := <-got:
		return p
	case <-time.After(10 * time.Second):
		t.Fatal("no datagram arrived")
		return Packet{}
	}
}

func open(t *testing.T, addr string) *Conn {
	t.Helper()
	c, err := Listen(addr)
	if err != nil {
		t.Skipf("cannot listen on %s: %v", addr, err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// exchange sends batches of mixed sizes from a to b and checks each datagram.
func exchange(t *testing.T, a, b *Conn) {
	got := collect(t, b)
	src := rand.NewChaCha8([32]byte{1})
	rng := rand.New(src)
	for range 20 {
		var sent [][]byte
		batch, size := a.Batch(), 1232
		for i := range 70 {
			if rng.IntN(10) == 0 {
				size = 1 + rng.IntN(1400)
			}
			p := make([]byte, size)
			_, _ = src.Read(p)
			sent = append(sent, p)
			if i%2 == 0 {
				p = append(batch.Buffer(), p...)
			}
			batch.Add(p, b.LocalAddr())
		}
		if err := batch.Send(); err != nil {
			t.Fatal(err)
		}
		for i, want := range sent {
			if p := next(t, got); !bytes.Equal(p.Data, want) || p.From.Port() != a.LocalAddr().Port() || p.From.Addr().Is4In6() {
				t.Fatalf("datagram %d: got %d bytes from %v, want %d from %v", i, len(p.Data), p.From, len(want), a.LocalAddr())
			}
		}
	}
}

func TestBatchesArriveWholeAndInOrder(t *testing.T) {
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(addr, func(t *testing.T) { exchange(t, open(t, addr), open(t, addr)) })
	}
	t.Run("dual stack", func(t *testing.T) { exchange(t, open(t, ":0"), open(t, "127.0.0.1:0")) })
}

func TestBadDatagramDoesNotHoldUpTheRest(t *testing.T) {
	a, b := open(t, "127.0.0.1:0"), open(t, "127.0.0.1:0")
	got := collect(t, b)
	batch := a.Batch()
	batch.Add([]byte("wrong family"), netip.AddrPortFrom(netip.IPv6Loopback(), b.LocalAddr().Port()))
	batch.Add(make([]byte, MaxDatagram+1), b.LocalAddr())
	batch.Add([]byte("good"), b.LocalAddr())
	if err := batch.Send(); err == nil || a.Dropped() != 2 {
		t.Errorf("Send returned %v with %d dropped, want an error and 2", err, a.Dropped())
	}
	if p := next(t, got); string(p.Data) != "good" {
		t.Errorf("got %q", p.Data)
	}
}

func TestGroupHearsEveryoneAndOwnsItsPort(t *testing.T) {
	group, err := ListenGroup("127.0.0.1:0", 4)
	if err != nil {
		t.Fatal(err)
	}
	got, addr := collect(t, group...), group[0].LocalAddr()
	if _, err := ListenGroup(addr.String(), 4); err == nil {
		t.Error("a second group bound the same address")
	}
	for range 32 {
		udp, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
		if err != nil {
			t.Fatal(err)
		}
		c, err := Wrap(udp)
		if err != nil {
			t.Fatal(err)
		}
		replies := collect(t, c)
		if err := c.WriteTo([]byte("ping"), netip.AddrPort{}); err != nil {
			t.Fatal(err)
		}
		if err := group[0].WriteTo([]byte("pong"), next(t, got).From); err != nil {
			t.Fatal(err)
		}
		if p := next(t, replies); string(p.Data) != "pong" || p.From != addr {
			t.Fatalf("got %q from %v", p.Data, p.From)
		}
	}
}
