package sockbox

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/sys/udpio"
)

// In a busy worker, all of its clients run each time that the middlebox makes way.
func TestABacklogIsReadWithoutWaitingForOtherGoroutines(t *testing.T) {
	const datagrams, mostTurns = 200, 5 // a short one takes under 1 KB of the socket's buffer
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	conn := testkit.Must(openUDP(testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))))
	for range datagrams {
		testkit.Check(t, conn.WriteTo([]byte{0}, conn.LocalAddr()))
	}
	var read atomic.Int64
	served := make(chan error, 1)
	go func() { served <- conn.Serve(func(batch []udpio.Packet) { read.Add(int64(len(batch))) }) }()
	turns := 0
	testkit.Eventually(t, "every datagram to be read", func() bool {
		for seen := int64(-1); seen != read.Load(); runtime.Gosched() {
			seen = read.Load()
			turns++
		}
		return read.Load() == datagrams
	})
	conn.Close()
	if testkit.Check(t, <-served); turns > mostTurns {
		t.Errorf("another goroutine had %d turns meanwhile", turns)
	}
}
