// Package scorecard runs the simulator's rows over many seeds, and gives the
// distribution of all that each measures. Cards can be saved and compared, so
// that a change of policy is judged by its effect on every fault at once.
package scorecard

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/lab/sim"
)

// Version is that of a saved card's format.
const Version = 1

// A Card has a Line for each row and kind of network.
type Card struct {
	Version int    `json:"version"`
	Lines   []Line `json:"lines"`
}

// A Line sums up the runs of one row.
type Line struct {
	Row   string `json:"row"`
	Drawn bool   `json:"drawn"` // each seed drew its own network
	First uint64 `json:"first_seed"`
	Seeds int    `json:"seeds"`

	Figures  []Figure                `json:"figures"`
	Measures map[sim.Measure]Summary `json:"measures"`
	Worst    []uint64                `json:"worst_seeds"`      // by the first figure
	Broken   map[string][]uint64     `json:"broken,omitempty"` // the seeds that broke each clause
}

// Select returns the rows whose names match one of the shell patterns, or all if there is none.
func Select(patterns []string) ([]sim.Row, error) {
	if len(patterns) == 0 {
		return sim.Rows, nil
	}
	var rows []sim.Row
	for _, pattern := range patterns {
		before := len(rows)
		for _, r := range sim.Rows {
			if ok, _ := path.Match(pattern, r.Name); ok {
				rows = append(rows, r)
			}
		}
		if len(rows) == before {
			return nil, fmt.Errorf("no row is called %q", pattern)
		}
	}
	return rows, nil
}

// A Sweep says which runs to make of a row.
type Sweep struct {
	First          uint64
	Seeds, Workers int
	Drawn          bool
	Options        sim.Options
}

// Run makes them. The result does not depend on Workers.
func (s Sweep) Run(ctx context.Context, row sim.Row) (Line, error) {
	scores := make([]sim.Score, s.Seeds)
	runs, failed := errgroup.WithContext(ctx)
	runs.SetLimit(s.Workers)
	for i := 0; i < s.Seeds && failed.Err() == nil; i++ {
		runs.Go(func() (err error) {
			scores[i], err = row.Try(s.First+uint64(i), s.Drawn, s.Options)
			return err
		})
	}
	if err := cmp.Or(runs.Wait(), ctx.Err()); err != nil {
		return Line{}, err
	}
	return s.sum(row, scores), nil
}

// clauseOf finds the id with which the simulator and the checker begin a complaint.
var clauseOf = regexp.MustCompile(`: ([\w.-]+):`)

const worstShown = 3

func (s Sweep) sum(row sim.Row, scores []sim.Score) Line {
	l := Line{Row: row.Name, Drawn: s.Drawn, First: s.First, Seeds: s.Seeds, Measures: map[sim.Measure]Summary{}, Broken: map[string][]uint64{}}
	for _, m := range sim.Measures {
		if p := poolOf(scores, m); len(p.samples) > 0 {
			l.Measures[m] = p.summary()
		}
	}
	for _, f := range row.Figures {
		if s.Drawn || s.Options.Network != "" {
			f.Goal = sim.NoGoal
		}
		l.Figures = append(l.Figures, poolOf(scores, f.Measure).figure(f))
	}
	for _, sample := range slices.Backward(poolOf(scores, row.Figures[0].Measure).samples) {
		if seed := s.First + uint64(sample.run); len(l.Worst) < worstShown && !slices.Contains(l.Worst, seed) {
			l.Worst = append(l.Worst, seed)
		}
	}
	for i, score := range scores {
		for _, err := range score.Broken {
			clause := "other"
			if match := clauseOf.FindStringSubmatch(err.Error()); match != nil {
				clause = match[1]
			}
			l.Broken[clause] = slices.Compact(append(l.Broken[clause], s.First+uint64(i)))
		}
	}
	return l
}
