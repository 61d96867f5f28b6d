//go:build !linux

package udpio

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/sys/loop"
)

type (
	sysConn  struct{}
	sysBatch struct{}
)

func (c *Conn) init() error { return nil }

func (*Conn) join(*loop.Loop) error { return nil }

// AnswerAsDialled does nothing on this system.
func AnswerAsDialled([]*Conn) {}

// Forget does nothing on this system.
func (*Conn) Forget(netip.AddrPort) {}

// StampArrivals does nothing on this system.
func (c *Conn) StampArrivals() error { return nil }

// SendBuffer returns zeros on this system.
func (c *Conn) SendBuffer() (taken, size int) { return 0, 0 }

// ForbidFragments does nothing on this system.
func (c *Conn) ForbidFragments() {}

func (c *Conn) close() error { return c.udp.Close() }

func (c *Conn) sibling() (*Conn, error) { return nil, errors.ErrUnsupported }

func (c *Conn) serve(handle func([]Packet)) error {
	buf := make([]byte, MaxDatagram+1)
	batch := make([]Packet, 1)
	for failures := 0; ; {
		n, from, err := c.udp.ReadFromUDPAddrPort(buf)
		switch {
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil:
			// Systems differ in how they report ICMP messages and oversized
			// datagrams, so carry on after any error, but do not spin.
			failures++
			if failures > 100 {
				time.Sleep(10 * time.Millisecond)
			}
		case n > 0 && n <= MaxDatagram:
			failures = 0
			batch[0] = Packet{From: Unmap(from), Data: buf[:n:n]}
			handle(batch)
		}
	}
}

func (b *Batch) transmit() {
	for _, r := range b.runs {
		for p := range slices.Chunk(b.buf[r.start:r.end], r.size) {
			var err error
			if r.to.IsValid() {
				_, err = b.conn.udp.WriteToUDPAddrPort(p, r.to)
			} else {
				_, err = b.conn.udp.Write(p)
			}
			if err != nil {
				b.fail(1, err)
			}
		}
	}
}
