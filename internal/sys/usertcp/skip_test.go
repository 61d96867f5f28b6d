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

// A skipWire is a wire whose second end may skip the first one's holes. The first treats a test as Linux does.
type skipWire struct {
	*wire
	strict bool // acknowledgements of what has not passed are dropped
	lax    bool // but not those of a test
	passed receiver
	dsack  *header.SACKBlock // that the first end's next segment reports
	sent   []byte
}

func newSkipWire(t *testing.T, seed uint64, loss float64) *skipWire {
	w := &skipWire{wire: newWire(seed, loss)}
	client, relay := w.ends[0], w.ends[1]
	w.box = func(to int, s segment) []segment {
		if to == 1 {
			offset := unwrap(s.seq, relay.RecvNext, relay.expected)
			laterResend := client.acked < offset && offset < relay.losses.highest
			if w.lax && laterResend && relay.skip.state == SkipOn {
				return nil // a kernel that hears nothing resends only its first segment
			}
			w.pass(t, &s)
			return []segment{s}
		}
		isTest := len(s.data) == 1 && unwrap(s.seq, client.RecvNext, client.expected)+1 < client.expected
		if w.strict && (!w.lax || !isTest) && unwrap(s.ack, relay.RecvNext, relay.expected) > w.passed.expected {
			return nil
		}
		if isTest {
			w.dsack, client.ackAt = &header.SACKBlock{Start: seqnum.Value(s.seq), End: seqnum.Value(s.seq + 1)}, w.now
			w.answerTest()
			return nil
		}
		return []segment{s}
	}
	w.write(1, 100)
	w.run(2 * time.Second)
	return w
}

// pass notes a segment of the first end, as a box beyond the loss sees it.
func (w *skipWire) pass(t *testing.T, s *segment) {
	offset := unwrap(s.seq, w.ends[1].RecvNext, w.ends[1].expected)
	if end := offset + int64(len(s.data)); len(s.data) > 0 && end > w.passed.expected {
		if !bytes.Equal(s.data, w.sent[offset:end]) {
			t.Fatalf("wrong bytes at %d", offset)
		}
		w.passed.add(run{max(offset, w.passed.expected), end}, func(run) {})
	}
}

func (w *skipWire) answerTest() {
	var s segment
	client := w.ends[0]
	client.fill(w.now, &s, client.next)
	s.window, s.sacks = 0xffff, []header.SACKBlock{*w.dsack}
	if w.random.Float64() >= w.loss {
		both := w.flying[w.now+oneWay]
		both[1] = append(both[1], client.encode(make([]byte, 1500), &s))
		w.flying[w.now+oneWay] = both
	}
}

// upload writes 100 segments a second.
func (w *skipWire) upload(length time.Duration) {
	for end := w.now + length; w.now < end; w.run(10 * time.Millisecond) {
		w.sent = append(w.sent, w.write(0, 1000)...)
	}
}

// check waits for the end, and fails unless each byte has come once and right, or lies in a hole that was reported.
func (w *skipWire) check(t *testing.T) (missing int) {
	t.Helper()
	w.run(10 * time.Second)
	relay := w.ends[1]
	if client := w.ends[0]; client.acked != int64(len(w.sent)) || len(relay.got) != len(w.sent) {
		t.Fatalf("%d bytes of %d are acknowledged, and the last to come was %d", client.acked, len(w.sent), len(relay.got))
	}
	blank := make([]byte, 100)
	for at := 0; at < len(w.sent); at += len(blank) {
		if got := relay.got[at:][:len(blank)]; !bytes.Equal(got, w.sent[at:][:len(blank)]) {
			missing += len(blank)
			if !slices.ContainsFunc(relay.skip.untold, func(h Hole) bool { return h.Start < int64(at+len(blank)) && int64(at) < h.End }) {
				t.Fatalf("the bytes at %d are wrong, and in no hole", at)
			}
		}
	}
	if relay.count > len(w.sent) {
		t.Fatalf("%d bytes were handed over, of %d", relay.count, len(w.sent))
	}
	return missing
}

func TestHolesAreSkippedOnceATestHasPassed(t *testing.T) {
	for seed := range uint64(8) {
		w := newSkipWire(t, seed, []float64{0.03, 0.3}[seed%2])
		w.ends[1].startSkipping(w.now, false)
		w.upload(10 * time.Second)
		if share := float64(w.check(t)) / float64(len(w.sent)); w.ends[1].skip.state != SkipOn || share < w.loss/3 {
			t.Errorf("seed %d: the state is %d, and %.3f of the bytes were skipped", seed, w.ends[1].skip.state, share)
		}
	}
}

func TestNothingIsSkippedUnaskedOrBehindAStrictCheck(t *testing.T) {
	for seed := range uint64(8) {
		w, want := newSkipWire(t, seed, []float64{0.03, 0.3}[seed%2]), SkipOff
		if seed >= 2 {
			w.strict, want = true, SkipRefused
			w.ends[1].startSkipping(w.now, false)
		}
		w.upload(10 * time.Second)
		if missing := w.check(t); w.ends[1].skip.state != want || missing > 0 {
			t.Errorf("seed %d: the state is %d, and %d bytes were skipped", seed, w.ends[1].skip.state, missing)
		}
	}
}

