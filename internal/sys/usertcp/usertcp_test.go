package usertcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const oneWay = 50 * time.Millisecond

// An end is a machine with what it has delivered.
type end struct {
	*machine
	got      []byte
	count    int // bytes delivered
	early    int // of those, behind a hole
	segments int // sent
}

// A wire joins two ends, in steps of a millisecond.
type wire struct {
	now    time.Duration
	ends   [2]*end
	loss   float64
	jitter time.Duration
	rate   float64       // of the first end's link, in bytes a second, or 0
	queue  time.Duration // of that link, or 0 for an endless one
	free   time.Duration
	mtu    int                               // larger packets vanish, if it is not 0
	icmp   bool                              // the sender's kernel refuses them
	police bool                              // what that queue would hold passes at once
	box    func(to int, s segment) []segment // stands beyond the loss, if it is not nil
	random *rand.Rand
	flying map[time.Duration][2][][]byte
}

func newWire(seed uint64, loss float64) *wire {
	w := &wire{loss: loss, random: rand.New(rand.NewPCG(seed, 0)), flying: map[time.Duration][2][][]byte{}}
	addrs := [2]netip.AddrPort{netip.MustParseAddrPort("[2001:db8::1]:1"), netip.MustParseAddrPort("[2001:db8::2]:2")}
	seqs := [2]uint32{1<<32 - 70_000, 1<<31 - 70_000} // both soon wrap
	for i := range w.ends {
		m := newMachine(state{
			Local: addrs[i], Remote: addrs[1-i], SendNext: seqs[i], RecvNext: seqs[1-i], SendWindow: 64 << 10, RecvWindow: 64 << 10,
			SendScale: 7, RecvScale: 7, Timestamps: true, MSS: 1428, RTT: 2 * oneWay, MinRTT: 2 * oneWay,
		}, maxWindow)
		m.heard, m.rate = true, 1e6
		w.ends[i] = &end{machine: m}
	}
	return w
}

func (e *end) deliver(offset int64, data []byte) {
	if offset > e.expected {
		e.early += len(data)
	}
	e.got = append(e.got, make([]byte, max(int(offset)+len(data)-len(e.got), 0))...)
	e.count += copy(e.got[offset:], data)
}

func (w *wire) run(d time.Duration) {
	for stop := w.now + d; w.now < stop; w.now += time.Millisecond {
		for i, e := range w.ends {
			for _, packet := range w.flying[w.now][i] {
				for _, s := range w.passing(i, packet) {
					e.handle(w.now, &s, e.deliver)
					w.flush(i)
				}
			}
			// As a Conn does: when told to, or after a write.
			if w.now >= e.deadline() || w.now == stop-d {
				w.flush(i)
			}
		}
		delete(w.flying, w.now)
	}
}

// passing returns the segments that reach an end when a packet has crossed the link.
func (w *wire) passing(to int, packet []byte) []segment {
	s, ok := w.ends[to].parse(packet)
	switch {
	case !ok:
		return nil
	case w.box != nil:
		return w.box(to, s)
	}
	return []segment{s}
}

func (w *wire) flush(from int) {
	var s segment
	for e := w.ends[from]; e.poll(w.now, &s); e.segments++ {
		left := w.now
		if size := len(e.encode(make([]byte, 1500), &s)); w.mtu > 0 && header.IPv6MinimumSize+size > w.mtu {
			if w.icmp {
				e.refused(w.now, size)
			}
			continue
		}
		if from == 0 && w.queue > 0 && w.free-w.now > w.queue {
			continue
		} else if from == 0 && w.rate > 0 {
			w.free = max(w.free, w.now) + time.Duration(float64(len(s.data)+52)/w.rate*float64(time.Second))
			if !w.police {
				left = w.free.Truncate(time.Millisecond)
			}
		}
		if w.random.Float64() >= w.loss {
			at := left + oneWay + time.Duration(w.random.Int64N(int64(w.jitter)+1)).Truncate(time.Millisecond)
			both := w.flying[at]
			both[1-from] = append(both[1-from], e.encode(make([]byte, 1500), &s))
			w.flying[at] = both
		}
	}
}

