package bench

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"larchway.example/larchway/internal/lab/load"
)

// Beyond these, waits include the lab's own.
const (
	strainWindow = 10 * time.Second
	mostBusy     = 0.85
	mostLag      = load.Wait(10 * time.Millisecond)
)

// Strain tells whether the lab kept up.
type Strain struct {
	// Lag is how late the timers of the middleboxes' process fired, at p99.
	Lag load.Wait `json:"timer_lag_p99_ms"`
	// Busy is the share of the cores that were in use, and Busiest the same in the worst strainWindow.
	Busy    float64 `json:"busy"`
	Busiest float64 `json:"busiest"`
}

// Valid reports whether the lab kept up.
func (s Strain) Valid() bool { return s.Lag <= mostLag && s.Busiest <= mostBusy }

func (s Strain) String() string {
	verdict := "The lab kept up"
	if !s.Valid() {
		verdict = "THE LAB WAS A BOTTLENECK, so run fewer groups at once with --parallel"
	}
	return fmt.Sprintf("%s: its cores were %.0f%% busy, and %.0f%% in the worst %v (at most %.0f%%); its timers were %v late at p99 (at most %v).",
		verdict, 100*s.Busy, 100*s.Busiest, strainWindow, 100*mostBusy, s.Lag, mostLag)
}

// watchStrain measures until the function that it returns is called.
func watchStrain() (stop func() Strain) {
	lag := watchLag()
	stopped := make(chan struct{})
	result := make(chan Strain)
	go func() {
		var s Strain
		first := readCoreTime()
		last := first
		for {
			select {
			case <-time.After(strainWindow):
				now := readCoreTime()
				s.Busiest = max(s.Busiest, now.busySince(last))
				last = now
			case <-stopped:
				s.Busy = readCoreTime().busySince(first)
				s.Busiest = max(s.Busiest, s.Busy)
				s.Lag = lag()
				result <- s
				return
			}
		}
	}()
	return func() Strain {
		close(stopped)
		return <-result
	}
}

// coreTime is how long the cores that this process may use have spent, in seconds, on anyone's work.
type coreTime struct{ busy, idle float64 }

// readCoreTime needs Linux's /proc, as the whole bench does.
func readCoreTime() (t coreTime) {
	fs, _ := procfs.NewDefaultFS()
	self, _ := fs.Self()
	status, _ := self.NewStatus()
	stat, _ := fs.Stat()
	for _, core := range status.CpusAllowedList {
		c := stat.CPU[int64(core)]
		t.busy += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		t.idle += c.Idle + c.Iowait
	}
	return t
}

func (t coreTime) busySince(earlier coreTime) float64 {
	busy, idle := t.busy-earlier.busy, t.idle-earlier.idle
	if busy == 0 {
		return 0
	}
	return busy / (busy + idle)
}
