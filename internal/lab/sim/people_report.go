package sim

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"larchway.example/larchway/internal/lab/load"
)

// slowFetch is the wait from which a report asks for the cause.
const slowFetch = 2 * second

// Groups are those of many seeds, in order.
type Groups []Group

// PlayGroups plays so many seeds from first, on that many goroutines.
func PlayGroups(ctx context.Context, censor string, first uint64, seeds, workers int) (Groups, error) {
	return playSeeds(ctx, first, seeds, workers, func(seed uint64) (Group, error) { return PlayGroup(censor, seed, nil) })
}

// Shares sum up some fetches. Each is a percentage of all the fetches of all users.
type Shares struct {
	load.Waits
	Of, OverTwo, OverFive, Failing float64
}

// Shares sums up the fetches that match.
func (g Groups) Shares(match func(*Stay, StayFetch) bool) (s Shares) {
	var waits []load.Sample
	all := 0
	for _, stay := range g.stays() {
		all += len(stay.Fetches)
		for _, f := range stay.Fetches {
			if match(&stay, f) {
				waits = append(waits, load.Sample{Wait: f.Wait})
			}
		}
	}
	over := func(d time.Duration) float64 {
		quicker := slices.DeleteFunc(slices.Clone(waits), func(w load.Sample) bool { return w.Wait > load.Wait(d) })
		return 100 * float64(len(waits)-len(quicker)) / float64(max(all, 1))
	}
	return Shares{load.Summarize(waits), over(0), over(slowFetch), over(5 * second), over(load.DefaultTimeout)}
}

func (g Groups) stays() (all []Stay) {
	for _, group := range g {
		all = append(all, group.Stays...)
	}
	return all
}

// Err returns an error if a promise was broken in any group.
func (g Groups) Err() error {
	broken := slices.DeleteFunc(slices.Clone(g), func(group Group) bool { return len(group.Broken) == 0 })
	if len(broken) > 0 {
		return fmt.Errorf("a promise was broken in %d of %d groups; with seed %d: %w", len(broken), len(g), broken[0].Stays[0].Group, broken[0].Broken[0])
	}
	return nil
}

// Print writes the figures, and the users who are worth a trace.
func (g Groups) Print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(name any, match func(*Stay, StayFetch) bool) {
		s := g.Shares(match)
		fmt.Fprintf(table, "%s\t%.1f\t%.3f\t%.3f\t%.3f\t%v\t%v\n", name, s.Of, s.OverTwo, s.OverFive, s.Failing, s.P50, s.P99)
	}
	fmt.Fprintln(table, "% of all fetches\t\tover 2 s\tover 5 s\tfailed\tp50\tp99")
	row("everyone", func(*Stay, StayFetch) bool { return true })
	row("UDP passes", func(s *Stay, _ StayFetch) bool { return !s.NoUDP && s.UDPEnds == 0 })
	row("no UDP", func(s *Stay, _ StayFetch) bool { return s.NoUDP })
	row("loses UDP", func(s *Stay, _ StayFetch) bool { return s.UDPEnds > 0 })
	row(fmt.Sprint("in a client's first ", newcomerFor), func(_ *Stay, f StayFetch) bool { return f.Start < newcomerFor })
	for _, cause := range []Cause{Starting, LostUDP, Burned, Connected} {
		row(cause, func(_ *Stay, f StayFetch) bool { return f.Cause() == cause })
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, cause := range []Cause{Starting, LostUDP, Burned, Connected} {
		g.printWorst(out, cause)
	}
	return nil
}

func (g Groups) printWorst(out io.Writer, cause Cause) {
	slow := func(s Stay) (n int) {
		for _, f := range s.Fetches {
			if f.Wait > load.Wait(slowFetch) && f.Cause() == cause {
				n++
			}
		}
		return n
	}
	stays := slices.DeleteFunc(g.stays(), func(s Stay) bool { return slow(s) == 0 })
	slices.SortStableFunc(stays, func(a, b Stay) int { return slow(b) - slow(a) })
	fmt.Fprintf(out, "\n%d users had fetches of over 2 s when %s\n", len(stays), cause)
	for _, s := range stays[:min(len(stays), shownVisits)] {
		fmt.Fprintf(out, "  %v: %d\n", s, slow(s))
	}
}
