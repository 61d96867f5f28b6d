package sim

import (
	"errors"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// stealTime stops the client and its exit together for half of the time, as a host does that has
// other machines to run. Most stops take 3 ms, and one in thirty takes 48 ms.
func (t *trial) stealTime() {
	stop := 3 * time.Millisecond
	if t.Random.IntN(30) == 0 {
		stop *= 16
	}
	t.run.stall(stop)
	t.primaryExit().run.stall(stop)
	t.After(stop+time.Duration(1+t.Random.Int64N(int64(9*time.Millisecond))), t.stealTime)
}

// The tests of real processes meet this by chance, on a busy machine. The rate is the main job's.
func TestADownloadKeepsItsRateOnMachinesThatStall(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const length = 30 * second
	for seed := range uint64(4) {
		var downloaded uint64
		score := must(Row{Name: "stolen", network: "lossy", play: func(r *trial) {
			r.start(false)
			r.begin()
			r.stealTime()
			download := r.download()
			r.After(length, func() { downloaded = download.Read })
			r.end(length)
		}}.Try(seed+1, false, Options{}))
		mbit := float64(downloaded) * 8 / 1e6 / length.Seconds()
		if t.Logf("seed %d: %.1f Mbit/s", seed+1, mbit); mbit < 5 || score.Broken != nil {
			t.Error("it was too slow, or broke a promise:", errors.Join(score.Broken...))
		}
	}
}