func (w *wire) write(from, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(w.random.Uint32())}).Read(data)
	w.ends[from].buffer = append(w.ends[from].buffer, data...)
	return data
}

func TestEveryByteArrivesOnceAndThenTheEnd(t *testing.T) {
	for seed := range uint64(12) {
		w := newWire(seed, []float64{0, 0.03, 0.3, 0.45}[seed%4])
		w.jitter = time.Duration(seed/4) * 10 * time.Millisecond
		sent := [2][]byte{w.write(0, 2e6), w.write(1, 300e3)}
		w.ends[0].closing, w.ends[1].closing = true, true
		w.run(12 * time.Second)
		for i, e := range w.ends {
			if want := sent[1-i]; !bytes.Equal(e.got, want) || e.count != len(want) || !errors.Is(e.ended(), io.EOF) || !e.finished() {
				t.Errorf("seed %d: end %d got %d bytes of %d; ended: %v; finished: %t", seed, i, e.count, len(want), e.ended(), e.finished())
			}
			if e.snapshot().Bytes != 0 {
				t.Errorf("seed %d: %+v are left in flight", seed, e.snapshot())
			}
		}
		needed := 2e6 / 1428 / (1 - w.loss)
		if w.jitter == 0 && float64(w.ends[0].segments) > 1.1*needed+300e3/1428 {
			t.Errorf("seed %d: %d segments were sent where %.0f were needed", seed, w.ends[0].segments, needed)
		}
		if w.loss > 0.1 && w.ends[1].early < 1e6 {
			t.Errorf("seed %d: only %d bytes were handed over behind a hole", seed, w.ends[1].early)
		}
	}
}

func TestASilentPeerIsOnlyProbedAndThenGetsTheFullRate(t *testing.T) {
	w := newWire(1, 0)
	sender, receiver := w.ends[0], w.ends[1]
	w.write(0, 4e6)
	w.run(time.Second)
	w.loss = 1
	w.run(time.Second)
	before := sender.segments
	if w.run(30 * time.Second); sender.segments-before > 30 {
		t.Errorf("%d segments were sent into 30 s of silence", sender.segments-before)
	}
	w.loss, before = 0, receiver.count
	if w.run(maxProbeGap + time.Second); receiver.count-before < 500e3 {
		t.Errorf("only %d bytes came after the silence", receiver.count-before)
	}
	w.loss = 1
	w.write(0, 1)
	if w.run(giveUpAfter + 5*time.Second); !errors.Is(sender.err, syscall.ETIMEDOUT) {
		t.Errorf("the sender's error is %v", sender.err)
	}
}

func TestALongQueueIsNotTakenForLoss(t *testing.T) {
	for seed := range uint64(8) {
		w := newWire(seed, 0.1)
		w.rate = []float64{32e3, 125e3}[seed%2]
		sent := w.write(0, 60*1428)
		w.run(20 * time.Second)
		if e := w.ends[0]; !bytes.Equal(w.ends[1].got, sent) || e.segments > 110 {
			t.Errorf("seed %d: %d segments were sent for 60, and %d bytes arrived", seed, e.segments, w.ends[1].count)
		}
	}
}

func TestResendsDoNotFillASlowLink(t *testing.T) {
	for seed := range uint64(8) {
		w := newWire(seed, 0.1)
		w.rate, w.queue = 8e3, []time.Duration{100 * time.Millisecond, 2 * time.Second}[seed%2]
		for range 10 {
			w.write(0, 10e3)
			w.run(2 * time.Second)
		}
		if got, sent := w.ends[1].expected, w.ends[0].segments; got < 70e3 || sent > 350 {
			t.Errorf("seed %d: %d bytes arrived of 100,000, for %d segments", seed, got, sent)
		}
	}
}

