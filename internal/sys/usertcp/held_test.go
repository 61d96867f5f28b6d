package usertcp

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// reassemble puts a box on the wire that holds each segment until all before it have passed.
// With refuses, the ends drop a segment whose timestamp is older than the last, as kernels do.
func (w *wire) reassemble(refuses bool) {
	next := [2]uint32{w.ends[0].RecvNext, w.ends[1].RecvNext}
	var recent [2]uint32
	var waiting [2][]segment
	w.box = func(to int, s segment) (ready []segment) {
		if len(s.data) == 0 {
			return []segment{s}
		}
		held := append(waiting[to], s)
		slices.SortStableFunc(held, func(a, b segment) int { return int(int32(a.seq - b.seq)) })
		for len(held) > 0 && int32(held[0].seq-next[to]) <= 0 {
			if end := held[0].seq + uint32(len(held[0].data)); int32(end-next[to]) > 0 {
				next[to] = end
			}
			ready, held = append(ready, held[0]), held[1:]
		}
		waiting[to] = held
		for i := range ready {
			if s := &ready[i]; refuses && int32(s.timestamp-recent[to]) < 0 {
				s.seq -= 1 << 20 // which is answered as a duplicate
			} else if e := w.ends[to]; int32(s.seq-e.RecvNext-uint32(e.expected)) <= 0 && int32(s.seq+uint32(len(s.data))-e.RecvNext-uint32(e.expected)) > 0 {
				recent[to] = s.timestamp
			}
		}
		return ready
	}
}

// download keeps a window of 32 segments full for a while, and returns what it wrote.
func (w *wire) download(length time.Duration) (sent []byte) {
	for end := w.now + length; w.now < end; w.run(5 * time.Millisecond) {
		if e := w.ends[0]; len(e.buffer) < 30*e.MSS {
			sent = append(sent, w.write(0, 2*e.MSS)...)
		}
	}
	return sent
}

// The window allows 410 KB a second. With no answer to the box, under 15 KB arrive at 3% loss.
func TestADownloadMovesBehindABoxThatReassembles(t *testing.T) {
	const length, seeds = 10 * time.Second, 5
	for _, c := range []struct {
		loss, leastRate, mostSent float64
	}{{0, 400e3, 1.01}, {0.001, 350e3, 1.1}, {0.03, 320e3, 2.2}, {0.1, 280e3, 3.2}, {0.3, 150e3, 5.2}} {
		var rates, costs []float64
		for seed := range uint64(seeds) {
			w := newWire(seed, c.loss)
			w.reassemble(seed%2 == 0)
			sender, receiver := w.ends[0], w.ends[1]
			sent := w.download(length)
			if !bytes.HasPrefix(sent, receiver.got[:receiver.expected]) {
				t.Fatalf("loss %v, seed %d: the bytes differ", c.loss, seed)
			}
			rates = append(rates, float64(receiver.expected)/length.Seconds())
			costs = append(costs, float64(sender.segments*sender.MSS)/float64(sender.next))
		}
		slices.Sort(rates)
		slices.Sort(costs)
		if rates[seeds/2] < c.leastRate || costs[seeds/2] > c.mostSent {
			t.Errorf("loss %v: %.0f bytes a second arrived, and each was sent %.2f times", c.loss, rates, costs)
		}
	}
}

func TestAFadeBehindThatBoxIsRepairedInAFewRoundTrips(t *testing.T) {
	w := newWire(1, 0.03)
	w.reassemble(true)
	w.download(3 * time.Second)
	w.loss = 1
	w.download(100 * time.Millisecond)
	w.loss = 0
	faded := w.ends[0].next
	if w.run(1200 * time.Millisecond); w.ends[1].expected < faded {
		t.Errorf("%d bytes of the fade are still missing", faded-w.ends[1].expected)
	}
}

func TestLossAloneIsNotTakenForThatBox(t *testing.T) {
	for seed := range uint64(6) {
		w := newWire(seed, []float64{0.03, 0.3}[seed%2])
		found := 0
		for range 3000 {
			w.write(0, []int{200, 3000, 20_000}[seed/2])
			w.write(1, 200)
			if w.run(20 * time.Millisecond); w.ends[0].unsacked.found() || w.ends[1].release.reassembled() {
				found++
			}
		}
		if found > 15 {
			t.Errorf("seed %d: a box was assumed at %d moments of 3,000", seed, found)
		}
	}
}

// busyRoute sends in bulk both ways through 1% loss, between readers that pause now and then. It returns how many times each byte was sent.
func busyRoute(seed uint64, rtt time.Duration) float64 {
	const step, length, inFlight = 100 * time.Microsecond, 3 * time.Second, 100
	type packet struct {
		segment
		at time.Duration
	}
	random, ends := rand.New(rand.NewPCG(seed, 0)), Pair(rtt)
	ends[0].m.reportsTwice, ends[1].m.reportsTwice = true, true
	var flying [2][]packet
	var pausedTo [2]time.Duration
	sent := 0
	for now := step; now < length; now += step {
		for i, e := range ends {
			flush := func() {
				for s := e.Poll(now); s != nil; s = e.Poll(now) {
					sent += s.Size()
					if random.IntN(100) > 0 {
						flying[1-i] = append(flying[1-i], packet{s.s, now + rtt/2})
					}
				}
			}
			if now >= pausedTo[i] && random.IntN(100) == 0 {
				pausedTo[i] = now + time.Duration(random.Int64N(int64(20*time.Millisecond)))
			}
			for n := 0; n < 8 && now >= pausedTo[i] && len(flying[i]) > 0 && flying[i][0].at <= now; n++ {
				e.m.handle(now, &flying[i][0].segment, func(int64, []byte) {})
				flying[i] = flying[i][1:]
				flush()
			}
			if e.Set(Settings{Rate: 50e6, OutOfOrder: true}); len(e.m.buffer) < inFlight*e.m.MSS {
				e.m.buffer = append(e.m.buffer, make([]byte, e.m.MSS)...)
			}
			flush()
		}
	}
	return float64(sent) / float64(ends[0].m.next+ends[1].m.next)
}

