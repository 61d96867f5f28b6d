package session_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

// burst sends count datagrams at one instant, and returns how many arrive intact.
func burst(t *testing.T, w *model.World, from, to *model.End, count, size int) int {
	t.Helper()
	sent := map[uint32][]byte{}
	to.OnEvent = func(e session.Event) {
		if e.Kind != session.Datagram {
			return
		}
		id := binary.BigEndian.Uint32(e.Data)
		if !bytes.Equal(e.Data, sent[id]) {
			t.Fatalf("datagram %d is damaged, or came twice", id)
		}
		delete(sent, id)
	}
	for id := range uint32(count) {
		p := binary.BigEndian.AppendUint32(nil, id)
		for len(p) < size {
			p = append(p, byte(w.Random.Uint32()))
		}
		sent[id] = p
		if err := from.SendDatagram(w.Now, 1, p); err != nil {
			t.Fatal(err)
		}
	}
	from.Flush()
	w.Run(time.Second)
	return count - len(sent)
}

func TestBurstsOfLargeDatagramsArriveWhole(t *testing.T) {
	for _, c := range []struct{ count, size int }{{40, 1200}, {40, 1350}, {300, 1472}, {6, 65000}, {2000, 100}} {
		// Paths overtake each other, and the link loses nothing.
		w := world(t, "open,rtt=20ms,reorder=30%,reorder-delay=30ms", 1)
		p := w.Connect(4)
		w.Run(time.Second)
		for range 3 {
			up, down := burst(t, w, p.Client, p.Exit, c.count, c.size), burst(t, w, p.Exit, p.Client, c.count, c.size)
			if up != c.count || down != c.count {
				t.Fatalf("of %d datagrams of %d bytes, %d went up and %d came down", c.count, c.size, up, down)
			}
		}
		if w.Run(10 * time.Second); p.Client.Pool.Used()+p.Exit.Pool.Used() != 0 {
			t.Errorf("%d and %d bytes are still borrowed", p.Client.Pool.Used(), p.Exit.Pool.Used())
		}
	}
}

func TestASmallDatagramPassesAnotherFlowsBacklog(t *testing.T) {
	w := world(t, "clean", 1)
	p := w.Connect(4)
	w.Run(time.Second)
	arrived := false
	p.Client.OnEvent = func(e session.Event) { arrived = arrived || e.Kind == session.Datagram && e.Flow == 2 }
	for range 500 {
		_ = p.Exit.SendDatagram(w.Now, 1, make([]byte, 1350))
	}
	_ = p.Exit.SendDatagram(w.Now, 2, make([]byte, 160))
	p.Exit.Flush()
	if w.Run(60 * time.Millisecond); !arrived {
		t.Error("it had not arrived 10 ms after the one-way delay")
	}
}

func TestACallNeedsFewPacketsBesideItsOwn(t *testing.T) {
	testkit.Slow(t)
	for network, most := range map[string]float64{"clean": 110, "lossy": 150, "lossy,rtt=300ms": 150} {
		r, err := model.Measure(network, "call", 4, time.Minute, 1)
		if err != nil || r.OnTime < 0.99 || r.Up+r.Down > most {
			t.Errorf("%s: %.2f%% on time in %.0f packets a second: %v", network, 100*r.OnTime, r.Up+r.Down, err)
		}
	}
}

// talker returns a function that has the client send dated datagrams for a while. That
// returns how many arrived meanwhile, and the greatest age at which any ever has.
func talker(w *model.World, p *model.Pair, size int, gap time.Duration) func(time.Duration) (int, time.Duration) {
	var oldest time.Duration
	var arrived int
	p.Exit.OnEvent = func(e session.Event) {
		if e.Kind == session.Datagram {
			arrived++
			oldest = max(oldest, w.Now-time.Duration(binary.BigEndian.Uint64(e.Data)))
		}
	}
	return func(d time.Duration) (int, time.Duration) {
		arrived = 0
		for end := w.Now + d; w.Now < end; w.Run(gap) {
			_ = p.Client.SendDatagram(w.Now, 1, append(binary.BigEndian.AppendUint64(nil, uint64(w.Now)), make([]byte, size)...))
			p.Client.Flush()
		}
		return arrived, oldest
	}
}

