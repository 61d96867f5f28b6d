//go:build linux || darwin

package uptime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now returns how long the machine has been up, sleep included, or 0 if it
// cannot tell.
func Now() time.Duration {
	var ts unix.Timespec
	if unix.ClockGettime(bootClock, &ts) != nil {
		return 0
	}
	return time.Duration(ts.Nano())
}
