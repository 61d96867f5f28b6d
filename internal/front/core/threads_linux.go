package core

import (
	"os"
	"os/signal"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/poll"
)

// While Go has a thread to spare, each hand-over between goroutines wakes it, only for it to
// find no work. That doubles the cost of a packet. So a client has one thread until it is busy.
// See journal/a-client-that-rests.md.
const (
	// reviewEvery is in the process's own CPU time, so an idle client is never woken for it.
	reviewEvery = 40 * time.Millisecond
	// These are shares of a core. The same load costs about twice as much with more threads.
	busyAbove, calmBelow = 0.4, 0.5
	// calmFor keeps the threads through the pauses of a load that comes in bursts.
	calmFor = time.Second
)

// fitThreads keeps GOMAXPROCS at one or at most, as the load needs.
func fitThreads(most int) {
	spent := make(chan os.Signal, 1)
	signal.Notify(spent, unix.SIGVTALRM)
	if _, err := unix.Setitimer(unix.ItimerVirtual, unix.MakeItimerval(reviewEvery, reviewEvery)); err != nil {
		runtime.GOMAXPROCS(most)
		return
	}
	runtime.GOMAXPROCS(1)
	go func() {
		g := governor{since: time.Now(), used: poll.CPUTime()}
		for range spent {
			if g.isBusy(time.Now(), poll.CPUTime()) {
				runtime.GOMAXPROCS(most)
			} else {
				runtime.GOMAXPROCS(1)
			}
		}
	}()
}

// A governor judges a process's load by its CPU time.
type governor struct {
	busy  bool
	since time.Time     // the last verdict
	used  time.Duration // by then
}

func (g *governor) isBusy(now time.Time, used time.Duration) bool {
	elapsed, limit := now.Sub(g.since), busyAbove
	if g.busy {
		if limit = calmBelow; elapsed < calmFor {
			return true
		}
	}
	*g = governor{(used - g.used).Seconds() > limit*elapsed.Seconds(), now, used}
	return g.busy
}