func TestDatagramsDoNotWaitOutAnOutageInATCPQueue(t *testing.T) {
	for _, size := range []int{160, 1300} {
		w := world(t, "clean", 1)
		p := w.ConnectBy(session.Ordered, 4)
		talk := talker(w, p, size, 20*time.Millisecond)
		talk(5 * time.Second)
		fault(t, w, "hold for=10s")
		talk(20 * time.Second)
		if arrived, oldest := talk(2 * time.Second); oldest > 4*time.Second || arrived < 95 {
			t.Errorf("%d bytes: one came after %v, and in the end %d of 100", size, oldest, arrived)
		}
	}
}

// Paths that stall get repair, and its symbols fill whole packets.
func TestDatagramsWithRepairDoNotWaitOutAnOutageInATCPQueue(t *testing.T) {
	const count = 4
	for _, size := range []int{600, 1160, 1400} {
		w := world(t, "clean", 1)
		p := w.ConnectBy(session.Ordered, 3)
		var arrived int
		p.Exit.OnEvent = func(e session.Event) {
			if e.Kind == session.Datagram {
				arrived++
			}
		}
		send := func(wait time.Duration) {
			arrived = 0
			for range count {
				_ = p.Client.SendDatagram(w.Now, 1, make([]byte, size))
			}
			p.Client.Flush()
			w.Run(wait)
		}
		w.Run(2 * time.Second)
		for range 5 {
			send(time.Second)
		}
		fault(t, w, "hold for=10s")
		if send(15 * time.Second); arrived > 0 {
			t.Errorf("%d of %d bytes came after the outage", arrived, size)
		}
		if send(time.Second); arrived != count {
			t.Errorf("%d of %d bytes came, of %d that were sent after it", arrived, size, count)
		}
	}
}

// Repair that is due as the last path is benched would rebuild its datagrams whenever it left.
func TestRepairOfDatagramsDoesNotWaitOutAnOutage(t *testing.T) {
	testkit.Slow(t)
	for _, kind := range []session.Traits{session.Unordered, session.Ordered} {
		for seed := range uint64(20) {
			w := world(t, "lossy,loss=15%", seed)
			p := w.ConnectBy(kind, 4)
			talk := talker(w, p, 400, 10*time.Millisecond)
			talk(3 * time.Second)
			fault(t, w, "blackout for=20s")
			talk(3 * time.Second)
			w.Run(17 * time.Second)
			p.Dial()
			w.Run(3 * time.Second)
			if arrived, oldest := talk(2 * time.Second); oldest > 4*time.Second || arrived < 100 {
				t.Errorf("kind %+v, seed %d: one came after %v, and in the end %d of 200", kind, seed, oldest, arrived)
			}
		}
	}
}

func TestDatagramsKeepTheirOrderWhereJitterExceedsTheRoundTrip(t *testing.T) {
	w := world(t, "open,rtt=200us", 1)
	p := w.Connect(4)
	w.Run(time.Second)
	carried := func() (bytes [4]uint64) {
		for i, path := range p.Client.Paths() {
			bytes[i] = path.BytesSent
		}
		return bytes
	}
	send := func() {
		for range 500 {
			_ = p.Client.SendDatagram(w.Now, 1, make([]byte, 1000))
			p.Client.Flush()
			w.Run(5 * time.Millisecond)
		}
	}
	send() // which proves the paths
	before := carried()
	send()
	used := 0
	for i, after := range carried() {
		if after-before[i] > 25000 {
			used++
		}
	}
	if used != 1 {
		t.Errorf("they took %d paths, of which a relay that is held up lets one overtake another", used)
	}
}

