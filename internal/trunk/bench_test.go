package trunk

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

// BenchmarkTrunk sends full packets from an exit to a relay on loopback, with
// one goroutine at each end, and counts those that arrive.
func BenchmarkTrunk(b *testing.B) {
	const window = 16 * outboxSlots // fits the socket buffer that root gets
	var arrived atomic.Int64
	progress := make(chan struct{}, 1)
	e := startExit(b, exitID)
	d := must(NewDialer(DialConfig{
		Identity: identity(network, fleet.RoleRelay, relayID),
		Source:   netip.MustParseAddr("127.0.0.1"),
		Received: func(batch []carrier.Envelope) {
			arrived.Add(int64(len(batch)))
			select {
			case progress <- struct{}{}:
			default:
			}
		},
	}))
	defer d.Close()
	if err := d.SetExits([]Exit{exitAt(exitID, e.Addr())}); err != nil {
		b.Fatal(err)
	}
	eventually(b, "the trunk is up", func() bool { return e.Stats().Trunks == 1 })

	packet := make([]byte, MaxPacket)
	var inFlight int64 // plus arrived
	b.ReportAllocs()
	for b.Loop() {
		for inFlight-arrived.Load() > window {
			select {
			case <-progress:
			case <-time.After(tick):
				inFlight = arrived.Load()
			}
		}
		batch := e.Batch()
		for range outboxSlots {
			batch.Add(Route{relayID, 1}, packet)
		}
		batch.Send()
		inFlight += outboxSlots
	}
	b.ReportMetric(8*MaxPacket*float64(arrived.Load())/1e9/b.Elapsed().Seconds(), "Gbit/s")
}
