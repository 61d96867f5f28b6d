package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/testbed"
)

// A probe times round trips through the middlebox with no tunnel in the way, so
// that a slow machine is not taken for a slow Larchway.
type probe struct {
	near net.Conn
	far  net.PacketConn
}

func newProbe(n *testbed.Network) (p probe, err error) {
	h, err := n.AddSubscriber()
	if err != nil {
		return p, err
	}
	addr := n.OriginHost.Endpoint(7).String()
	if _, err := n.Box.Fault("set relay." + addr + ".freeze=false"); err != nil {
		return p, err
	}
	p.far, err = n.OriginHost.ListenPacket("udp", addr)
	if err != nil {
		return p, err
	}
	p.near, err = h.Dial(context.Background(), "udp", addr)
	if err != nil {
		return p, errors.Join(err, p.far.Close())
	}
	return p, nil
}

// watch returns the longest round trip once ctx ends, and tells log of slow ones.
func (p probe) watch(ctx context.Context, log io.Writer) (longest time.Duration) {
	start := time.Now()
	var ends sync.WaitGroup
	ends.Go(func() {
		b := make([]byte, 8)
		for _, from, err := p.far.ReadFrom(b); err == nil; _, from, err = p.far.ReadFrom(b) {
			_, _ = p.far.WriteTo(b, from) // it may be lost like any other
		}
	})
	ends.Go(func() {
		var sent time.Duration
		var warned time.Time
		for binary.Read(p.near, binary.BigEndian, &sent) == nil {
			took := time.Since(start) - sent
			if longest = max(longest, took); took > time.Second && time.Since(warned) > 10*time.Second {
				warned = time.Now()
				fmt.Fprintf(log, "%v the machine is too busy: a round trip through the lab took %v\n", sent.Round(time.Millisecond), took.Round(time.Millisecond))
			}
		}
	})
	for ctxtime.Sleep(ctx, 100*time.Millisecond) {
		_ = binary.Write(p.near, binary.BigEndian, time.Since(start)) // likewise
	}
	p.near.Close()
	p.far.Close()
	ends.Wait()
	return longest
}
