package usertcp

import (
	"bytes"
	"testing"
	"time"
)

func TestBothEndsGoOnWhenThePathNarrowsInSilence(t *testing.T) {
	for seed := range uint64(12) {
		w := newWire(seed, []float64{0, 0.03, 0.3}[seed%3])
		sent := [2][]byte{w.write(0, 2e6), w.write(1, 2e6)}
		w.run(500 * time.Millisecond)
		w.mtu = []int{1400, 1280, 1000, 600}[seed%4]
		w.run(30 * time.Second)
		for i, e := range w.ends {
			if !bytes.Equal(e.got, sent[1-i]) || e.count != len(e.got) {
				t.Errorf("seed %d, packets of %d bytes: end %d got %d bytes", seed, w.mtu, i, e.count)
			}
		}
	}
}

func TestATransferGoesOnAtOnceWhenICMPSaysThatThePathNarrows(t *testing.T) {
	for seed := range uint64(12) {
		w := newWire(seed, []float64{0, 0.03, 0.1}[seed%3])
		sent, far := w.write(0, 2e6), w.ends[1]
		w.run(time.Second)
		w.mtu, w.icmp = []int{1400, 1280, 1000, 600}[seed%4], true
		w.run(oneWay)
		before := far.count
		w.run(500 * time.Millisecond)
		if got := far.count - before; got < 100e3 {
			t.Errorf("seed %d, packets of %d bytes: %d bytes came in half a second", seed, w.mtu, got)
		}
		w.run(10 * time.Second)
		if !bytes.Equal(far.got, sent) {
			t.Errorf("seed %d, packets of %d bytes: it got %d bytes", seed, w.mtu, far.count)
		}
	}
}

func TestSegmentsAreFullAgainSoonAfterAnOutage(t *testing.T) {
	w := newWire(1, 0)
	w.write(0, 8e6)
	w.run(time.Second)
	w.loss = 1
	w.run(20 * time.Second)
	w.loss = 0
	w.run(maxProbeGap + time.Second)
	if e := w.ends[0]; e.fit() != e.MSS {
		t.Errorf("segments have %d bytes of %d", e.fit(), e.MSS)
	}
}
