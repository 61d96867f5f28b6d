package usertcp

import (
	"math"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/steer"
)

// told is the sum of one owner's reports.
type told struct {
	last         steer.Report
	firsts, lost int
	longest      time.Duration // of the samples' delays
}

// watch writes a packet for each owner every 2 ms, and returns what they are told. Each packet's number is its time.
func (w *wire) watch(d time.Duration, care steer.Care, owners ...uint32) map[uint32]*told {
	all, sender := map[uint32]*told{}, w.ends[0]
	for end := w.now + d; w.now < end+2*time.Second; w.run(2 * time.Millisecond) {
		for _, owner := range owners {
			if w.now < end {
				sender.label(w.now, 1428, []Label{{1428, owner, uint32(w.now.Microseconds()), care}})
				w.write(0, 1428)
			}
		}
		sender.report(w.now, func(owner uint32, r *steer.Report) {
			if all[owner] == nil {
				all[owner] = new(told)
			}
			all[owner].add(r)
		})
	}
	return all
}

func (t *told) add(r *steer.Report) {
	t.last, t.firsts = *r, t.firsts+len(r.Firsts)
	for _, f := range r.Firsts {
		if f.Lost {
			t.lost++
		}
	}
	if r.Flags&steer.HasSample != 0 {
		t.longest = max(t.longest, (r.Sample.Arrival - steer.Micros(r.Sample.Number)).Duration())
	}
}

func TestReportsTellTheLinksLossWhateverIsRepeated(t *testing.T) {
	for _, care := range []steer.Care{steer.Plain, steer.Tripled} {
		for _, loss := range []float64{0, 0.1, 0.3} {
			w := newWire(1, loss)
			w.ends[0].edgeOfPeer, w.ends[1].window, w.ends[1].edge = maxWindow, maxWindow, maxWindow
			for owner, got := range w.watch(5*time.Second, care, 1, 2) {
				if share := float64(got.lost) / float64(got.firsts); got.firsts < 1500 || math.Abs(share-loss) > 0.04 {
					t.Errorf("care %d, loss %.1f: owner %d heard of %d first copies, and %.2f were lost", care, loss, owner, got.firsts, share)
				}
				if r := got.last; r.Through != r.Taken {
					t.Errorf("care %d, loss %.1f: owner %d last heard %+v", care, loss, owner, r)
				}
			}
		}
	}
}

func TestAHoleIsNoDelay(t *testing.T) {
	w := newWire(1, 0.3)
	w.ends[0].edgeOfPeer, w.ends[1].window, w.ends[1].edge = maxWindow, maxWindow, maxWindow
	got := w.watch(5*time.Second, steer.Plain, 1)[1]
	if got.longest == 0 || got.longest > 2*oneWay+10*time.Millisecond {
		t.Errorf("the longest delay was %v", got.longest)
	}
	if resent := float64(got.last.Counts.Extra) / float64(got.last.Counts.Delivered); resent < 0.35 || resent > 0.6 {
		t.Errorf("%.2f bytes were resent for each that arrived", resent)
	}
}

func TestAQueueOnTheWayBackIsFoundOnlyByAClockOfMilliseconds(t *testing.T) {
	for tick, want := range map[time.Duration]time.Duration{time.Millisecond: 49 * time.Millisecond, 4 * time.Millisecond: 0, time.Microsecond: 0} {
		var b backQueue
		for at := time.Duration(0); at < 3*time.Second; at += 8 * time.Millisecond {
			b.measure(at, uint32(at/tick)-100)
		}
		if got := b.measure(3050*time.Millisecond, uint32(3*time.Second/tick)-100); got != want {
			t.Errorf("with ticks of %v, a wait of 50 ms was taken for %v", tick, got)
		}
	}
}

// Nothing is lost in a fade, and each probe lengthens the queue that it leaves.
func TestASteeredConnectionResendsLittleInAFade(t *testing.T) {
	w := newWire(1, 0)
	w.ends[0].edgeOfPeer, w.ends[1].window, w.ends[1].edge = maxWindow, maxWindow, maxWindow
	w.rate = 2e6
	before := w.watch(time.Second, steer.Plain, 1)[1].last.Counts.Extra
	w.free = w.now + time.Second
	got := w.watch(14*time.Millisecond, steer.Plain, 1)[1].last
	if resent := (got.Counts.Extra - before) / 1428; resent > 7 || got.Through != got.Taken {
		t.Errorf("%d segments were resent, and the last report was %+v", resent, got)
	}
}
