package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/load"
)

const (
	// newcomerFor is the age of a client until which its fetches are a newcomer's.
	newcomerFor = 20 * second
	// shownVisits is how many of the slowest visits a report names, and how many that broke a promise.
	shownVisits = 5
)

// A Field is many users' visits, in the order of their seeds.
type Field []Visit

// BrowseField plays the visits of so many seeds from first, on that many goroutines.
func BrowseField(ctx context.Context, network string, first uint64, users, workers int) (Field, error) {
	return playSeeds(ctx, first, users, workers, func(seed uint64) (Visit, error) { return Browse(network, seed, nil) })
}

// FetchFigures sum up some fetches.
type FetchFigures struct{ Wait, Floor, OverFloor load.Waits }

// Fetches sums up those that began from one age of their client until another.
func (f Field) Fetches(from, to time.Duration) FetchFigures {
	var waits, floors, overs []load.Sample
	for _, v := range f {
		for _, fetch := range v.Fetches {
			if from <= fetch.Start && fetch.Start < to {
				waits = append(waits, load.Sample{Wait: fetch.Wait})
				floors = append(floors, load.Sample{Wait: fetch.Floor})
				overs = append(overs, load.Sample{Wait: fetch.OverFloor()})
			}
		}
	}
	return FetchFigures{Wait: load.Summarize(waits), Floor: load.Summarize(floors), OverFloor: load.Summarize(overs)}
}

// Err returns an error if any visit broke a promise.
func (f Field) Err() error {
	if broken := f.broken(); len(broken) > 0 {
		return fmt.Errorf("a promise was broken for %d of %d users", len(broken), len(f))
	}
	return nil
}

func (f Field) broken() Field {
	return slices.DeleteFunc(slices.Clone(f), func(v Visit) bool { return len(v.Broken) == 0 })
}

// Print writes the figures, and the seeds that are worth a trace.
func (f Field) Print(out io.Writer) error {
	var pages []load.Sample
	var counts check.Counts
	for _, v := range f {
		pages = append(pages, v.Pages...)
		counts.Add(v.Counts)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(name string, w load.Waits) {
		if w.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%v\t%v\t%v\t%v\n", name, w.Count, w.Failed, w.P50, w.P95, w.P99, w.P999)
		}
	}
	rows := func(name string, figures FetchFigures) {
		row(name, figures.Wait)
		row("  their floors", figures.Floor)
		row("  each over its floor", figures.OverFloor)
	}
	fmt.Fprintln(table, "\tcount\tfailed\tp50\tp95\tp99\tp99.9")
	rows("all fetches", f.Fetches(0, visitLength))
	rows(fmt.Sprint("in a client's first ", newcomerFor), f.Fetches(0, newcomerFor))
	rows("later fetches", f.Fetches(newcomerFor, visitLength))
	row("pages", load.Summarize(pages))
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(out, "\n%v\n\n", counts)
	f.printSeeds(out)
	return nil
}

func (f Field) printSeeds(out io.Writer) {
	slowest := slices.Clone(f)
	slices.SortStableFunc(slowest, func(a, b Visit) int { return cmp.Compare(b.longestWait(), a.longestWait()) })
	for _, v := range slowest[:min(len(slowest), shownVisits)] {
		fmt.Fprintf(out, "seed %d: slowest fetch %v, on %v\n", v.Seed, v.longestWait(), v.Link)
	}
	broken := f.broken()
	for _, v := range broken[:min(len(broken), shownVisits)] {
		fmt.Fprintf(out, "seed %d: BROKEN %v\n", v.Seed, v.Broken[0])
	}
}

func (v Visit) longestWait() (longest load.Wait) {
	for _, f := range v.Fetches {
		longest = max(longest, f.Wait)
	}
	return longest
}