func TestAConnectionOutlivesAStrictCheckThatBeginsWhileItSkips(t *testing.T) {
	for seed := range uint64(8) {
		w := newSkipWire(t, seed, []float64{0.03, 0.3}[seed%2])
		w.strict = true
		w.ends[1].startSkipping(w.now, true)
		w.upload(15 * time.Second)
		if missing := w.check(t); missing > 0 {
			t.Errorf("seed %d: the state is %d, and %d bytes were skipped", seed, w.ends[1].skip.state, missing)
		}
	}
}

func TestSkippingOutlivesAnOutageOfTheWayBackAndEndsWithTheLoss(t *testing.T) {
	w := newSkipWire(t, 1, 0.1)
	relay, passes := w.ends[1], w.box
	relay.startSkipping(w.now, true)
	w.upload(2 * time.Second)
	w.box = func(to int, s segment) []segment {
		if to == 0 {
			return nil
		}
		return passes(to, s)
	}
	w.upload(5 * time.Second)
	w.box = passes
	if w.upload(5 * time.Second); relay.skip.state != SkipOn {
		t.Errorf("after the outage the state is %d", relay.skip.state)
	}
	w.loss = 0
	if w.upload(skipFor + time.Second); relay.skip.state != SkipOff {
		t.Errorf("with no loss the state is %d", relay.skip.state)
	}
	w.check(t)
}

func TestALateSegmentIsTakenOnceThoughItsHoleWasSkipped(t *testing.T) {
	e := newWire(1, 0).ends[0]
	e.startSkipping(0, true)
	for _, from := range []uint32{0, 400, 200, 200, 100, 300} {
		e.handle(0, &segment{seq: e.RecvNext + from, ack: e.SendNext, data: make([]byte, 100)}, e.deliver)
	}
	if e.count != 500 || e.expected != 500 {
		t.Errorf("%d bytes were handed over, and %d acknowledged", e.count, e.expected)
	}
}

func TestAResendIsAnsweredWithATimestampFromBeforeIt(t *testing.T) {
	for _, c := range []struct {
		undo         bool
		misses       int
		resent, want uint32
	}{{false, 0, 200, 200}, {true, 0, 200, 20}, {true, 0, 400, 400}, {true, 1, 200, 200}} {
		e := newWire(1, 0).ends[0]
		e.undo.on, e.skip.misses = c.undo, c.misses
		var answer segment
		for _, in := range []struct{ from, timestamp uint32 }{{0, 10}, {200, 20}, {300, 30}, {100, c.resent}} {
			e.handle(time.Second, &segment{seq: e.RecvNext + in.from, ack: e.SendNext, timestamp: in.timestamp, data: make([]byte, 100)}, e.deliver)
			e.poll(time.Minute, &answer)
		}
		if answer.echo != c.want || answer.ack != e.RecvNext+400 {
			t.Errorf("%+v: the echo is %d and %d bytes are acknowledged", c, answer.echo, answer.ack-e.RecvNext)
		}
	}
}

func TestAnAnswerToAnEarlierTestPassesNoOther(t *testing.T) {
	w := newSkipWire(t, 1, 0)
	relay := w.ends[1]
	relay.startSkipping(w.now, false)
	arrive := func(from uint32, sacks ...header.SACKBlock) (test segment) {
		relay.handle(w.now, &segment{seq: relay.RecvNext + from, ack: relay.SendNext + 100, data: make([]byte, 100), sacks: sacks}, relay.deliver)
		relay.poll(w.now, &test)
		return test
	}
	answer := func(test segment) header.SACKBlock {
		return header.SACKBlock{Start: seqnum.Value(test.seq), End: seqnum.Value(test.seq + 1)}
	}
	first := arrive(100)
	arrive(0)
	second := arrive(300)
	if arrive(400, answer(first)); relay.skip.state != SkipTesting {
		t.Errorf("after the first one's answer the state is %d", relay.skip.state)
	}
	if arrive(500, answer(second)); relay.skip.state != SkipOn {
		t.Errorf("after the second one's answer the state is %d", relay.skip.state)
	}
}

func TestAResendShowsAStuckPeerOnlyIfAHoleLiesBeyondIt(t *testing.T) {
	for resent, want := range map[uint32]Skipping{0: SkipTesting, 200: SkipOn} {
		e := newWire(1, 0).ends[0]
		e.startSkipping(0, true)
		for _, from := range []uint32{0, 200, resent, resent, resent} {
			e.handle(0, &segment{seq: e.RecvNext + from, ack: e.SendNext, data: make([]byte, 100)}, e.deliver)
		}
		if e.skip.state != want || (e.expected == 100) != (want == SkipTesting) {
			t.Errorf("after resends at %d the state is %d, and %d bytes are acknowledged", resent, e.skip.state, e.expected)
		}
	}
}

