package loop

import "time"

// While Go has a processor to spare, it wakes a thread for each socket, timer and hand-over between
// goroutines. With only one, and a loop that keeps it between ticks, all of those wait for the
// tick too. So a process that serves a crowd has one processor for as long as that is enough.
// See journal/servers-that-sleep-less.md.

const (
	// One processor is enough after calmFor under calmBelow of a core. It is
	// too few above fullAbove, or once the loop has had no nap for pressedAfter.
	calmBelow, fullAbove = 0.65, 0.85
	calmFor              = time.Second
	pressedAfter         = 8 * time.Millisecond
	// The tick grows with the load from this share of a core, up to longestTick.
	lightLoad, longestTick = 0.05, 2 * time.Millisecond
	// Above heavyLoad the loop hardly sleeps, and a long tick only makes requests wait.
	heavyLoad = 1
)

// thrift decides how many processors a process needs, and how long its loop's tick is. It has no lock and no clock.
type thrift struct {
	alone bool    // one processor is enough
	load  float64 // in cores, over the last half second or so

	since    Time          // the last review
	used     time.Duration // CPU time by then
	calmFrom Time
	nappedAt Time
}

// restart is for a loop that has no crowd, or is behind.
func (t *thrift) restart(now Time) { t.alone, t.calmFrom = false, now }

// review follows each poll of a batching loop that keeps up.
func (t *thrift) review(now Time, cpuTime func() time.Duration) {
	if t.alone && now-t.nappedAt > pressedAfter {
		t.restart(now)
	}
	if now-t.since < batchReview {
		return
	}
	used := cpuTime()
	load := float64(used-t.used) / float64(now-t.since)
	t.since, t.used = now, used
	t.load += (load - t.load) / 4
	switch {
	case load > fullAbove, !t.alone && t.load > calmBelow:
		t.restart(now)
	case !t.alone && now-t.calmFrom >= calmFor:
		t.alone, t.nappedAt = true, now
	}
}

// tick returns how long to gather work. Each tick costs the same, however little it finds to do.
func (t *thrift) tick(shortest time.Duration) time.Duration {
	if t.load > heavyLoad {
		return shortest
	}
	return max(min(time.Duration(t.load/lightLoad)*shortest, longestTick), shortest)
}