func TestFadesThatTakeTheResendsTooDoNotLeaveATrickle(t *testing.T) {
	w := newWire(1, 0)
	w.ends[0].rate = 2.5e6
	var longest time.Duration
	for range 60 {
		w.write(0, 300e3)
		began := w.now
		for ; w.ends[1].expected < w.ends[0].written() && w.now-began < time.Minute; w.run(10 * time.Millisecond) {
			if w.loss == 0 && w.random.Float64() < 0.1 || w.loss == 1 && w.random.Float64() < 0.15 {
				w.loss = 1 - w.loss
			}
		}
		longest = max(longest, w.now-began)
	}
	if longest > 3*time.Second {
		t.Errorf("a flight took %v", longest)
	}
}

// Without collapsing, under 60% would be.
func TestACallIsOnTimeInOrder(t *testing.T) {
	const packets, size, gap, deadline = 2000, 230, 20 * time.Millisecond, oneWay + 150*time.Millisecond
	w, onTime := newWire(1, 0.3), 0
	var sent []byte
	for range packets {
		sent = append(sent, w.write(0, size)...)
		w.write(1, size)
		if w.run(gap); w.ends[1].expected > int64(len(sent))-int64(deadline/gap)*size {
			onTime++
		}
	}
	if w.run(5 * time.Second); onTime < packets*8/10 || !bytes.Equal(w.ends[1].got, sent) {
		t.Errorf("%d of %d packets were on time, and %d of %d bytes arrived", onTime, packets, w.ends[1].count, len(sent))
	}
}

// flightWaits writes 10 KB five times a second, and returns how long each flight took to be whole and in order, sorted.
func (w *wire) flightWaits(t *testing.T, repeats int) (waits []time.Duration) {
	const flights, size, gap, step = 300, 10_000, 200 * time.Millisecond, 5 * time.Millisecond
	w.ends[0].firstRepeats, w.ends[0].laterRepeats = repeats, repeats
	var sent []byte
	for len(waits) < flights && w.now < 2*flights*gap {
		if w.now%gap == 0 && len(sent) < flights*size {
			sent = append(sent, w.write(0, size)...)
		}
		for w.run(step); int64(len(waits)+1)*size <= w.ends[1].expected; {
			waits = append(waits, w.now-time.Duration(len(waits))*gap)
		}
	}
	if !bytes.Equal(w.ends[1].got, sent) || w.ends[1].count != flights*size {
		t.Fatalf("%d bytes arrived of %d", w.ends[1].count, len(sent))
	}
	slices.Sort(waits)
	return waits
}

func TestRepeatsSpareAFlightAllButOneResend(t *testing.T) {
	const oneResend = 3*oneWay + 3*minRepeatGap + 20*time.Millisecond
	for repeats, prompt := range map[int]bool{0: false, 2: true} {
		waits := newWire(1, 0.3).flightWaits(t, repeats)
		if p95 := waits[len(waits)*95/100]; p95 <= oneResend != prompt {
			t.Errorf("with %d repeats, the 95th percentile is %v", repeats, p95)
		}
	}
}

func TestNothingIsRepeatedOnALinkThatHasShownALongQueue(t *testing.T) {
	var segments [3]int
	for repeats := range segments {
		w := newWire(1, 0)
		w.rate = 32e3
		w.write(0, 20_000)
		w.run(2 * time.Second)
		w.ends[0].firstRepeats, w.ends[0].laterRepeats = repeats, repeats
		w.write(0, 20_000)
		w.run(3 * time.Second)
		segments[repeats] = w.ends[0].segments
	}
	if slices.Max(segments[:]) > segments[0] {
		t.Errorf("segments sent with none, one and two repeats: %v", segments)
	}
}

// A kernel forgets what it held behind a hole when its connection is adopted.
func TestWhatThePeerForgetsIsSentAgain(t *testing.T) {
	w := newWire(2, 0.3)
	sent := w.write(0, 1e6)
	w.run(700 * time.Millisecond)
	r := w.ends[1]
	if len(r.runs) == 0 {
		t.Fatal("there is no hole")
	}
	r.runs, r.latest, r.got = nil, [3]int64{}, r.got[:r.expected]
	if w.run(8 * time.Second); !bytes.Equal(r.got, sent) {
		t.Errorf("the stream stopped at %d", r.expected)
	}
}