func TestACheckThatPassesOnlyTheTestRefusesThePath(t *testing.T) {
	for seed := range uint64(8) {
		w := newSkipWire(t, seed, []float64{0.03, 0.3}[seed%2])
		w.strict, w.lax = true, true
		w.ends[1].startSkipping(w.now, false)
		w.upload(15 * time.Second)
		if w.check(t); w.ends[1].skip.state != SkipRefused {
			t.Errorf("seed %d: the state is %d", seed, w.ends[1].skip.state)
		}
	}
}

func TestACheckThatComesAndGoesRefusesThePath(t *testing.T) {
	w := newSkipWire(t, 1, 0.05)
	relay := w.ends[1]
	w.lax = true
	relay.startSkipping(w.now, false)
	for range 2 * refusingStuck {
		w.strict = false
		w.upload(3 * time.Second)
		w.strict = true
		for i := 0; i < 500 && relay.skip.state == SkipOn; i++ {
			w.upload(10 * time.Millisecond)
		}
	}
	w.strict = false
	if w.check(t); relay.skip.state != SkipRefused {
		t.Errorf("the state is %d", relay.skip.state)
	}
}

func TestHeavyLossAloneRefusesNoPath(t *testing.T) {
	for seed := range uint64(4) {
		w := newSkipWire(t, seed, 0.3)
		w.ends[1].startSkipping(w.now, false)
		for range 120 {
			w.upload(30 * time.Millisecond)
			w.run(time.Second)
		}
		if w.ends[1].skip.state == SkipRefused {
			t.Errorf("seed %d: the path was refused", seed)
		}
	}
}

func TestSkippingStopsWithoutStrandingThePeer(t *testing.T) {
	w := newSkipWire(t, 1, 0.1)
	relay := w.ends[1]
	w.strict = true
	relay.startSkipping(w.now, true)
	for len(relay.skip.skipped) < 2 {
		w.upload(10 * time.Millisecond)
	}
	relay.skip.stop()
	w.upload(3 * time.Second)
	if missing := w.check(t); missing > 0 || relay.skip.state != SkipOff {
		t.Errorf("the state is %d, and %d bytes were skipped", relay.skip.state, missing)
	}
}

func TestAPeerThatRunsThisTCPFillsATestedHole(t *testing.T) {
	for _, takesTest := range []bool{false, true} { // as release 0.5 does
		w := newWire(1, 0)
		client, relay := w.ends[0], w.ends[1]
		w.write(1, 100)
		w.run(time.Second)
		relay.startSkipping(w.now, false)
		w.box = func(to int, s segment) []segment {
			if to == 1 && s.seq == relay.RecvNext && len(s.data) > 0 && w.now < 1400*time.Millisecond {
				return nil
			}
			if takesTest && len(s.data) == 1 {
				s.data = nil
			}
			return []segment{s}
		}
		for range 40 {
			w.write(0, 200)
			w.run(10 * time.Millisecond)
		}
		w.run(20 * time.Second)
		if client.acked != 8000 || relay.expected != 8000 || (relay.count < 8000) != takesTest {
			t.Errorf("taking the test: %t: %d bytes came, %d are acknowledged and %d known to be", takesTest, relay.count, relay.expected, client.acked)
		}
	}
}

func TestOnlyALinkThatLosesMuchIsLossy(t *testing.T) {
	const segments = 200_000
	for _, c := range []struct{ loss, least, most float64 }{{0, 0, 0}, {0.005, 0, 0}, {0.03, 0.98, 1}, {0.3, 0.999, 1}} {
		random, lossy := rand.New(rand.NewPCG(1, 0)), 0
		var meter lossMeter
		for i := range int64(segments) {
			if random.Float64() >= c.loss {
				meter.note(0, run{1000 * i, 1000*i + 1000}, 1400)
			}
			if meter.lossy {
				lossy++
			}
		}
		if share := float64(lossy) / segments; share < c.least || share > c.most {
			t.Errorf("a link that loses %v was lossy for %.4f of the time", c.loss, share)
		}
		for i := range int64(mostEvidence + holeWeight) {
			meter.note(0, run{1000 * (segments + i), 1000 * (segments + i + 1)}, 1400)
		}
		if meter.lossy {
			t.Errorf("a link that lost %v stays lossy", c.loss)
		}
	}
}

func TestHeavyLossInEitherDirectionShowsWithinAFewSegments(t *testing.T) {
	var up, down lossMeter
	for _, i := range []int64{0, 2, 3, 4, 6} {
		up.note(0, run{1000 * i, 1000*i + 1000}, 1400)
	}
	if down.noteOurs(0, Info{Delivered: 1000, Lost: 5}); down.lossy {
		t.Error("light loss on the way down was enough")
	}
	if down.noteOurs(0, Info{Delivered: 1040, Lost: 25}); !up.lossy || !down.lossy {
		t.Errorf("it shows on the way up: %t, and on the way down: %t", up.lossy, down.lossy)
	}
}
