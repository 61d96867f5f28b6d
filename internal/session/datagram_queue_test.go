package session_test

import (
	"encoding/binary"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session"
)

func TestACallStaysAheadOfAVideoThatOverfillsTheLink(t *testing.T) {
	for name, c := range map[string]struct {
		video session.FlowID
		extra []int // sizes of datagrams that the call adds once
	}{
		"on the sixteenth flow": {17, nil}, "after two together": {2, []int{160}},
		"after seven together": {2, []int{160, 160, 160, 160, 160, 160}}, "after a large one": {2, []int{900}},
	} {
		w := world(t, "clean,rate=5M,rtt=60ms", 1)
		p := w.Connect(4)
		const packets = 300
		timely := 0
		p.Client.OnEvent = func(e session.Event) {
			if e.Kind == session.Datagram && e.Flow == 1 && w.Now-time.Duration(binary.BigEndian.Uint64(e.Data)) < 250*time.Millisecond {
				timely++
			}
		}
		for i := range packets {
			for range 17 {
				_ = p.Exit.SendDatagram(w.Now, c.video, make([]byte, 1100))
			}
			if i == packets/3 {
				for _, size := range c.extra {
					_ = p.Exit.SendDatagram(w.Now, 1, make([]byte, size))
				}
			}
			_ = p.Exit.SendDatagram(w.Now, 1, append(binary.BigEndian.AppendUint64(nil, uint64(w.Now)), make([]byte, 152)...))
			p.Exit.Flush()
			w.Run(20 * time.Millisecond)
		}
		if w.Run(time.Second); timely < packets*95/100 {
			t.Errorf("%s: %d of %d were on time", name, timely, packets)
		}
	}
}

func TestALargeDatagramArrivesUnderALowRate(t *testing.T) {
	w := world(t, "clean", 1)
	w.AccountRate = 8000
	p := w.Connect(4)
	for _, size := range []int{4000, 9000, 20000} {
		arrived := false
		p.Client.OnEvent = func(e session.Event) { arrived = arrived || e.Kind == session.Datagram }
		_ = p.Exit.SendDatagram(w.Now, 1, make([]byte, size))
		p.Exit.Flush()
		if w.Run(10 * time.Second); !arrived {
			t.Errorf("one of %d bytes was lost", size)
		}
	}
}

func TestAFlowsCloseDoesNotOvertakeItsLastDatagram(t *testing.T) {
	w := world(t, "clean", 1)
	p := w.Connect(4)
	p.Open().App.Send(2 << 20) // which shows that the link needs no repair
	w.Run(8 * time.Second)
	seen := map[session.EventKind]int{}
	p.Exit.OnEvent = func(e session.Event) { seen[e.Kind]++ }
	fault(t, w, "blackout dir=up for=10ms")
	_ = p.Client.SendDatagram(w.Now, 1, make([]byte, 1100))
	p.Client.Flush()
	w.Run(20 * time.Millisecond)
	p.Client.CloseFlow(w.Now, 1)
	p.Client.Flush()
	if w.Run(5 * time.Second); seen[session.Datagram] != 1 || seen[session.FlowClosed] != 1 {
		t.Errorf("the exit got %d datagrams and %d closes", seen[session.Datagram], seen[session.FlowClosed])
	}
}

func TestAGamesBurstsKeepTheirOrderOnALinkWithNoLoss(t *testing.T) {
	expectOrder(t, 1, 1, 50*time.Millisecond, 100, 100, 100)
}

func TestSpeechAndVideoOnOneFlowKeepTheirOrder(t *testing.T) {
	expectOrder(t, 1, 1, 20*time.Millisecond, 160, 1200)
	expectOrder(t, 1, 1, 20*time.Millisecond, 1000, 160)
	for seed := range uint64(6) {
		expectOrder(t, seed, 2, 20*time.Millisecond, 160, 1200)
	}
}

// expectOrder sends bursts of datagrams of those sizes, over paths of unlike lengths.
func expectOrder(t *testing.T, seed uint64, flows int, gap time.Duration, sizes ...int) {
	t.Helper()
	w := world(t, "clean,relay.1.rtt=2ms,relay.2.rtt=4ms,relay.3.rtt=6ms", seed)
	p := w.Connect(4)
	c := p.Open()
	c.App.Send(2 << 20) // which proves the paths
	c.Origin.Send(2 << 20)
	w.Run(8 * time.Second)
	latest, overtaken := map[session.FlowID]uint32{}, 0
	p.Client.OnEvent = func(e session.Event) {
		if e.Kind == session.Datagram {
			number := binary.BigEndian.Uint32(e.Data)
			if latest[e.Flow] = max(latest[e.Flow], number); number < latest[e.Flow] {
				overtaken++
			}
		}
	}
	for number := range uint32(600) {
		i := int(number) % len(sizes)
		for flow := range session.FlowID(flows) {
			_ = p.Exit.SendDatagram(w.Now, flow+1, append(binary.BigEndian.AppendUint32(nil, number), make([]byte, sizes[i]-4)...))
		}
		if p.Exit.Flush(); i == len(sizes)-1 {
			w.Run(gap)
		}
	}
	if overtaken > 3 {
		t.Errorf("%d were overtaken", overtaken)
	}
}

func TestPausedDownloadsLeaveAVideoCallItsMemory(t *testing.T) {
	w := world(t, "open,rtt=100ms", 1)
	p := w.Connect(4)
	p.Exit.Pool.Resize(10 << 20)
	for p.Exit.Borrow(0, 64<<10) { // as their sockets' buffers do
		continue
	}
	for range 3 {
		defer p.Exit.Pool.Open().Close()
	}
	const frames, packets = 150, 11
	arrived := 0
	p.Client.OnEvent = func(e session.Event) {
		if e.Kind == session.Datagram {
			arrived++
		}
	}
	for range frames {
		for range packets {
			_ = p.Exit.SendDatagram(w.Now, 1, make([]byte, 1100))
		}
		p.Exit.Flush()
		w.Run(time.Second / 30)
	}
	if w.Run(time.Second); arrived < frames*packets*95/100 {
		t.Errorf("%d of %d arrived", arrived, frames*packets)
	}
}

func TestPausedDownloadsLeaveTheNextTheLink(t *testing.T) {
	testkit.Slow(t)
	w := world(t, "clean", 1)
	p := w.Connect(4)
	p.Client.Pool.Stretch(200 << 20)
	for i := range 8 {
		c := p.Open()
		c.App.Send(1)
		c.Origin.Send(1 << 30)
		if !w.RunUntil(4*time.Second, func() bool { return c.App.Read >= 4e6 }) {
			t.Fatalf("beside %d paused downloads, one got %d bytes in 4 s", i, c.App.Read)
		}
		c.App.Paused = true
		w.Run(3 * time.Second)
	}
}
