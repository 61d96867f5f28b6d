// Package uptime tells the time in ways that neither sleep nor a change of the
// wall clock can upset.
package uptime

import "time"

// Since returns a lower bound on the time that has passed since Now returned
// then, in this process or an earlier one, and across reboots.
func Since(then time.Duration) time.Duration {
	now := Now()
	if now < then {
		return now // the machine has restarted since
	}
	return now - then // too little if it restarted, which is the safe side
}

// A Clock is a monotonic clock that, unlike Go's own, also runs while the
// machine sleeps. It is not safe for concurrent use.
type Clock struct {
	origin time.Time
	boot   time.Duration // Now at origin
	skew   time.Duration // how far the wall clock was ahead of Go's monotonic one at the last check
	slept  time.Duration
	last   time.Time
}

// NewClock returns a Clock that starts at zero.
func NewClock() Clock { return Clock{origin: time.Now(), boot: Now()} }

// Read returns the time, and whether the machine has slept since the last Read.
func (c *Clock) Read() (now time.Duration, woke bool) {
	t := time.Now()
	awake := t.Sub(c.origin)
	c.last = t
	// Sleep moves the wall clock against the monotonic one. So does a step, and
	// only then is it worth a system call to tell which.
	const noise = 500 * time.Millisecond
	if skew := time.Duration(t.UnixNano()-c.origin.UnixNano()) - awake; (skew - c.skew).Abs() > noise {
		c.skew = skew
		if slept := Now() - c.boot - awake; slept > c.slept+noise {
			c.slept, woke = slept, true
		}
	}
	return awake + c.slept, woke
}

// LastRead returns Go's own time at the last Read.
func (c *Clock) LastRead() time.Time { return c.last }
