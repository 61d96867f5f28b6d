//go:build !race

package trunk

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/loop"
)

// An echoExit answers each packet with a run of full ones.
type echoExit struct{ listener atomic.Pointer[Listener] }

const echoRun = 8

type nullSealer struct{}

func (nullSealer) Seal(dst []byte, _ uint64, plaintext []byte) []byte {
	return append(dst, plaintext...)
}

func (*echoExit) Closed(Route) {}

func (e *echoExit) Received(packets []Packet) {
	batch := e.listener.Load().Batch()
	for _, p := range packets {
		for range echoRun {
			batch.AddPlain(p.Route, nullSealer{}, 0, batch.Buffer())
		}
	}
	batch.Send()
}

// This counts the whole process, so it is not parallel. The race detector empties pools.
func TestPacketsCrossLoopsAndTrunksWithoutAllocating(t *testing.T) {
	l := testkit.Must(loop.Start(loop.Config{Clock: loop.SystemClock(), Workers: 2, Tick: time.Millisecond}))
	defer l.Close()
	exit, arrived := new(echoExit), make(chan struct{}, echoRun)
	listener := testkit.Must(Listen(ListenConfig{Addr: "127.0.0.1:0", Identity: identity(network, fleet.RoleExit, exitID), Loop: l}, exit))
	defer listener.Close()
	exit.listener.Store(listener)
	d := testkit.Must(NewDialer(DialConfig{
		Identity: identity(network, fleet.RoleRelay, relayID), Source: netip.MustParseAddr("127.0.0.1"), Loop: l,
		Received: func(batch []carrier.Envelope) {
			for range batch {
				arrived <- struct{}{}
			}
		},
	}))
	defer d.Close()
	if err := d.SetExits([]Exit{exitAt(exitID, listener.Addr())}); err != nil {
		t.Fatal(err)
	}
	testkit.Eventually(t, "the trunk is up", func() bool { return listener.Stats().Trunks == 1 })

	request, giveUp := []carrier.Envelope{data(5, exitID, []byte("more"))}, time.After(testkit.Patience)
	if n := testing.AllocsPerRun(300, func() {
		d.Forward(request, func(*carrier.Envelope) {})
		for range echoRun {
			select {
			case <-arrived:
			case <-giveUp:
				t.Fatal("a packet was lost")
			}
		}
	}); n > 0 {
		t.Errorf("%v allocations for each request and its answers", n)
	}
}
