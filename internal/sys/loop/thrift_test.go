package loop

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestProcessorsGoSlowlyAndComeAtOnce(t *testing.T) {
	const shortest = longestTick / 4
	var (
		th        thrift
		now, used time.Duration
	)
	for _, step := range []struct {
		what   string
		length time.Duration
		load   float64
		naps   bool
		alone  bool
		tick   time.Duration
	}{
		{"a light load that has just begun", calmFor / 2, 0.03, true, false, shortest},
		{"one that lasts", calmFor, 0.03, true, true, shortest},
		{"more than would have let the others go", 2 * time.Second, 0.75, true, true, longestTick},
		{"a burst", pressedAfter + 2*tick, 1, false, false, longestTick},
		{"that load again", 3 * time.Second, 0.75, true, false, longestTick},
		{"half as much", 2 * time.Second, 0.37, true, true, longestTick},
		{"a core that is nearly full", 2 * batchReview, 0.95, true, false, longestTick},
		{"several cores", time.Second, 3, false, false, shortest},
	} {
		for end := now + step.length; now < end; now += tick {
			if used += time.Duration(step.load * float64(tick)); step.naps {
				th.nappedAt = now
			}
			th.review(now, func() time.Duration { return used })
		}
		if th.alone != step.alone || th.tick(shortest) != step.tick {
			t.Errorf("after %s, one processor is enough: %v, and the tick is %v", step.what, th.alone, th.tick(shortest))
		}
	}
}

// crowd keeps a loop batching until the flag is set.
func crowd(t *testing.T, l *Loop) (left *atomic.Bool) {
	left = new(atomic.Bool)
	party := uint32(0)
	l.Wake(&Task{Run: func(Turn) (Time, Class) {
		for range batchParties {
			party++
			l.Saw(party)
		}
		if left.Load() {
			return Never, Urgent
		}
		return l.clock.Now() + tick, Urgent
	}}, Urgent)
	testkit.Eventually(t, "a crowd", l.Batching)
	return left
}

// The runtime would otherwise look at their sockets only every 10 ms.
func TestOtherGoroutinesRunAtEachTickOfALoopThatHasTheOnlyProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	crowd(t, start(t, Config{Workers: 1, Naps: true}))
	conn := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer conn.Close()
	heard := make(chan struct{})
	go func() {
		for buf := make([]byte, 1); ; heard <- struct{}{} {
			if _, err := conn.Read(buf); err != nil {
				return
			}
		}
	}()
	testkit.Eventually(t, "five quick datagrams in a row", func() bool {
		for range 5 {
			sent := time.Now()
			testkit.Must(conn.WriteTo([]byte{0}, conn.LocalAddr()))
			if testkit.Receive(t, heard); time.Since(sent) > 4*tick {
				return false
			}
		}
		return true
	})
}

func TestAProcessHasAllItsProcessorsOnceTheCrowdHasLeft(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(napWorkers))
	l := start(t, Config{Workers: napWorkers, Naps: true})
	left := crowd(t, l)
	testkit.Eventually(t, "one processor", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.thrift.calmFrom = -calmFor // a crowded machine may never be calm for so long
		return runtime.GOMAXPROCS(0) == 1
	})
	left.Store(true)
	testkit.Eventually(t, "all of them", func() bool { return !l.Batching() && runtime.GOMAXPROCS(0) == napWorkers })
}
