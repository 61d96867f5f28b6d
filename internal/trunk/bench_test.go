package trunk

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

// BenchmarkTrunk stripes full packets from one goroutine at an exit over some
// relays on loopback, and counts those that arrive.
func BenchmarkTrunk(b *testing.B) {
	for _, relays := range []int{1, 4} {
		b.Run(fmt.Sprint("relays=", relays), func(b *testing.B) { benchmarkTrunk(b, relays) })
	}
}

func benchmarkTrunk(b *testing.B, relays int) {
	const window = 16 * sheetSlots // fits a 4 MiB socket buffer
	var arrived atomic.Int64
	progress := make(chan struct{}, 1)
	e := startExit(b, exitID)
	for i := range uint16(relays) {
		d := testkit.Must(NewDialer(DialConfig{
			Identity: identity(network, fleet.RoleRelay, relayID+i),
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
	}
	testkit.Eventually(b, "the trunks are up", func() bool { return e.Stats().Trunks == relays })

	packet := make([]byte, MaxPacket)
	var sent int64 // less those given up for lost
	b.ReportAllocs()
	for b.Loop() {
		for sent-arrived.Load() > window {
			select {
			case <-progress:
			case <-time.After(tick):
				sent = arrived.Load()
			}
		}
		batch := e.Batch()
		for i := range sheetSlots {
			batch.Add(Route{relayID + uint16(i%relays), 1}, packet)
		}
		batch.Send()
		sent += sheetSlots
	}
	b.ReportMetric(8*MaxPacket*float64(arrived.Load())/1e9/b.Elapsed().Seconds(), "Gbit/s")
}