func TestAClosedWindowIsAskedAbout(t *testing.T) {
	w := newWire(3, 0)
	w.ends[0].edgeOfPeer = 0 // and the update was lost
	sent := w.write(0, 5000)
	if w.run(2 * time.Second); !bytes.Equal(w.ends[1].got, sent) {
		t.Errorf("%d bytes arrived", w.ends[1].count)
	}
}

func TestOnlyAnExactResetEndsTheConnection(t *testing.T) {
	for _, off := range []uint32{0, 1, 1 << 30, 1<<32 - 1} {
		e := newWire(1, 0).ends[0]
		e.handle(0, &segment{reset: true, seq: e.RecvNext + off}, e.deliver)
		if errors.Is(e.err, syscall.ECONNRESET) != (off == 0) {
			t.Errorf("a reset %d bytes ahead: %v", off, e.err)
		}
	}
}

func TestADamagedSegmentIsDropped(t *testing.T) {
	e := newWire(1, 0).ends[0]
	packet := e.encode(make([]byte, 100), &segment{data: []byte("text")})
	packet[len(packet)-1]++
	if _, ok := e.parse(packet); ok {
		t.Error("it was accepted")
	}
}

func FuzzHostilePeer(f *testing.F) {
	f.Add([]byte{0, 1, 0, 3, 9, 2, 5, 0, 0, 0, 200, 1, 3, 3, 1, 4, 7, 128, 255, 255, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		w := newWire(1, 1)
		e := w.ends[0]
		w.write(0, 20e3)
		for step := range slices.Chunk(script[:len(script)/7*7], 7) {
			w.run(time.Duration(step[0]) * time.Millisecond)
			at := func(base uint32, b byte) uint32 { return base + uint32(int32(int8(b))*357) }
			e.closing = e.closing || step[6]&4 != 0
			e.handle(w.now, &segment{
				seq: at(e.RecvNext, step[1]), ack: at(e.SendNext, step[2]) + uint32(step[6]>>6), window: uint16(step[3]), fin: step[6]&1 != 0, data: make([]byte, step[3]),
				sacks: []header.SACKBlock{{Start: seqnum.Value(at(e.SendNext, step[4])), End: seqnum.Value(at(e.SendNext, step[5]))}},
			}, e.deliver)
			if w.flush(0); e.count > len(e.got) || e.info.Bytes < 0 {
				t.Fatalf("%d bytes were delivered within %d, and %d are in flight", e.count, len(e.got), e.info.Bytes)
			}
		}
	})
}

func TestTheHelperServesOnlyThoseItIsToldTo(t *testing.T) {
	for user, served := range map[uint32]bool{0: true, 62000: true, 1001: true, 1000: false, 65534: false} {
		if (Config{Users: []uint32{1001}}).serves(user) != served {
			t.Errorf("user %d is served: %t", user, !served)
		}
	}
}

func TestASynOnOurPortsDrawsTheAcknowledgementThatClearsThem(t *testing.T) {
	w := newWire(1, 0)
	dialler, e := w.ends[0], w.ends[1]
	syn := header.TCP(dialler.encode(make([]byte, 1500), &segment{seq: e.RecvNext + 5}))
	syn.SetFlags(uint8(header.TCPFlagSyn))
	syn.SetChecksum(dialler.pseudoSum(len(syn)))
	s, ok := e.parse(syn)
	if !ok {
		t.Fatal("the SYN was dropped")
	}
	var answer segment
	if e.handle(0, &s, e.deliver); !e.poll(0, &answer) || answer.ack != e.RecvNext || e.err != nil {
		t.Fatalf("the answer is %+v, and the error %v", answer, e.err)
	}
	if e.handle(0, &segment{seq: answer.ack, reset: true}, e.deliver); e.err == nil {
		t.Error("the dialler's reset left the connection open")
	}
}