func TestDatagramsKeepTheirOrderOnALinkWithNoLossAndOutliveTheirPath(t *testing.T) {
	const count, gap = 4000, time.Millisecond
	w := world(t, "clean,relay.1.rtt=2ms,relay.2.rtt=5ms,relay.3.rtt=8ms", 1)
	p := w.Connect(4)
	var latest, arrived, overtaken uint32
	p.Client.OnEvent = func(e session.Event) {
		if e.Kind == session.Datagram {
			number := binary.BigEndian.Uint32(e.Data)
			if arrived++; number < latest {
				overtaken++
			}
			latest = max(latest, number)
		}
	}
	send := func() {
		latest, arrived, overtaken = 0, 0, 0
		for number := range uint32(count) {
			_ = p.Exit.SendDatagram(w.Now, 1, append(binary.BigEndian.AppendUint32(nil, number), make([]byte, 1300)...))
			p.Exit.Flush()
			w.Run(gap)
		}
		w.Run(time.Second)
	}
	send() // which proves the paths
	if send(); arrived != count || overtaken > 0 {
		t.Errorf("%d of %d arrived, and %d were overtaken", arrived, count, overtaken)
	}
	for i, relay := range []int{4, 1, 2} { // the quickest that is left
		w.After(time.Duration(i+1)*time.Second, func() {
			if err := w.Fault(fmt.Sprint("freeze relay=", relay)); err != nil {
				t.Error(err)
			}
		})
	}
	if send(); arrived < count*97/100 {
		t.Errorf("%d of %d arrived while three paths froze", arrived, count)
	}
}

func TestDatagramsAndStreamsShareAnAccountsRate(t *testing.T) {
	testkit.Slow(t)
	const limit, length, size = 62_500, 30, 750
	for _, kind := range []session.Traits{session.Unordered, session.Ordered} {
		for _, upload := range []bool{true, false} {
			for _, offered := range []int{0, limit / 2, limit * 6 / 5, limit * 4} {
				w := world(t, "clean", 1)
				w.AccountRate = limit
				p := w.ConnectBy(kind, 4)
				w.Run(time.Second)
				from, to, called := p.Exit, p.Client, 0
				if upload {
					from, to = to, from
				}
				to.OnEvent = func(e session.Event) {
					if e.Kind == session.Datagram {
						called += len(e.Data)
					}
				}
				for i := range offered * length / size {
					w.After(time.Duration(i*size)*time.Second/time.Duration(offered), func() {
						_ = from.SendDatagram(w.Now, 1, make([]byte, size))
						from.Flush()
					})
				}
				transfer := p.Transfer(upload)
				w.Run(length * time.Second)
				streamed, called := int(transfer.Read)/length, called/length
				if streamed < limit/8 || called < min(offered, limit/2)*9/10 || streamed+called > limit*101/100 {
					t.Errorf("kind %+v, upload %t, a call of %d: streams had %d bytes a second and the call %d, of %d", kind, upload, offered, streamed, called, limit)
				}
			}
		}
	}
}

func TestACallWithinItsShareOfTheRateLosesNothingToAnUpload(t *testing.T) {
	const limit, frames, burst, size = 125_000, 750, 3, 1000
	w := world(t, "clean", 1)
	w.AccountRate = limit
	p := w.ConnectBy(session.Unordered, 4)
	w.Run(time.Second)
	arrived := 0
	p.Exit.OnEvent = func(e session.Event) {
		if e.Kind == session.Datagram {
			arrived++
		}
	}
	for i := range frames * burst {
		w.After(time.Duration(i/burst)*40*time.Millisecond, func() {
			_ = p.Client.SendDatagram(w.Now, 1, make([]byte, size))
			p.Client.Flush()
		})
	}
	p.Transfer(true)
	if w.Run(35 * time.Second); arrived != frames*burst {
		t.Errorf("%d of %d arrived", arrived, frames*burst)
	}
}
