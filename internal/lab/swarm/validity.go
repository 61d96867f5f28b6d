package swarm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/lab/load"
)

// A run is valid only if the lab itself kept up. Otherwise its figures tell of the machines, and not of the
// fleet. Each process judges itself as the run goes, and the summary judges what only all of them together show.
const (
	// Workers' timers may be maxLag late at p99 in any period, and worstLag at most, which is all the margin that P4 has.
	maxLag, worstLag = load.Wait(100 * time.Millisecond), load.Wait(300 * time.Millisecond)
	// An echo between two machines takes maxEcho at p99, and maxEchoLoss of them may be lost.
	maxEcho, maxEchoLoss = load.Wait(80 * time.Millisecond), 0.001
	// In any stretch of judgedOver, one machine may have maxPoorEchoes of its own slow or lost, and be maxBusy.
	judgedOver             = 10 * time.Second
	maxPoorEchoes, maxBusy = 0.1, 0.85
	// maxDescriptors is the share of its limit that a process may have open.
	maxDescriptors = 0.8
)

// A referee notes how one process or machine has made the run invalid.
type referee struct {
	plan *Plan
	name string
	// abort is called for a breach before the baseline of a strict run, when most of its cost can still be saved.
	// It is nil once the run is over.
	abort context.CancelCauseFunc

	mu       sync.Mutex
	formats  []string
	breaches []string // the first of each kind
}

func (r *referee) breach(at time.Duration, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.formats, format) {
		return
	}
	text := fmt.Sprintf("at %.0f s, %s: %s", at.Seconds(), r.name, fmt.Sprintf(format, args...))
	r.formats, r.breaches = append(r.formats, format), append(r.breaches, text)
	if r.abort == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "The run became invalid", text) // whoever pays for it may not want to wait for the report
	if r.plan.Strict && at <= r.plan.baseline().from {
		r.abort(errors.New("the run is invalid, and was stopped " + text))
	}
}

func (r *referee) found() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.breaches)
}

// watchLag measures how late the worker's timers fire and its middlebox works, until the clients leave.
func (w *worker) watchLag(ctx context.Context) {
	const every = 50 * time.Millisecond
	var shed int64
	for due := every; due < w.plan.Length && w.clock.sleepUntil(ctx, due); due += every {
		bin, more, lag := entry(w.result.Bins, int(due/sampleEvery)), w.wire.Shed()-shed, load.Wait(w.clock.now()-due)
		bin.Lag.record(lag)
		if lag > worstLag {
			w.referee.breach(due, "a timer was %v late", lag)
		}
		// The middlebox can fall much further behind than a timer, since its work piles up.
		if late := load.Wait(w.wire.Late()); late > worstLag {
			w.referee.breach(due, "the middlebox held a datagram up for %v", late)
		}
		bin.Shed, shed = bin.Shed+more, shed+more
		if more > 0 {
			w.referee.breach(due, "the middlebox shed %d datagrams", more)
		}
	}
}

// watchLimits judges the machine and its processes, until the clients leave.
func (m *Machine) watchLimits(ctx context.Context) {
	const periods = int(judgedOver / sampleEvery)
	var samples []Sample
	var times []time.Duration
	for at := time.Duration(0); at <= m.plan.Length && m.clock.sleepUntil(ctx, at); at += sampleEvery {
		samples, times = append(samples, sampleMachine()), append(times, m.clock.now())
		if last := len(samples) - 1; last >= periods && samples[last] != nil {
			share := func(q Quantity) float64 {
				return (samples[last][q] - samples[last-periods][q]) / (times[last] - times[last-periods]).Seconds() / samples[last][Cores]
			}
			if busy := share(CPUSeconds); busy > maxBusy {
				m.referee.breach(at, "its cores were %.0f%% busy, counting %.0f%% that its host gave to others", 100*busy, 100*share(Stolen))
			}
		}
		for name, pid := range m.labProcesses() {
			if open, limit := openDescriptors(pid), descriptorLimit(); float64(open) > maxDescriptors*float64(limit) {
				m.referee.breach(at, "%s had %d of its %d descriptors open", name, open, limit)
			}
		}
		if failures := m.failures(); len(failures) > 0 {
			m.referee.breach(at, "%v", failures[0])
		}
	}
}

// labProcesses returns the ids of those that are not under test, by name.
func (m *Machine) labProcesses() map[string]int {
	m.mu.Lock()
	defer m.mu.Unlock()
	ids := map[string]int{"its first process": os.Getpid()}
	for name, p := range m.processes {
		if p.role == roleWorker || p.role == roleOrigin {
			ids[name] = p.PID
		}
	}
	return ids
}

// breaches returns every reason for which the run is not valid.
func (s Summary) breaches() []string {
	all := &referee{plan: s.Plan, name: "all machines"}
	for at := time.Duration(0); at < s.Plan.Length; at += sampleEvery {
		if lag := entry(s.Bins, int(at/sampleEvery)).Lag.Percentile(99); lag > maxLag {
			all.breach(at, "timers were %v late at p99", lag)
		}
	}
	if took := s.Echoes.Percentile(99); took > maxEcho {
		all.breach(s.Plan.Length, "an echo's p99 was %v", took)
	}
	if lost := s.Echoes.Failed; float64(lost) > maxEchoLoss*float64(s.Echoes.Count()) {
		all.breach(s.Plan.Length, "%d of %d echoes had been lost", lost, s.Echoes.Count())
	}
	return append(all.found(), s.Breaches...)
}

func (s Summary) writeValidity(w io.Writer) {
	const shown = 10
	if s.Echoes.Count() > 0 {
		fmt.Fprintf(w, "An echo between two machines (p50, p99): %s.\n", describe(s.Echoes, 50, 99))
	}
	breaches := slices.Concat(s.breaches(), s.Failures)
	if len(breaches) == 0 {
		fmt.Fprintln(w, "The run is valid: the lab kept up.")
		return
	}
	fmt.Fprintf(w, "THE RUN IS NOT VALID. Reasons: %d.\n", len(breaches))
	for _, text := range breaches[:min(len(breaches), shown)] {
		fmt.Fprintln(w, " ", text)
	}
}
