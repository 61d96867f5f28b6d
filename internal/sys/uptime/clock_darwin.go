package uptime

import "golang.org/x/sys/unix"

// Darwin's raw clock, unlike Linux's, counts sleep.
const bootClock = unix.CLOCK_MONOTONIC_RAW
