package bedtest

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
)

const (
	meterTick = 5 * time.Millisecond
	// shortestStall is more than a timer is late on an idle machine, and more than the queue that a sender keeps.
	shortestStall = 3 * time.Millisecond
	// stalledShare is how much of a test's time the machine must have lost to excuse anything.
	stalledShare = 0.2
	// longestExcused is more than a stream has been seen to wait on a machine that lost half of its time.
	longestExcused = 10 * time.Second
)

// A StallMeter measures how much time the machine withholds from a test, by how late a timer fires.
// Nothing else may excuse a test of real processes that misses a limit.
type StallMeter struct {
	began time.Time

	mu      sync.Mutex
	lost    time.Duration
	longest time.Duration
}

// WatchStalls starts a meter, which runs until the test ends.
func WatchStalls(t testing.TB) *StallMeter {
	m := &StallMeter{began: time.Now()}
	go func() {
		for t.Context().Err() == nil {
			due := time.Now().Add(meterTick)
			time.Sleep(meterTick)
			m.note(time.Since(due))
		}
	}()
	return m
}

func (m *StallMeter) note(late time.Duration) {
	if late < shortestStall {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lost += late
	m.longest = max(m.longest, late)
}

// Longest returns the longest stall so far.
func (m *StallMeter) Longest() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.longest
}

// Share returns the part of the time so far that was lost to stalls.
func (m *StallMeter) Share() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lost.Seconds() / time.Since(m.began).Seconds()
}

// Excuses reports whether the machine has stalled enough to explain a slow transfer. If it has,
// what happened is reported as a known failure. Otherwise the caller must fail the test.
func (m *StallMeter) Excuses(t testing.TB, what string) bool {
	t.Helper()
	share := m.Share()
	measured := fmt.Sprintf("the machine lost %.0f%% of its time", 100*share)
	if share < stalledShare {
		t.Log(measured + ", which excuses nothing")
		return false
	}
	testkit.KnownFailure(t, "transfers slow down on a machine that stalls", what+"; "+measured)
	return true
}

// WithoutExcusedStalls returns the verdicts less a short breach of P4.progress that the meter Excuses.
// Every other clause stands.
func (m *StallMeter) WithoutExcusedStalls(t testing.TB, r check.Report) check.Report {
	t.Helper()
	r.Verdicts = slices.Clone(r.Verdicts)
	for i, v := range r.Verdicts {
		short := v.ID == "P4.progress" && v.Outcome == check.Broken && v.Longest < longestExcused
		if short && m.Excuses(t, v.Example.What) {
			r.Verdicts[i].Outcome = check.Held
		}
	}
	return r
}
