package testbed

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// schedule gives every thread of a process a niceness. A patient one, when woken,
// waits for a free core or for the end of a time slice, and its timers may ring a
// millisecond late. Without the privilege, nothing changes.
func schedule(pid, nice int, patient bool) {
	attr := unix.SchedAttr{Nice: int32(nice)}
	if patient {
		attr.Policy = unix.SCHED_BATCH
	}
	for range 2 { // a thread that starts during the first pass may inherit the old setting
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, t := range threads {
			if id, err := strconv.Atoi(t.Name()); err == nil && unix.SchedSetAttr(id, &attr, 0) == nil && patient {
				_ = os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", id), []byte("1000000"), 0)
			}
		}
	}
}
