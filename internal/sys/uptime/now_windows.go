package uptime

import (
	"time"

	"golang.org/x/sys/windows"
)

// Now returns how long the machine has been up, sleep included.
func Now() time.Duration { return windows.DurationSinceBoot() }
