package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/check"
)

// A Summary adds up many runs of one scenario.
type Summary struct {
	Runs, Packets, Streams int
	Counts                 check.Counts
	Simulated              time.Duration
	Events                 map[report.EventName]int
	Faults                 map[string]int
	Cases                  map[string]int // judged by the checker, for each clause
	Failures               []Failure      // by seed

	// Digest is the sum of the runs' digests. A change that is meant to alter no behaviour must leave it the same.
	Digest uint64
}

// A Failure is a run that broke a promise.
type Failure struct {
	Seed   uint64
	Broken []error
}

// Sweep runs count seeds from first, on that many goroutines.
func Sweep(ctx context.Context, s Scenario, first uint64, count, workers int, o Options) (Summary, error) {
	sum := Summary{Events: map[report.EventName]int{}, Faults: map[string]int{}, Cases: map[string]int{}}
	var mu sync.Mutex
	runs, failed := errgroup.WithContext(ctx)
	runs.SetLimit(workers)
	for i := 0; i < count && failed.Err() == nil; i++ {
		seed := first + uint64(i)
		runs.Go(func() error {
			r, err := Run(s, seed, o)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				sum.add(seed, r)
			}
			return err
		})
	}
	err := cmp.Or(runs.Wait(), ctx.Err())
	slices.SortFunc(sum.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return sum, err
}

func (s *Summary) add(seed uint64, r Result) {
	s.Runs++
	s.Digest += r.Digest
	s.Counts.Add(r.Report.Counts)
	s.Packets += r.Packets
	s.Streams += r.Streams
	s.Simulated += r.Simulated
	for name, n := range r.Events {
		s.Events[name] += n
	}
	for name, n := range r.Faults {
		s.Faults[name] += n
	}
	for _, v := range r.Report.Verdicts {
		if v.Outcome == check.Held || v.Outcome == check.Broken {
			s.Cases[v.ID] += v.Cases
		}
	}
	if len(r.Broken) > 0 {
		s.Failures = append(s.Failures, Failure{seed, r.Broken})
	}
}

// Print writes what the runs covered.
func (s Summary) Print(out io.Writer) {
	fmt.Fprintf(out, "%d seeds, %d failed; %.1f hours, %d packets, %d streams\n", s.Runs, len(s.Failures), s.Simulated.Hours(), s.Packets, s.Streams)
	fmt.Fprintf(out, "  faults: %s\n  events: %s\n  judged: %s\n", tally(s.Faults), tally(s.Events), tally(s.Cases))
	fmt.Fprintf(out, "  %v\n  digest: %016x\n", s.Counts, s.Digest)
}

func tally[K ~string](counts map[K]int) string {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		words = append(words, fmt.Sprint(name, " ", counts[name]))
	}
	return cmp.Or(strings.Join(words, ", "), "none")
}