func TestNeedlessResendsAreNotTakenForThatBox(t *testing.T) {
	for seed, rtt := range []time.Duration{4 * time.Millisecond, 100 * time.Microsecond, 4 * time.Millisecond, 12 * time.Millisecond} {
		if cost := busyRoute(uint64(seed), rtt); cost > 1.1 {
			t.Errorf("with a round trip of %v, each byte was sent %.2f times", rtt, cost)
		}
	}
}

// A lateAcker loses nothing, and delays its acknowledgements as Linux does. It reports a duplicate at once (RFC 2883).
type lateAcker struct {
	delay time.Duration
	ack   segment
	due   time.Duration
	twice int // segments
}

func (p *lateAcker) take(now time.Duration, s *segment) {
	end := s.seq + uint32(len(s.data))
	if p.due == never || int32(end-p.ack.ack) <= 0 {
		p.ack.echo = s.timestamp
	}
	if int32(end-p.ack.ack) > 0 {
		p.ack.ack, p.due = end, min(p.due, now+p.delay)
	} else {
		p.ack.sacks, p.due = []header.SACKBlock{{Start: seqnum.Value(s.seq), End: seqnum.Value(end)}}, now
		p.twice++
	}
}

// On a short route a probe leaves before the acknowledgement comes, which then seems to be the probe's work.
func TestLateAcknowledgementsAreNotTakenForThatBox(t *testing.T) {
	const step = 50 * time.Microsecond
	for _, c := range []struct{ rtt, delay time.Duration }{
		{2 * step, 4 * step}, {2 * step, 40 * time.Millisecond}, {10 * time.Millisecond, 40 * time.Millisecond}, {60 * time.Millisecond, 200 * time.Millisecond},
	} {
		e := Pair(c.rtt)[0]
		peer := lateAcker{delay: c.delay, ack: segment{window: 0xffff}, due: never}
		down, up := map[time.Duration][]*Segment{}, map[time.Duration]segment{}
		for now := time.Duration(0); now < 4*time.Second; now += step {
			if now%(301*time.Millisecond+step) < 3*step {
				e.Write(now, Label{Size: 200})
			}
			for s := e.Poll(now); s != nil; s = e.Poll(now) {
				down[now+c.rtt/2] = append(down[now+c.rtt/2], s)
			}
			for _, s := range down[now] {
				peer.take(now, &s.s)
			}
			if now >= peer.due {
				up[now+c.rtt/2+4*step] = peer.ack // a busy reader is a little late
				peer.ack.sacks, peer.due = nil, never
			}
			if ack, ok := up[now]; ok {
				e.Handle(now, &Segment{ack}, nil)
			}
			if e.m.unsacked.found() {
				t.Errorf("%+v: a box was assumed after %v", c, now)
				break
			}
		}
		if c.delay <= peerAckDelay && c.rtt < time.Millisecond && peer.twice > 0 {
			t.Errorf("%+v: %d segments came twice", c, peer.twice)
		}
		if e.m.acked < 13*600 {
			t.Errorf("%+v: only %d bytes were acknowledged", c, e.m.acked)
		}
	}
}

// The peer measures a round trip for every acknowledgement that covers no resend.
func TestAResendAndWhatWaitedForItGetOneAcknowledgement(t *testing.T) {
	e := newWire(1, 0).ends[0]
	var acks []uint32
	answer := func(now time.Duration) {
		for s := (segment{}); e.poll(now, &s); {
			acks = append(acks, s.ack-e.RecvNext)
		}
	}
	for release := range uint32(sureReleases) {
		now, base := time.Duration(release+1)*time.Second, release*1000
		acks = nil
		for i := range uint32(10) {
			sentAt := base + 500 + 20*i
			if i == 0 {
				sentAt = base + 950
			}
			e.handle(now, &segment{seq: e.RecvNext + base + 100*i, ack: e.SendNext, timestamp: sentAt, data: make([]byte, 100)}, e.deliver)
			answer(now)
		}
		if answer(e.deadline()); !slices.Equal(acks, []uint32{base + 1000}) {
			t.Errorf("the acknowledgements were %v", acks)
		}
	}
	if !e.release.reassembled() {
		t.Error("the box was not noticed")
	}
}

func TestBareAcknowledgementsShowAHoleBehindThatBox(t *testing.T) {
	for _, c := range []struct{ box, allowed bool }{{true, true}, {true, false}, {false, true}} {
		e := newWire(1, 0).ends[0]
		if e.undo.on = c.allowed; c.box {
			e.release.count = sureReleases
		}
		var answer segment
		for _, sentTo := range []uint32{100, 100, 300, 400} {
			e.handle(time.Second, &segment{seq: e.RecvNext + sentTo, ack: e.SendNext}, e.deliver)
			e.poll(time.Second, &answer)
		}
		guessed := len(answer.sacks) == 1 && uint32(answer.sacks[0].Start) == e.RecvNext+100 && uint32(answer.sacks[0].End) == e.RecvNext+300
		if guessed != (c.box && c.allowed) || e.expected != 0 {
			t.Errorf("%+v: the SACKs are %v, and %d bytes are acknowledged", c, answer.sacks, e.expected)
		}
	}
}
